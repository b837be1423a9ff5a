package tessera.cluster.replication;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Append;
import tessera.store.config.SizeLimits;

/**
 * The appends from a far parent that have come before an earlier one, which is on another
 * connection. The parent's window bounds them.
 */
final class ReorderBuffer {
  /** The earlier one is taken as lost after this long, unless the link is busy. */
  private static final Duration ON_A_QUIET_LINK = Duration.ofMillis(500);

  /** Connections that fill a link do not share it evenly. */
  private static final Duration ON_A_BUSY_LINK = Duration.ofSeconds(4);

  private final LocalNode self;
  private final NavigableMap<StreamOffset, Append> early = new TreeMap<>();
  private OptionalLong gapSince = OptionalLong.empty();
  private long busyAt;
  private long bytesSinceBusy;

  ReorderBuffer(LocalNode self) {
    this.self = self;
  }

  /** Keeps an append that has come early, and says whether the gap before it may yet be filled. */
  boolean add(Append append) {
    if (append.carriesData()) {
      int offset = append.piece() == null ? 0 : append.piece().offset();
      early.put(new StreamOffset(append.after(), offset), append);
    }
    bytesSinceBusy += append.dataBytes();
    if (gapSince.isEmpty() || bytesSinceBusy >= SizeLimits.PIECE_BYTES) {
      busyAt = self.now();
      bytesSinceBusy = 0;
    }
    gapSince = OptionalLong.of(gapSince.orElse(self.now()));
    return !self.passed(ON_A_QUIET_LINK, busyAt)
        && !self.passed(ON_A_BUSY_LINK, gapSince.getAsLong());
  }

  /** Something has come from before the gap, so the wait starts afresh. */
  void restartWait() {
    gapSince = OptionalLong.empty();
  }

  /** Takes out the first, unless it is still early. */
  Optional<Append> takeUnless(Predicate<Append> isEarly) {
    return early.isEmpty() || isEarly.test(early.firstEntry().getValue())
        ? Optional.empty()
        : Optional.of(early.pollFirstEntry().getValue());
  }

  void clear() {
    early.clear();
  }
}
