package tessera.store.file;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;

/**
 * Gives back the room of large deleted files at an even pace, by cutting them shorter before it
 * closes them. Belongs to the loop.
 *
 * <p>A checkpoint frees gigabytes at once. Freeing them at once would hold up the disk's syncs, and
 * on a virtual machine that hands free pages to its host, the network too. At the pace at which new
 * files are written, those take the same pages.
 */
final class FileDeleter {
  private static final Duration STEP = Duration.ofMillis(50);

  /** All that is waiting is to be gone in so many steps, before the next checkpoint is due. */
  private static final int STEPS = 200;

  /** Also the size up to which a file is not worth the trouble. */
  static final long LEAST_STEP_BYTES = 4 << 20;

  /** What is left of a file. */
  private record Remnant(Disk.File file, long length) {
    void cut() {
      try {
        file.setLength(length);
      } catch (DiskFullException full) {
        // Some file systems need room even for this. Closing will free it all the same.
      }
      if (length == 0) {
        file.close();
      }
    }
  }

  private final Jobs jobs;
  private final Deque<Remnant> waiting = new ArrayDeque<>();
  private List<Remnant> cutting = List.of();
  private long usedBytes;
  private long stepBytes;
  private boolean hurried;

  FileDeleter(Jobs jobs) {
    this.jobs = jobs;
  }

  /** Takes a file that has no name, no mapping and no other user. */
  void add(Disk.File file, long length) {
    if (usedBytes == 0) {
      stepBytes = LEAST_STEP_BYTES;
      jobs.later(this::step);
    }
    waiting.add(new Remnant(file, length));
    usedBytes += length;
    stepBytes = Math.max(stepBytes, usedBytes / STEPS);
  }

  /** While it is hurried, each step frees all that is waiting. */
  void setHurried(boolean hurried) {
    this.hurried = hurried;
  }

  /** Whether room that is wanted has yet to come back. */
  boolean isOverdue() {
    return hurried && usedBytes > 0;
  }

  long usedBytes() {
    return usedBytes;
  }

  /** No job may be running. */
  void close() {
    cutting.forEach(remnant -> remnant.file.close());
    waiting.forEach(remnant -> remnant.file.close());
  }

  private void step() {
    long freedBytes = hurried ? usedBytes : Math.min(stepBytes, usedBytes);
    List<Remnant> cuts = plan(freedBytes);
    cutting = cuts;
    jobs.runOrDie(
        Lane.MAINTENANCE,
        List.of(),
        () -> cuts.forEach(Remnant::cut),
        () -> {
          cutting = List.of();
          usedBytes -= freedBytes;
          if (usedBytes > 0) {
            jobs.after(STEP, this::step);
          }
        });
  }

  private List<Remnant> plan(long freedBytes) {
    List<Remnant> cuts = new ArrayList<>();
    for (long rest = freedBytes; rest > 0; ) {
      Remnant before = waiting.removeFirst();
      Remnant after = new Remnant(before.file, Math.max(0, before.length - rest));
      rest -= before.length - after.length;
      cuts.add(after);
      if (after.length > 0) {
        waiting.addFirst(after);
      }
    }
    return cuts;
  }
}
