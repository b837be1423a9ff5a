package tessera.store.manifest;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Schema;
import tessera.index.text.Synonyms;
import tessera.store.changes.ChangeHistory;
import tessera.store.config.Config;
import tessera.store.file.DataFile;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.KeyLosses;
import tessera.store.keys.KeyRun;
import tessera.store.keys.ListPolicy;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.round.Round;
import tessera.store.round.RoundHistory;
import tessera.store.round.RoundsEnd;
import tessera.store.round.SharedState;
import tessera.store.segment.StoredSegment;

/**
 * The whole state after one record. Immutable, and the same on every node but for where parts lie.
 */
public record Manifest(LogState log, @Nullable Settings settings, IndexState index) {
  /** The state before the first record. */
  public static final Manifest EMPTY = new Manifest(LogState.EMPTY, null, IndexState.EMPTY);

  /**
   * A configuration, with its JSON parsed.
   *
   * @param nextSchemaGivenUpAt the last record that dropped or replaced a next schema. A checkpoint
   *     leaves it out, since no rewrite begins before the checkpoint that its node started from.
   */
  public record Settings(
      Config config,
      Schema schema,
      @Nullable Schema nextSchema,
      Synonyms synonyms,
      Ranking ranking,
      LogPosition nextSchemaGivenUpAt) {
    /** Synonyms may be many, so those that have not changed are not parsed again. */
    public static Settings of(Config config, @Nullable Settings before, LogPosition at) {
      Schema schema = parse(config.schema(), before);
      Schema next = config.nextSchema() == null ? null : parse(config.nextSchema(), before);
      return new Settings(
          config,
          schema,
          next,
          before != null
                  && before.config.synonyms().equals(config.synonyms())
                  && before.schema.analysis().equals(schema.analysis())
              ? before.synonyms
              : Synonyms.of(config.synonyms().json(), schema.analysis()),
          before != null && before.config.storedRanking().equals(config.storedRanking())
              ? before.ranking
              : new Ranking(config.storedRanking().entries()),
          before == null ? LogPosition.START : before.givenUpAt(schema, next, at));
    }

    /** Codebooks make a schema large, so one that is known is not parsed again. */
    private static Schema parse(String json, @Nullable Settings before) {
      if (before != null && before.nextSchema != null && json.equals(before.config.nextSchema())) {
        return before.nextSchema;
      }
      return before != null && json.equals(before.config.schema())
          ? before.schema
          : Schema.parse(json);
    }

    private LogPosition givenUpAt(Schema inForce, @Nullable Schema next, LogPosition change) {
      boolean kept = nextSchema == null || nextSchema.equals(next) || nextSchema.equals(inForce);
      return kept ? nextSchemaGivenUpAt : change;
    }
  }

  public LogId id() {
    return log.id();
  }

  public long seq() {
    return log.seq();
  }

  /** The largest sum of the parts in one log file, which goes only when all have left it. */
  public long mostBytesInALogFile() {
    return parts().stream()
        .filter(stored -> !stored.hasOwnFile())
        .collect(
            groupingBy(
                stored -> stored.extent().file(),
                summingLong(stored -> stored.part().lengthBytes())))
        .values()
        .stream()
        .max(Long::compare)
        .orElse(0L);
  }

  public long turnoverBytes() {
    return log.turnoverBytes();
  }

  public long servedMillis() {
    return log.servedMillis();
  }

  public Edit.Reclaim reclaimed() {
    return log.reclaimed();
  }

  public EpochHistory history() {
    return log.history();
  }

  public Optional<Edit.Group> group() {
    return log.group();
  }

  public List<KeyRun> keyRuns() {
    return log.keyRuns();
  }

  public long round() {
    return log.round();
  }

  public RoundsEnd roundsEnd() {
    Prepared pending = prepared();
    return new RoundsEnd(
        round(), history().lastRoundEpoch(), seq(), pending == null ? null : pending.attempt());
  }

  public RoundHistory rounds() {
    return new RoundHistory(history().roundTerms(), log.untrimmed(), roundsEnd());
  }

  /** Of a readable manifest. */
  public SharedState sharedState() {
    return new SharedState(
        round(),
        seq(),
        servedMillis(),
        history().inherited(),
        history().roundTerms(),
        history().ancestors(),
        config());
  }

  /** The same, with these as the last rounds that it can pass on. */
  public Manifest withUntrimmed(List<Round> rounds) {
    return with(log.withRounds(round(), rounds));
  }

  Manifest with(LogState other) {
    return new Manifest(other, settings, index);
  }

  Manifest withListings(
      List<StoredSegment> listings, List<StoredSegment> rows, ChangeHistory changes) {
    return new Manifest(
        log,
        settings,
        new IndexState(listings, rows, deletesKeptFromMillis(), changes, prepared()));
  }

  Manifest withoutPrepared() {
    return new Manifest(log, settings, index.withoutPrepared());
  }

  public Lineage lineage() {
    return log.following().lineage();
  }

  /** In a group that orders writes: the last epoch that can have issued a token for its history. */
  public Epoch tokenEpoch() {
    return history().ownTerms() == null ? id().epoch() : history().lastEpoch();
  }

  public List<StoredSegment> segments() {
    return index.segments();
  }

  public List<StoredSegment> versions() {
    return index.versions();
  }

  public long deletesKeptFromMillis() {
    return index.deletesKeptFromMillis();
  }

  public ChangeHistory changes() {
    return index.changes();
  }

  public @Nullable Prepared prepared() {
    return index.prepared();
  }

  public LogPosition position() {
    return id().position();
  }

  /** Whether it is a snapshot, which it is from the first configuration on. */
  public boolean isReadable() {
    return settings != null;
  }

  /** Of a readable manifest. */
  public Config config() {
    return Objects.requireNonNull(settings).config;
  }

  /** Of a readable manifest. */
  public Schema schema() {
    return Objects.requireNonNull(settings).schema;
  }

  /** Of a readable manifest. */
  public Synonyms synonyms() {
    return Objects.requireNonNull(settings).synonyms;
  }

  /** Of a readable manifest. */
  public Ranking ranking() {
    return Objects.requireNonNull(settings).ranking;
  }

  /** Of a readable manifest: the schema for which its listings are being indexed, if any. */
  public @Nullable Schema nextSchema() {
    return Objects.requireNonNull(settings).nextSchema;
  }

  /**
   * Of a readable manifest. Once a next schema is given up, overlays may change its fields. So an
   * edition that was begun before this is useless, even if that schema is asked for again.
   */
  public LogPosition nextSchemaGivenUpAt() {
    return Objects.requireNonNull(settings).nextSchemaGivenUpAt;
  }

  /** Of a readable manifest: the segments that keep the next schema from coming into force. */
  public List<StoredSegment> awaitingNextSchema() {
    Schema next = nextSchema();
    return next == null
        ? List.of()
        : segments().stream().filter(each -> !each.hasEdition(next)).toList();
  }

  /** Whether a schema could come into force in this state. */
  public boolean isIndexedFor(Schema other) {
    return other.equals(schema()) || segments().stream().allMatch(each -> each.hasEdition(other));
  }

  /** Of a readable manifest: whether it has a next schema, which could now come into force. */
  public boolean isIndexedForNextSchema() {
    return nextSchema() != null && awaitingNextSchema().isEmpty();
  }

  /** The token of a seq that this state holds. No node honours one from before a salvage. */
  public Token token(long clusterId, long heldSeq) {
    Epoch epoch =
        history().isSalvaged(heldSeq) ? Epoch.NONE : history().epochOf(heldSeq).orElseThrow();
    return new Token(lineage().historyIdOr(clusterId), epoch, heldSeq);
  }

  public long listings() {
    return liveCount(segments());
  }

  /** What the rows of versions take on the disk. */
  public long versionBytes() {
    return versions().stream().mapToLong(rows -> rows.part().lengthBytes()).sum();
  }

  static long liveCount(List<StoredSegment> segments) {
    return segments.stream().mapToLong(segment -> segment.live().liveCount()).sum();
  }

  /** Those of versions, and then those of listings. */
  public List<StoredSegment> allSegments() {
    return versions().isEmpty()
        ? segments()
        : Stream.concat(versions().stream(), segments().stream()).toList();
  }

  public Optional<StoredSegment> segment(PartId part) {
    return allSegments().stream().filter(segment -> segment.id().equals(part)).findFirst();
  }

  /** What was answered to the batch that had this key. */
  public Optional<Receipt> receipt(IdempotencyKey key, ListPolicy lists) {
    return Optional.ofNullable(receipts(List.of(key), lists).get(key));
  }

  /** See {@link KeyLosses#keptMillis}. The key has a refusal. */
  public OptionalLong keptMillisOf(IdempotencyKey key, long nowMillis) {
    KeyLosses losses = log.keyLosses();
    long loggedByMillis =
        keyRuns().stream()
            .filter(run -> run.newestMillis() < losses.sharedBeforeMillis())
            .filter(run -> run.find(key, ListPolicy.NONE).isPresent())
            .mapToLong(KeyRun::newestMillis)
            .min()
            .orElse(Long.MAX_VALUE);
    return losses.keptMillis(loggedByMillis, nowMillis);
  }

  /** The receipts of those keys that are known. */
  public Map<IdempotencyKey, Receipt> receipts(List<IdempotencyKey> keys, ListPolicy lists) {
    Map<IdempotencyKey, Receipt> known = new HashMap<>();
    // Run by run, so that the cache misses in a large filter overlap.
    for (KeyRun run : keyRuns()) {
      for (IdempotencyKey key : keys) {
        run.findOutranking(known.get(key), key, lists)
            .ifPresent(receipt -> known.put(key, receipt));
      }
    }
    return known;
  }

  /** All that must stay on the disk for it, and that a copy of it needs. */
  public List<StoredPart> parts() {
    List<StoredPart> parts = new ArrayList<>(versions());
    parts.addAll(segments());
    parts.addAll(keyRuns());
    parts.addAll(changes().runs());
    Prepared prepared = prepared();
    if (prepared != null) {
      parts.addAll(prepared.parts());
    }
    return parts;
  }

  /** The files in which its parts lie, with repeats. */
  public List<DataFile> files() {
    return parts().stream().map(part -> part.extent().file()).toList();
  }

  /** The files that a job uses which writes this state to {@code output}. */
  public List<DataFile> filesAnd(DataFile output) {
    return Stream.concat(files().stream(), Stream.of(output)).toList();
  }
}
