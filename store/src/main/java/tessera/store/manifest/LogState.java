package tessera.store.manifest;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.SourceOffsets;
import tessera.store.keys.KeyLosses;
import tessera.store.keys.KeyRun;
import tessera.store.log.Edit;
import tessera.store.part.Namesakes;
import tessera.store.round.Round;
import tessera.store.round.RoundList;

/**
 * What a log's records add up to, apart from listings and the configuration. It is all that the
 * primary's group of a partitioned cluster has.
 *
 * @param turnoverBytes all the log that commits and merges have written and all the files that they
 *     have retired. The difference between two states is what keeping the older one costs.
 * @param servedMillis for how long primaries have served, by which keys age
 * @param reclaimed the group's reclaim point
 * @param round the number of the last round that was decided or published here, or 0
 * @param untrimmed in the primary's group, the last rounds, which some partition may lack
 * @param keyLosses before log format 5 their time may be any later one, and differs between nodes
 */
public record LogState(
    LogId id,
    long seq,
    long turnoverBytes,
    long servedMillis,
    Edit.Reclaim reclaimed,
    EpochHistory history,
    Optional<Edit.Group> group,
    List<KeyRun> keyRuns,
    long round,
    List<Round> untrimmed,
    KeyLosses keyLosses,
    SourceOffsets offsets,
    FollowState following) {
  static final LogState EMPTY =
      new LogState(
          LogId.START,
          0,
          0,
          0,
          new Edit.Reclaim(LogPosition.START, 0),
          EpochHistory.EMPTY,
          Optional.empty(),
          List.of(),
          0,
          List.of(),
          KeyLosses.NONE,
          SourceOffsets.NONE,
          FollowState.NONE);

  public LogState {
    keyRuns = Namesakes.toldApart(keyRuns, (run, part) -> new KeyRun(part, run.extent()));
    untrimmed = RoundList.copyOf(untrimmed);
  }

  /** The served time since the last loss, while a key that was given up could still be in use. */
  public OptionalLong keysKeptMillis() {
    return keyLosses.keptMillis(Long.MAX_VALUE, servedMillis);
  }

  /**
   * In the primary's group: whether it is sure that no later round than this set a configuration.
   */
  public boolean isConfiguredAsAt(long earlierRound) {
    return earlierRound >= round - untrimmed.size()
        && untrimmed.stream()
            .noneMatch(each -> each.number() > earlierRound && each.config() != null);
  }

  LogState withRounds(long last, List<Round> toPassOn) {
    return new LogState(
        id,
        seq,
        turnoverBytes,
        servedMillis,
        reclaimed,
        history,
        group,
        keyRuns,
        last,
        toPassOn,
        keyLosses,
        offsets,
        following);
  }

  LogState withFollowing(EpochHistory copiedHistory, FollowState other) {
    return new LogState(
        id,
        seq,
        turnoverBytes,
        servedMillis,
        reclaimed,
        copiedHistory,
        group,
        keyRuns,
        round,
        untrimmed,
        keyLosses,
        offsets,
        other);
  }

  /** This state of a source, in the log of a follower that had that one. */
  LogState inLog(LogState own, long ownTurnoverBytes, Edit.Reclaim ownReclaimed) {
    return new LogState(
        own.id,
        seq,
        ownTurnoverBytes,
        servedMillis,
        ownReclaimed,
        history.withLogOf(own.history),
        own.group,
        keyRuns,
        own.round,
        own.untrimmed,
        keyLosses,
        offsets,
        own.following);
  }
}
