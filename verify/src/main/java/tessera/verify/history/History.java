package tessera.verify.history;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * Every write that a cluster was ever sent, any of its reads, and what was done to it.
 *
 * <p>Before a check, repeat each batch whose outcome is unknown until it is acknowledged, and then
 * make a {@code fresh} export of everything: that is what shows that nothing was lost.
 */
public final class History {
  /** A moment after a node's process ended and before its next one started. */
  public record Restart(String node, long nanos) {}

  /** A time in which some process or link was dead, paused, slow or cut. */
  public record Fault(long fromNanos, long toNanos) {}

  /** A wider schema came into force, and took this seq. */
  public record SchemaChange(long seq, Schema schema) {}

  /** Other synonyms came into force, and took this seq. */
  public record SynonymChange(long seq, JsonNode rules) {}

  /** The same for all the presets, models and rules. */
  public record RankingChange(long seq, JsonNode stored) {}

  /** The batch of this seq was applied by an earlier release, which holds no patch for its put. */
  public record ByEarlierRelease(long seq) {}

  /** The version floor rose, and took this seq. */
  public record FloorChange(long seq, long floor) {}

  /** A lower lag limit was asked for, and took this seq. */
  public record LagChange(long seq) {}

  /**
   * The cluster began with the formats of an earlier release.
   *
   * @param log the format of its log then
   * @param risenBySeq a seq by which they were seen to have risen, or the greatest long. The rise
   *     took the only seq up to there that nothing else has.
   */
  public record EarlierFormats(int log, long risenBySeq) {
    /** Before log format 6, a delete by filter left only tombstones. */
    public boolean remembersFilters() {
      return log >= 6;
    }
  }

  /** A forced recovery that lost nothing went from one seq straight to another. */
  public record SeqJump(long fromSeq, long toSeq) {}

  /** A time throughout which this lag limit was in force, in place of that of the rules. */
  public record LagLimit(long fromNanos, long toNanos, Duration maxLag) {}

  /**
   * From this moment on, the previous release may answer what is sent to the node, or may no
   * longer.
   */
  public record ReleaseChange(String node, long nanos, boolean toPrevious) {}

  private final Queue<ReleaseChange> releaseChanges = new ConcurrentLinkedQueue<>();
  private final Queue<LagLimit> lagLimits = new ConcurrentLinkedQueue<>();
  private final Queue<FloorChange> floorChanges = new ConcurrentLinkedQueue<>();
  private final Queue<LagChange> lagChanges = new ConcurrentLinkedQueue<>();
  private final Queue<SeqJump> seqJumps = new ConcurrentLinkedQueue<>();
  private volatile boolean isFromFirstRelease;
  private volatile Optional<EarlierFormats> earlierFormats = Optional.empty();
  private final Queue<ByEarlierRelease> byEarlierReleases = new ConcurrentLinkedQueue<>();
  private final Queue<SynonymChange> synonymChanges = new ConcurrentLinkedQueue<>();
  private final Queue<RankingChange> rankingChanges = new ConcurrentLinkedQueue<>();
  private final Queue<SchemaChange> schemaChanges = new ConcurrentLinkedQueue<>();
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final Queue<Restart> restarts = new ConcurrentLinkedQueue<>();
  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();

  public void add(Write write) {
    writes.add(write);
  }

  /** A token or cursor that the read carries must come from an answer that is recorded too. */
  public void add(Read read) {
    reads.add(read);
  }

  /** Excuses the node's snapshots for going back across this moment. */
  public void add(Restart restart) {
    restarts.add(restart);
  }

  /** Excuses the primary for not hearing that a snapshot was in use. It excuses nothing else. */
  public void add(Fault fault) {
    faults.add(fault);
  }

  public void add(SchemaChange change) {
    schemaChanges.add(change);
  }

  public void add(RankingChange change) {
    rankingChanges.add(change);
  }

  public void add(SynonymChange change) {
    synonymChanges.add(change);
  }

  public void add(LagLimit limit) {
    lagLimits.add(limit);
  }

  public List<LagLimit> lagLimits() {
    return List.copyOf(lagLimits);
  }

  public void add(FloorChange change) {
    floorChanges.add(change);
  }

  public List<FloorChange> floorChanges() {
    return List.copyOf(floorChanges);
  }

  public void add(SeqJump jump) {
    seqJumps.add(jump);
  }

  public List<SeqJump> seqJumps() {
    return List.copyOf(seqJumps);
  }

  public void add(EarlierFormats formats) {
    earlierFormats = Optional.of(formats);
  }

  public Optional<EarlierFormats> earlierFormats() {
    return earlierFormats;
  }

  public void add(LagChange change) {
    lagChanges.add(change);
  }

  public void add(ByEarlierRelease batch) {
    byEarlierReleases.add(batch);
  }

  /** Add a node's changes in order of time. Until its first, it runs this release. */
  public void add(ReleaseChange change) {
    releaseChanges.add(change);
  }

  public boolean ranPreviousRelease(String node, long nanos) {
    return releaseChanges.stream()
        .filter(change -> change.node().equals(node) && change.nanos() <= nanos)
        .map(ReleaseChange::toPrevious)
        .reduce(false, (_, later) -> later);
  }

  /** The first release made the cluster, and the second never ran it. */
  public void noteFirstRelease() {
    isFromFirstRelease = true;
  }

  public boolean isFromFirstRelease() {
    return isFromFirstRelease;
  }

  public Set<Long> seqsOfEarlierReleases() {
    return byEarlierReleases.stream().map(ByEarlierRelease::seq).collect(Collectors.toSet());
  }

  public List<RankingChange> rankingChanges() {
    return List.copyOf(rankingChanges);
  }

  public List<SynonymChange> synonymChanges() {
    return List.copyOf(synonymChanges);
  }

  /** The seqs that went to changes of the configuration, or that a jump ended at. */
  public Set<Long> configSeqs() {
    return Stream.of(
            schemaChanges.stream().map(SchemaChange::seq),
            synonymChanges.stream().map(SynonymChange::seq),
            rankingChanges.stream().map(RankingChange::seq),
            floorChanges.stream().map(FloorChange::seq),
            seqJumps.stream().map(SeqJump::toSeq),
            lagChanges.stream().map(LagChange::seq))
        .flatMap(seqs -> seqs)
        .collect(Collectors.toSet());
  }

  /** Each later schema, under its seq. */
  public Map<Long, Schema> schemaChanges() {
    return schemaChanges.stream()
        .distinct()
        .collect(Collectors.toMap(SchemaChange::seq, SchemaChange::schema));
  }

  public List<Write> writes() {
    return List.copyOf(writes);
  }

  public List<Read> reads() {
    return List.copyOf(reads);
  }

  public List<Restart> restarts() {
    return List.copyOf(restarts);
  }

  public List<Fault> faults() {
    return List.copyOf(faults);
  }
}
