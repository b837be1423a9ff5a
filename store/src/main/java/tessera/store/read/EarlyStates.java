package tessera.store.read;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.store.id.LogPosition;

/**
 * A builder's states after rounds that the primary has committed, and its own group could not. Each
 * has the position of the committed state that it was made from, whose files are all that it needs,
 * and lasts as long as that one. The loop changes them, and any thread reads.
 */
final class EarlyStates {
  private final Queue<SnapshotState> all = new ConcurrentLinkedQueue<>();
  private final ConcurrentNavigableMap<Long, SnapshotState> bySeq = new ConcurrentSkipListMap<>();

  void add(SnapshotState state) {
    all.add(state);
    bySeq.put(state.manifest().seq(), state);
  }

  @Nullable SnapshotState at(long seq) {
    return bySeq.get(seq);
  }

  /** The last of them if it has a later seq than the committed state, and otherwise that. */
  SnapshotState lastOr(SnapshotState committed) {
    Map.Entry<Long, SnapshotState> last = bySeq.lastEntry();
    return last != null && last.getKey() > committed.manifest().seq() ? last.getValue() : committed;
  }

  Stream<SnapshotState> stream() {
    return all.stream();
  }

  /** The least of this position and those of the states that are being read. */
  LogPosition oldestPinnedOr(LogPosition position) {
    return all.stream()
        .filter(SnapshotState::isPinned)
        .map(state -> state.manifest().position())
        .reduce(position, LogPosition::min);
  }

  List<SnapshotState> removeMadeFrom(LogPosition position) {
    List<SnapshotState> gone =
        all.stream().filter(state -> state.manifest().position().equals(position)).toList();
    for (SnapshotState state : gone) {
      all.remove(state);
      bySeq.remove(state.manifest().seq(), state);
    }
    return gone;
  }
}
