package tessera.store.repair;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import tessera.index.io.CorruptDataException;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Extent;

/** Reads everything again and again at a gentle pace, to find damage before a failover needs it. */
public final class Scrubber {
  private static final long STEP_BYTES = 4 << 20;
  private static final Duration BETWEEN_STEPS = Duration.ofMillis(250);
  private static final Duration BETWEEN_PASSES = Duration.ofSeconds(5);

  private final StoreContext context;
  private final Supplier<List<Extent>> everything;
  private final Deque<Extent> left = new ArrayDeque<>();

  // How far it is into the first that is left. A job has the checksum while it runs.
  private final CRC32C crc = new CRC32C();
  private long checkedBytes;

  private boolean stopped;

  private record Slice(Extent extent, long from, long to) {}

  public Scrubber(StoreContext context, Supplier<List<Extent>> everything) {
    this.context = context;
    this.everything = everything;
  }

  public void start() {
    context.jobs().after(left.isEmpty() ? BETWEEN_PASSES : BETWEEN_STEPS, this::step);
  }

  public void stop() {
    stopped = true;
  }

  private void step() {
    if (stopped) {
      return;
    }
    if (left.isEmpty()) {
      left.addAll(everything.get());
    }
    List<Slice> slices = nextSlices();
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            slices.stream().map(slice -> slice.extent.file()).toList(),
            () -> check(slices),
            _ -> start(),
            failure -> {
              if (!stopped) {
                context.absorb(failure);
                left.clear();
                checkedBytes = 0;
                start();
              }
            });
  }

  private List<Slice> nextSlices() {
    List<Slice> slices = new ArrayList<>();
    for (long budget = STEP_BYTES; budget > 0 && !left.isEmpty(); ) {
      Extent extent = left.getFirst();
      long to = extent.lengthBytes();
      if (!extent.file().isSwept()) {
        to = Math.min(to, checkedBytes + budget);
        slices.add(new Slice(extent, checkedBytes, to));
        budget -= to - checkedBytes;
      }
      checkedBytes = to;
      if (to == extent.lengthBytes()) {
        left.removeFirst();
        checkedBytes = 0;
      }
    }
    return slices;
  }

  private boolean check(List<Slice> slices) {
    for (Slice slice : slices) {
      Extent extent = slice.extent;
      if (slice.from == 0) {
        crc.reset();
      }

      if (!extent.isPresent()) {
        throw new CorruptDataException(extent.file().name(), "it has been cut short");
      }
      extent.addTo(crc, slice.from, slice.to);
      if (slice.to == extent.lengthBytes() && (int) crc.getValue() != extent.checksum()) {
        throw new CorruptDataException(
            extent.file().name(), "wrong checksum in the bytes from " + extent.offset());
      }
    }
    return true;
  }
}
