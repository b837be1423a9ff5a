package tessera.index.text;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What some rules lately made of short texts. Words recur far more often than queries or titles do,
 * and no listing has a say in what they give. Any thread.
 *
 * <p>A text is kept only when it comes a second time. So codes and typos push nothing out, and the
 * collector has little to copy. See journal/text-at-search-time.md.
 *
 * @param <V> threads share each
 */
public final class WordMemo<V> {
  private static final int MAX_CHARS = 48;
  private static final long FULL_HEAP_BYTES = 2L << 30;

  /** Threads race for the slots, and final fields make whatever they find there whole. */
  private record Entry<V>(int hash, Object rules, String text, V value) {}

  /** A text may be in either slot of a pair. */
  private final @Nullable Entry<V>[] entries;

  /** For each slot, the hash of the last text that was not kept. */
  private final int[] seen;

  /** The number of slots is a power of two. A small heap gets fewer. */
  @SuppressWarnings("unchecked")
  public WordMemo(int mostSlots) {
    long heapBytes = Math.min(Runtime.getRuntime().maxMemory(), FULL_HEAP_BYTES);
    int slotCount = (int) Long.highestOneBit(Math.max(2, mostSlots * heapBytes / FULL_HEAP_BYTES));
    entries = (Entry<V>[]) new Entry<?>[slotCount];
    seen = new int[slotCount];
  }

  /** What is made of a text. The rules are whatever else decides that. */
  public V of(String text, Object rules, Function<String, V> make) {
    return of(text, 0, text.length(), rules, make);
  }

  /** The same for a range of a text, which is copied only if it is not known. */
  V of(String text, int from, int to, Object rules, Function<String, V> make) {
    int length = to - from;
    if (length > MAX_CHARS) {
      return make.apply(text.substring(from, to));
    }
    int hash = 0;
    for (int at = from; at < to; at++) {
      hash = (hash + text.charAt(at)) * 0x9E37_79B9;
    }
    int slot = hash >>> Integer.numberOfLeadingZeros(entries.length - 1);
    for (int way = 0; way < 2; way++) {
      Entry<V> entry = entries[slot ^ way];
      if (entry != null
          && entry.hash == hash
          && entry.text.length() == length
          && text.startsWith(entry.text, from)
          && entry.rules.equals(rules)) {
        return entry.value;
      }
    }
    String own = text.substring(from, to);
    V value = make.apply(own);
    if (seen[slot] == hash) {
      keep(slot, new Entry<>(hash, rules, own, value));
    }
    seen[slot] = hash;
    return value;
  }

  private void keep(int slot, Entry<V> entry) {
    Entry<V> older = entries[slot];
    if (older != null) {
      entries[slot ^ 1] = older;
    }
    entries[slot] = entry;
  }
}
