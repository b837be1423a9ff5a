package tessera.index.segment;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What searches have worked out about one segment, or about a whole index, and keep for the
 * searches that follow. None of it is shipped, and no answer depends on it. Any thread.
 */
public final class SegmentCache {
  private static final int MAX_KEYS = 32;
  private static final AtomicInteger KEY_COUNT = new AtomicInteger();

  /** Names one kind of derived data. Each is a constant of the class that uses it. */
  @SuppressWarnings("UnusedTypeParameter") // It ties a key to the type of its value.
  public static final class Key<T> {
    private final int index = KEY_COUNT.getAndIncrement();
  }

  /** A value that says something of a merge's output, if all of its inputs have one. */
  public interface Heritable {
    /** The output's value, given the inputs', of which this is one. Null if there is none. */
    @Nullable Heritable ofMerge(List<Object> ofInputs);
  }

  private final AtomicReferenceArray<@Nullable Object> values =
      new AtomicReferenceArray<>(MAX_KEYS);

  private final Supplier<Arena> arenas;
  private volatile int searchWeight = 1;

  public SegmentCache() {
    this(Arena::ofAuto);
  }

  /** Takes what {@link #newArena} is to give. */
  public SegmentCache(Supplier<Arena> arenas) {
    this.arenas = arenas;
  }

  /** For a table about a whole index. The collector frees it, and the node's budget counts it. */
  public Arena newArena() {
    return arenas.get();
  }

  /** For how many searches each one builds tables. It is 1 unless the segment is being warmed. */
  public int searchWeight() {
    return searchWeight;
  }

  public void setSearchWeight(int weight) {
    searchWeight = weight;
  }

  /** The key's value. Threads that race for the first may each make one, and all get the same. */
  @SuppressWarnings("unchecked")
  public <T> T get(Key<T> key, Supplier<T> first) {
    Object value = values.get(key.index);
    if (value == null) {
      Object made = first.get();
      Object rival = values.compareAndExchange(key.index, null, made);
      value = rival == null ? made : rival;
    }
    return (T) value;
  }

  /** Takes over what holds for the segments whose terms were merged into this one: all, or none. */
  public void inherit(List<SegmentCache> inputs) {
    if (inputs.isEmpty()) {
      return;
    }
    for (int i = 0; i < MAX_KEYS; i++) {
      if (inputs.getFirst().values.get(i) instanceof Heritable first) {
        int index = i;
        List<Object> all =
            inputs.stream().map(input -> input.values.get(index)).filter(Objects::nonNull).toList();
        Heritable inherited = all.size() == inputs.size() ? first.ofMerge(all) : null;
        if (inherited != null) {
          values.set(index, inherited);
        }
      }
    }
  }
}
