package tessera.store.residency;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import tessera.index.io.BackgroundWork;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.index.segment.Headlines;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;

/**
 * Loads the segments that were not loaded as they arrived: those that the node started with, and
 * those for which there was no memory at the time. Until then they are read through the block
 * cache.
 */
final class SegmentLoader {
  /** A try reads the segment as far as its damage, which may be gigabytes. */
  private static final Duration RETRY = Duration.ofSeconds(5);

  private record Failure(PartId segment, CorruptDataException damage) {}

  private final StoreContext context;
  private final Map<PartId, Long> failedAtNanos = new HashMap<>();
  private final Set<PartId> warmed = new HashSet<>();
  private List<CheckedBytes> loading = List.of();
  private boolean warming;
  private boolean deriving;
  private boolean stopped;
  private volatile boolean caughtUp;

  SegmentLoader(StoreContext context) {
    this.context = context;
  }

  /** Starts on those that there is room for, given largest first, unless it is still at work. */
  void load(List<SegmentEdition> segments) {
    failedAtNanos.values().removeIf(nanos -> context.jobs().nanos() - nanos >= RETRY.toNanos());
    if (!loading.isEmpty()) {
      return;
    }
    List<SegmentEdition> wanted = segments.stream().filter(this::isWanted).toList();
    if (wanted.isEmpty()) {
      caughtUp = true;
      return;
    }
    loading = wanted.stream().map(SegmentEdition::bytes).toList();
    // A node that is not yet ready has few searches to leave its cores to.
    boolean onAllCores = !caughtUp;
    run(
        wanted,
        // Every search visits every segment, so the smallest give most for their memory.
        () -> loadAll(wanted.reversed(), onAllCores),
        () -> loading = List.of(),
        failures -> {
          caughtUp = true;
          failures.forEach(this::setAside);
        });
  }

  /** The segments of the present job. */
  List<CheckedBytes> atWork() {
    return loading;
  }

  /** Brings these segments' stored listings into the page cache, once each, a segment at a time. */
  void warm(List<SegmentEdition> mapped) {
    warmed.retainAll(mapped.stream().map(SegmentEdition::id).toList());
    for (SegmentEdition segment : mapped.reversed()) {
      if (caughtUp && !warming && warmed.add(segment.id())) {
        warming = true;
        run(
            List.of(segment),
            Executors.callable(segment.bytes()::fetchStored),
            () -> warming = false,
            _ -> {});
      }
    }
  }

  /**
   * Gives one loaded segment of an older format some more of its {@link Headlines}. A piece for
   * each call keeps the work to a small share of a core.
   */
  void derive(List<StoredSegment> segments) {
    for (StoredSegment segment : segments) {
      if (caughtUp && !deriving && wantsDeriving(segment)) {
        deriving = true;
        run(
            List.of(SegmentEdition.inUse(segment)),
            () -> BackgroundWork.call(() -> deriveMore(segment)),
            () -> deriving = false,
            failures -> failures.forEach(this::setAside));
      }
    }
  }

  /** Whether it has once loaded all that there was room for. Any thread. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  void stop() {
    stopped = true;
  }

  private <T> void run(
      List<SegmentEdition> uses, Callable<T> job, Runnable ended, Consumer<T> done) {
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            uses.stream().map(SegmentEdition::file).toList(),
            job,
            result -> {
              ended.run();
              if (!stopped) {
                done.accept(result);
              }
            },
            failure -> {
              ended.run();
              if (!stopped) {
                context.absorb(failure);
              }
            });
  }

  /** Goes on past a damaged segment. */
  private static List<Failure> loadAll(List<SegmentEdition> segments, boolean onAllCores) {
    List<Failure> failures = new ArrayList<>();
    for (SegmentEdition segment : segments) {
      try {
        segment.file().memory().load(segment.bytes(), onAllCores);
      } catch (CorruptDataException damage) {
        failures.add(new Failure(segment.id(), damage));
      }
    }
    return failures;
  }

  private static List<Failure> deriveMore(StoredSegment segment) {
    try {
      Headlines.deriveMore(segment.live());
      return List.of();
    } catch (CorruptDataException damage) {
      return List.of(new Failure(segment.id(), damage));
    }
  }

  private boolean wantsDeriving(StoredSegment segment) {
    return segment.bytes().isLoaded()
        && segment.live().segment().headlines().wantsDeriving()
        && !failedAtNanos.containsKey(segment.id());
  }

  private void setAside(Failure failure) {
    failedAtNanos.put(failure.segment(), context.jobs().nanos());
    context.absorb(failure.damage());
  }

  private boolean isWanted(SegmentEdition segment) {
    CheckedBytes bytes = segment.bytes();
    return !bytes.isLoaded()
        && !bytes.wasUnloaded()
        && !failedAtNanos.containsKey(segment.id())
        && (bytes.hasMemory() || context.directory().memoryBudget().allows(bytes.loadedBytes()));
  }
}
