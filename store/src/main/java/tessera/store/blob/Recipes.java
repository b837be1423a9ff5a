package tessera.store.blob;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.index.memory.HeapBudget;
import tessera.store.Blob;
import tessera.store.Blobs;
import tessera.store.Recipe;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Extent;
import tessera.store.file.Host;
import tessera.store.part.Stored;

/**
 * The recipes of recent merges, which this node has made or followed and can pass on. They only
 * save bytes on the network, so any may be forgotten at any time.
 */
public final class Recipes {
  private static final Logger LOG = LoggerFactory.getLogger(Recipes.class);

  private static final long BUDGET_BYTES = HeapBudget.OF_THIS_JVM.recipeBytes();

  /** A large merge leaves room for the small ones that come and go while it is copied. */
  public static final long MOST_BYTES_PER_BLOB = BUDGET_BYTES * 3 / 4;

  private static final Duration UNUSED_LIFETIME = Duration.ofMinutes(1);

  private static final class OfBlob {
    final Map<Long, Recipe> byOffset = new HashMap<>();
    long sizeBytes;
    long usedAtNanos;
  }

  private final Host host;
  private final Function<Blob, Optional<Extent>> held;
  private final Supplier<List<Stored>> committed;
  private final Map<Blob, OfBlob> kept = new HashMap<>();
  private long keptBytes;

  Recipes(Host host, Function<Blob, Optional<Extent>> held, Supplier<List<Stored>> committed) {
    this.host = host;
    this.held = held;
    this.committed = committed;
  }

  /** Keeps the recipe of the chunk at an offset, if there is room. */
  public void keep(Blob blob, long offset, Recipe recipe) {
    OfBlob own = kept.computeIfAbsent(blob, _ -> new OfBlob());
    own.usedAtNanos = host.jobs().nanos();
    int sizeBytes = recipe.steps().length;
    if (keptBytes + sizeBytes <= BUDGET_BYTES
        && own.sizeBytes + sizeBytes <= MOST_BYTES_PER_BLOB
        && own.byOffset.putIfAbsent(offset, recipe) == null) {
      own.sizeBytes += sizeBytes;
      keptBytes += sizeBytes;
    }
  }

  /** The recipe of the chunk at an offset of a blob that is held. */
  public Optional<Recipe> find(Blob blob, long offset) {
    OfBlob own = kept.get(blob);
    if (own == null || held.apply(blob).isEmpty()) {
      return Optional.empty();
    }
    own.usedAtNanos = host.jobs().nanos();
    return Optional.ofNullable(own.byOffset.get(offset));
  }

  /** Reads, off the loop, the literals of a recipe that {@link #find} has just given. */
  public void readLiterals(Blob blob, long offset, Recipe recipe, Consumer<Optional<byte[]>> done) {
    Extent extent = held.apply(blob).orElseThrow();
    int length = Blobs.chunkBytes(blob, offset);
    run(
        blob,
        List.of(extent),
        () -> RecipeSteps.literalsOf(extent.bytes().asSlice(offset, length), recipe),
        done);
  }

  /** Whether the newest committed state has all its sources. */
  public boolean canFollow(Recipe recipe) {
    return sourcesOf(recipe).size() == recipe.sources().size();
  }

  /**
   * Makes a chunk, off the loop, from a recipe that this node {@link #canFollow}, and keeps the
   * recipe. Gives nothing if it does not fit its sources, or they cannot be read.
   */
  public void follow(
      Blob blob, long offset, Recipe recipe, byte[] literals, Consumer<Optional<byte[]>> done) {
    List<Extent> sources = sourcesOf(recipe);
    int length = Blobs.chunkBytes(blob, offset);
    run(
        blob,
        sources,
        () ->
            RecipeSteps.assemble(
                recipe, sources.stream().map(Extent::bytes).toList(), literals, length),
        chunk -> {
          chunk.ifPresent(_ -> keep(blob, offset, recipe));
          done.accept(chunk);
        });
  }

  public void forget(Blob blob) {
    OfBlob own = kept.remove(blob);
    keptBytes -= own == null ? 0 : own.sizeBytes;
  }

  /** Forgets those of the blobs that are gone, or that no peer has asked for of late. */
  void prune(Predicate<Blob> isHere) {
    long now = host.jobs().nanos();
    kept.entrySet().stream()
        .filter(
            entry ->
                !isHere.test(entry.getKey())
                    || now - entry.getValue().usedAtNanos > UNUSED_LIFETIME.toNanos())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::forget);
  }

  private List<Extent> sourcesOf(Recipe recipe) {
    Map<Blob, Extent> parts = new HashMap<>();
    committed.get().forEach(stored -> parts.put(stored.part().blob(), stored.extent()));
    return recipe.sources().stream().filter(parts::containsKey).map(parts::get).toList();
  }

  /** The whole chunk can always be sent instead, so damage here is left for the scrubber. */
  private void run(
      Blob blob, List<Extent> reads, Callable<byte[]> job, Consumer<Optional<byte[]>> done) {
    host.jobs()
        .run(
            Lane.COPY,
            reads.stream().map(Extent::file).toList(),
            () -> reads.stream().allMatch(Extent::isPresent) ? Optional.of(job.call()) : none(),
            done,
            failure -> {
              if (failure instanceof CorruptDataException) {
                LOG.info("Doing without the recipe of {}: {}", blob.name(), failure.getMessage());
              } else {
                host.absorb(failure);
              }
              done.accept(none());
            });
  }

  private static Optional<byte[]> none() {
    return Optional.empty();
  }
}
