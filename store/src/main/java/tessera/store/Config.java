package tessera.store;

/**
 * What a cluster is created with, and its log then carries. A {@link ConfigChange} gives the next.
 * Each snapshot has the one that was in force at its record. The schema is its JSON.
 */
public record Config(String schema, Limits limits, Formats formats) {
  /** A new cluster's. */
  public Config(String schema, Limits limits) {
    this(schema, limits, Formats.Range.THIS_RELEASE.oldest());
  }

  public Config withFormats(Formats next) {
    return new Config(schema, limits, next);
  }

  public Config withLimits(Limits next) {
    return new Config(schema, next, formats);
  }

  /** Whether every read gets the same answer under both. If not, the change takes a seq. */
  public boolean answersAs(Config other) {
    return schema.equals(other.schema);
  }
}
