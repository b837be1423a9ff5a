package tessera.store.blob;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.BackgroundWork;
import tessera.index.io.CorruptDataException;
import tessera.index.memory.HeapBudget;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Extent;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.part.StoredPart;

/**
 * The deltas of recent merges, which this node has made or followed and can pass on. They only save
 * bytes on the network, so any may be forgotten at any time.
 */
public final class DeltaCache {
  private static final Logger LOG = LoggerFactory.getLogger(DeltaCache.class);

  private static final long BUDGET_BYTES = HeapBudget.OF_THIS_JVM.recipeBytes();

  /** A large merge leaves room for the small ones that come and go while it is copied. */
  public static final long MOST_BYTES_PER_BLOB = BUDGET_BYTES * 3 / 4;

  private static final Duration UNUSED_LIFETIME = Duration.ofMinutes(1);

  private static final class OfBlob {
    final Map<Long, MergeDelta> byOffset = new HashMap<>();
    long sizeBytes;
    long usedAtNanos;
  }

  private final StoreContext context;
  private final Function<Blob, Optional<Extent>> held;
  private final BiFunction<Blob, Long, Optional<Extent>> arrivedThrough;
  private final Supplier<List<StoredPart>> committed;
  private final Map<Blob, OfBlob> kept = new HashMap<>();
  private Function<Blob, Optional<byte[]>> queued = _ -> Optional.empty();
  private long keptBytes;

  DeltaCache(
      StoreContext context,
      Function<Blob, Optional<Extent>> held,
      BiFunction<Blob, Long, Optional<Extent>> arrivedThrough,
      Supplier<List<StoredPart>> committed) {
    this.context = context;
    this.held = held;
    this.arrivedThrough = arrivedThrough;
    this.committed = committed;
  }

  /** Keeps the delta of the chunk at an offset, if there is room. */
  public void keep(Blob blob, long offset, MergeDelta delta) {
    OfBlob own = kept.computeIfAbsent(blob, _ -> new OfBlob());
    own.usedAtNanos = context.jobs().nanos();
    int sizeBytes = delta.steps().length;
    if (keptBytes + sizeBytes <= BUDGET_BYTES
        && own.sizeBytes + sizeBytes <= MOST_BYTES_PER_BLOB
        && own.byOffset.putIfAbsent(offset, delta) == null) {
      own.sizeBytes += sizeBytes;
      keptBytes += sizeBytes;
    }
  }

  /** The delta of the chunk at an offset of a blob, if that chunk can be read here. */
  public Optional<MergeDelta> find(Blob blob, long offset) {
    OfBlob own = kept.get(blob);
    if (own == null || holderOfChunk(blob, offset).isEmpty()) {
      return Optional.empty();
    }
    own.usedAtNanos = context.jobs().nanos();
    return Optional.ofNullable(own.byOffset.get(offset));
  }

  /** Reads, off the loop, the literals of a delta that {@link #find} has just given. */
  public void readLiterals(
      Blob blob, long offset, MergeDelta delta, Consumer<Optional<byte[]>> done) {
    Extent extent = holderOfChunk(blob, offset).orElseThrow();
    boolean isMappable = held.apply(blob).isPresent();
    int length = Blobs.chunkBytes(blob, offset);
    run(
        blob,
        List.of(extent),
        () ->
            DeltaSteps.literalsOf(
                isMappable
                    ? extent.bytes().asSlice(offset, length)
                    : MemorySegment.ofArray(extent.file().read(offset, length)),
                delta),
        done);
  }

  /**
   * A follower's leader has small parts in records that it has yet to log. With those, and with the
   * files that it has fetched ahead, it can make many merges' outputs at once.
   */
  public void setQueuedParts(Function<Blob, Optional<byte[]>> parts) {
    queued = parts;
  }

  /** Whether all its sources are here. */
  public boolean canFollow(MergeDelta delta) {
    Map<Blob, Extent> stored = storedSourcesOf(delta);
    return delta.sources().stream()
        .allMatch(source -> stored.containsKey(source) || queued.apply(source).isPresent());
  }

  /**
   * Makes a chunk, off the loop, from a delta that this node {@link #canFollow}, and keeps the
   * delta unless its peers must lack a source. Gives nothing if it does not fit its sources, or
   * they cannot be read.
   */
  public void follow(
      Blob blob, long offset, MergeDelta delta, byte[] literals, Consumer<Optional<byte[]>> done) {
    Map<Blob, Extent> stored = storedSourcesOf(delta);
    List<Supplier<MemorySegment>> sources =
        delta.sources().stream().map(source -> bytesOf(source, stored)).toList();
    int length = Blobs.chunkBytes(blob, offset);
    run(
        blob,
        List.copyOf(stored.values()),
        () ->
            // It never pauses, but its time counts towards the pauses of a large file's writing.
            BackgroundWork.call(
                () ->
                    DeltaSteps.assemble(
                        delta, sources.stream().map(Supplier::get).toList(), literals, length)),
        chunk -> {
          if (chunk.isPresent() && stored.keySet().containsAll(delta.sources())) {
            keep(blob, offset, delta);
          }
          done.accept(chunk);
        });
  }

  public void forget(Blob blob) {
    OfBlob own = kept.remove(blob);
    keptBytes -= own == null ? 0 : own.sizeBytes;
  }

  /** Forgets those of the blobs that are gone, or that no peer has asked for of late. */
  void prune(Predicate<Blob> isHere) {
    long now = context.jobs().nanos();
    kept.entrySet().stream()
        .filter(
            entry ->
                !isHere.test(entry.getKey())
                    || now - entry.getValue().usedAtNanos > UNUSED_LIFETIME.toNanos())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::forget);
  }

  private Optional<Extent> holderOfChunk(Blob blob, long offset) {
    return held.apply(blob)
        .or(() -> arrivedThrough.apply(blob, offset + Blobs.chunkBytes(blob, offset)));
  }

  private Map<Blob, Extent> storedSourcesOf(MergeDelta delta) {
    Map<Blob, Extent> parts = new HashMap<>();
    committed.get().forEach(stored -> parts.put(stored.part().blob(), stored.extent()));
    Map<Blob, Extent> found = new LinkedHashMap<>();
    for (Blob source : delta.sources()) {
      Optional.ofNullable(parts.get(source))
          .or(() -> held.apply(source))
          .ifPresent(extent -> found.put(source, extent));
    }
    return found;
  }

  /** A stored one is read only off the loop, once it is known to be present. */
  private Supplier<MemorySegment> bytesOf(Blob source, Map<Blob, Extent> stored) {
    Extent extent = stored.get(source);
    if (extent != null) {
      return extent::bytes;
    }
    byte[] bytes = queued.apply(source).orElseThrow();
    return () -> MemorySegment.ofArray(bytes);
  }

  /** The whole chunk can always be sent instead, so damage here is left for the scrubber. */
  private void run(
      Blob blob, List<Extent> reads, Callable<byte[]> job, Consumer<Optional<byte[]>> done) {
    context
        .jobs()
        .run(
            Lane.COPY,
            reads.stream().map(Extent::file).toList(),
            () -> reads.stream().allMatch(Extent::isPresent) ? Optional.of(job.call()) : none(),
            done,
            failure -> {
              if (failure instanceof CorruptDataException) {
                LOG.info("Doing without the recipe of {}: {}", blob.name(), failure.getMessage());
              } else {
                context.absorb(failure);
              }
              done.accept(none());
            });
  }

  private static Optional<byte[]> none() {
    return Optional.empty();
  }
}
