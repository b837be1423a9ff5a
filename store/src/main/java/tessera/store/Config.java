package tessera.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster is created with, and its log then carries. A {@link ConfigChange} gives the next.
 * Each snapshot has the one that was in force at its record. Schemas are their JSON.
 *
 * @param schemaSince the first snapshot that had this schema
 * @param nextSchema another schema, for which the listings are being indexed
 */
public record Config(
    String schema,
    long schemaSince,
    @Nullable String nextSchema,
    SynonymRules synonyms,
    Limits limits,
    Formats formats) {
  /** A new cluster's. */
  public Config(String schema, Limits limits) {
    this(schema, 0, null, SynonymRules.NONE, limits, Formats.Range.THIS_RELEASE.newest());
  }

  public Config withFormats(Formats next) {
    return new Config(schema, schemaSince, nextSchema, synonyms, limits, next);
  }

  public Config withLimits(Limits next) {
    return new Config(schema, schemaSince, nextSchema, synonyms, next, formats);
  }

  public Config withNextSchema(@Nullable String next) {
    return new Config(schema, schemaSince, next, synonyms, limits, formats);
  }

  public Config withSynonyms(SynonymRules next) {
    return new Config(schema, schemaSince, nextSchema, next, limits, formats);
  }

  /** With the next schema in force from this snapshot on. */
  public Config underNextSchema(long snapshot) {
    return new Config(
        Objects.requireNonNull(nextSchema), snapshot, null, synonyms, limits, formats);
  }

  /** Whether every read gets the same answer under both. If not, the change takes a seq. */
  public boolean answersAs(Config other) {
    return schema.equals(other.schema) && synonyms.equals(other.synonyms);
  }
}
