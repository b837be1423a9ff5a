package tessera.cluster.replication;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.HeartbeatMessage.SnapshotPins;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.store.id.LogPosition;

/**
 * Tells all nodes which snapshots any of them reads, so that one which is short of heap gives up
 * others. Reads go up to the primary, and down from there. Nothing that came down goes up again.
 */
public final class PinGossip {
  /** No message names more. The oldest come first, since those are the exports'. */
  public static final int MOST_READ = 256;

  /** Each child asks several times within this. */
  private static final Duration REPEATED_FOR = Timeouts.DEFAULT.tree().pinNews();

  private final LocalNode self;
  private final NavigableSet<Long> readBelow = new TreeSet<>();
  private final NavigableMap<Long, Long> heardAt = new TreeMap<>();
  private List<Long> lastTaken = List.of();

  PinGossip(LocalNode self) {
    this.self = self;
  }

  /** What this node and those below it have read since the last call. */
  public List<Long> takeRead() {
    readBelow.addAll(self.store().snapshots().takeRead());
    List<Long> read = readBelow.stream().limit(MOST_READ).toList();
    readBelow.clear();
    self.store().snapshots().noteRead(read);
    lastTaken = read;
    return read;
  }

  /** What that last gave, which a builder passes on to the primary. */
  public List<Long> lastTaken() {
    return lastTaken;
  }

  /** Takes the parent's word, and returns whether states that were closing are open again. */
  public boolean hear(@Nullable SnapshotPins pins) {
    LogPosition before = self.store().snapshots().closingBefore();
    LogPosition now = pins == null ? LogPosition.START : pins.closingBefore();
    self.store().snapshots().setClosingBefore(now);
    spread(pins == null ? List.of() : pins.read());
    return before.isAfter(now);
  }

  public void onReport(Collection<Long> read) {
    readBelow.addAll(read);
    while (readBelow.size() > MOST_READ) {
      readBelow.removeLast();
    }
  }

  public SnapshotPins forChild() {
    forgetOld();
    return new SnapshotPins(
        self.store().snapshots().closingBefore(),
        heardAt.keySet().stream().limit(MOST_READ).toList());
  }

  /** Takes reads that have come down. */
  public void spread(List<Long> read) {
    self.store().snapshots().noteRead(read);
    forgetOld();
    read.forEach(seq -> heardAt.put(seq, self.now()));
  }

  private void forgetOld() {
    heardAt.values().removeIf(since -> self.passed(REPEATED_FOR, since));
  }
}
