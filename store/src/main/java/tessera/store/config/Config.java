package tessera.store.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;

/**
 * What a cluster is created with, and its log then carries. A {@link ConfigChange} gives the next.
 * Each snapshot has the one that was in force at its record. Schemas are their JSON.
 *
 * <p>The log, the frames and the coordinators hold its members by name. So a new one must be
 * nullable, and null until the formats have risen.
 *
 * @param schemaSince the first snapshot that had this schema
 * @param nextSchema another schema, for which the listings are being indexed
 * @param skippedSecondRelease whether the log rose from its first format straight past the second.
 *     Earlier releases leave it out.
 * @param pendingLag a lower lag limit, which will replace the one in force
 * @param ranking null until any has been stored
 */
public record Config(
    String schema,
    long schemaSince,
    @Nullable String nextSchema,
    SynonymRules synonyms,
    Limits limits,
    Formats formats,
    @Nullable Boolean skippedSecondRelease,
    @Nullable PendingLag pendingLag,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoredRanking ranking) {
  public Config {
    skippedSecondRelease = Boolean.TRUE.equals(skippedSecondRelease) ? true : null;
  }

  /** A new cluster's. */
  public Config(String schema, Limits limits) {
    this(
        schema,
        0,
        null,
        SynonymRules.NONE,
        limits,
        Formats.Range.THIS_RELEASE.newest(),
        null,
        null,
        null);
  }

  public Config withFormats(Formats next) {
    return new Config(
        schema,
        schemaSince,
        nextSchema,
        synonyms,
        limits,
        next,
        skippedSecondRelease,
        pendingLag,
        ranking);
  }

  /** Not every rise takes a seq, so it must leave {@link #isFromFirstRelease} as it is. */
  public Config raisedTo(Formats common) {
    Formats next = formats.max(common);
    boolean skipped = isFromFirstRelease() && next.log() > Formats.SECOND_LOG;
    return new Config(
        schema, schemaSince, nextSchema, synonyms, limits, next, skipped, pendingLag, ranking);
  }

  /** Whether the first release is the only earlier one that has run the whole cluster. */
  public boolean isFromFirstRelease() {
    return formats.log() == Formats.FIRST_LOG || skippedSecondRelease != null;
  }

  /** It is 0 if no changes are kept, as while a node may be of the previous release. */
  public long keptChangesBytes() {
    return formats.hasLog(Formats.SIXTH_LOG) ? limits.keptChangesBytes() : 0;
  }

  public Config withLimits(Limits next) {
    return new Config(
        schema,
        schemaSince,
        nextSchema,
        synonyms,
        next,
        formats,
        skippedSecondRelease,
        pendingLag,
        ranking);
  }

  public Config withNextSchema(@Nullable String next) {
    return new Config(
        schema,
        schemaSince,
        next,
        synonyms,
        limits,
        formats,
        skippedSecondRelease,
        pendingLag,
        ranking);
  }

  public Config withSynonyms(SynonymRules next) {
    return new Config(
        schema,
        schemaSince,
        nextSchema,
        next,
        limits,
        formats,
        skippedSecondRelease,
        pendingLag,
        ranking);
  }

  public StoredRanking storedRanking() {
    return Objects.requireNonNullElse(ranking, StoredRanking.NONE);
  }

  public Config withRanking(StoredRanking next) {
    return new Config(
        schema,
        schemaSince,
        nextSchema,
        synonyms,
        limits,
        formats,
        skippedSecondRelease,
        pendingLag,
        next);
  }

  /**
   * Without the synonyms, the ranking and the codebooks, which may be too large for a coordinator's
   * record.
   */
  public Config abridged() {
    return new Config(
        Schema.withoutCodebooks(schema),
        schemaSince,
        nextSchema == null ? null : Schema.withoutCodebooks(nextSchema),
        SynonymRules.NONE,
        limits,
        formats,
        skippedSecondRelease,
        pendingLag,
        null);
  }

  public Config withPendingLag(@Nullable PendingLag next) {
    return new Config(
        schema,
        schemaSince,
        nextSchema,
        synonyms,
        limits,
        formats,
        skippedSecondRelease,
        next,
        ranking);
  }

  /** The lag limit to which a node with this configuration holds itself. */
  public Duration enforcedMaxLag() {
    return pendingLag == null ? limits.maxLag() : pendingLag.maxLag();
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
        skippedSecondRelease,
        pendingLag,
        ranking);
  }

  /**
   * Whether a change from the other to this alters answers or what a write means, or begins to
   * lower the lag limit.
   */
  public boolean takesSeqAfter(Config other) {
    return !schema.equals(other.schema)
        || !synonyms.equals(other.synonyms)
        || !Objects.equals(ranking, other.ranking)
        || (formats.hasLog(Formats.FIFTH_LOG) && formats.log() > other.formats.log())
        || limits.floor().value() != other.limits.floor().value()
        || (pendingLag != null && !pendingLag.equals(other.pendingLag));
  }
}
