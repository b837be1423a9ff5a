package tessera.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster is created with, and its log then carries. A {@link ConfigChange} gives the next.
 * Each snapshot has the one that was in force at its record. Schemas are their JSON.
 *
 * @param schemaSince the first snapshot that had this schema
 * @param nextSchema another schema, for which the listings are being indexed
 * @param skippedSecondRelease whether the log rose from its first format straight past the second.
 *     Earlier releases leave it out.
 */
public record Config(
    String schema,
    long schemaSince,
    @Nullable String nextSchema,
    SynonymRules synonyms,
    Limits limits,
    Formats formats,
    @Nullable Boolean skippedSecondRelease) {
  public Config {
    skippedSecondRelease = Boolean.TRUE.equals(skippedSecondRelease) ? true : null;
  }

  /** A new cluster's. */
  public Config(String schema, Limits limits) {
    this(schema, 0, null, SynonymRules.NONE, limits, Formats.Range.THIS_RELEASE.newest(), null);
  }

  public Config withFormats(Formats next) {
    return new Config(
        schema, schemaSince, nextSchema, synonyms, limits, next, skippedSecondRelease);
  }

  /** The rise takes no seq, so it must leave {@link #isFromFirstRelease} as it is. */
  public Config raisedTo(Formats common) {
    Formats next = formats.max(common);
    boolean skipped = isFromFirstRelease() && next.log() > Formats.SECOND_LOG;
    return new Config(schema, schemaSince, nextSchema, synonyms, limits, next, skipped);
  }

  /** Whether the first release is the only earlier one that has run the whole cluster. */
  public boolean isFromFirstRelease() {
    return formats.log() == Formats.FIRST_LOG || skippedSecondRelease != null;
  }

  public Config withLimits(Limits next) {
    return new Config(
        schema, schemaSince, nextSchema, synonyms, next, formats, skippedSecondRelease);
  }

  public Config withNextSchema(@Nullable String next) {
    return new Config(schema, schemaSince, next, synonyms, limits, formats, skippedSecondRelease);
  }

  public Config withSynonyms(SynonymRules next) {
    return new Config(schema, schemaSince, nextSchema, next, limits, formats, skippedSecondRelease);
  }

  /** With the next schema in force from this snapshot on. */
  public Config underNextSchema(long snapshot) {
    return new Config(
        Objects.requireNonNull(nextSchema),
        snapshot,
        null,
        synonyms,
        limits,
        formats,
        skippedSecondRelease);
  }

  /** Whether every read gets the same answer under both. If not, the change takes a seq. */
  public boolean answersAs(Config other) {
    return schema.equals(other.schema) && synonyms.equals(other.synonyms);
  }
}
