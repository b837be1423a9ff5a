package tessera.store;

/**
 * What a cluster is created with, and its log then carries. A {@link ConfigChange} gives the next.
 * Each snapshot has the one that was in force at its record. The schema is its JSON.
 */
public record Config(String schema, Limits limits) {
  public Config withLimits(Limits next) {
    return new Config(schema, next);
  }

  /** Whether every read gets the same answer under both. If not, the change takes a seq. */
  public boolean answersAs(Config other) {
    return schema.equals(other.schema);
  }
}
