package tessera.index.search.fuzzy;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.terms.Term;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

/**
 * A set of words that only grows, up to a fixed capacity. Any thread may add to it or read it.
 *
 * <p>A hash table leads to each word's key, so it knows exactly which words it has. A Bloom filter
 * has every spelling of each word, the letters that follow each start of those, and the letters
 * that fill each blank that could be made in one. Stems are in that filter alone.
 */
final class KnownWords implements WordFilter {
  private static final int SLOTS_PER_WORD = 2;
  private static final int FILTER_LONGS_PER_WORD = 4;
  private static final int TEXT_LONGS_PER_WORD = 2;
  static final int BYTES_PER_WORD =
      (SLOTS_PER_WORD + FILTER_LONGS_PER_WORD + TEXT_LONGS_PER_WORD) * Long.BYTES;

  /** A longer key takes more text and sets more bits, and so counts as several words. */
  private static final int KEY_BYTES_PER_WORD = 14;

  private static final int BITS_PER_SPELLING = 4;

  /** A set of letters is kept in so many neighbouring longs, turned differently in each. */
  private static final int LONGS_PER_SET = 3;

  private static final int BIT_INDEX_BITS = 6;

  private static final long EMPTY = 0;
  private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

  private final int capacity;

  /** The low half of a key's hash, and below it one more than the index of its text. */
  private final OffHeapLongs slots;

  private final OffHeapLongs text;
  private final OffHeapLongs filter;
  private final AtomicInteger load = new AtomicInteger();
  private final NewSpellings news = new NewSpellings();
  private final TypoCache typos;

  /** The capacity is a power of two. The collector frees the memory, which is off the heap. */
  KnownWords(int capacity, Arena arena) {
    this.capacity = capacity;
    slots = OffHeapLongs.allocateHuge((long) SLOTS_PER_WORD * capacity, arena);
    text = OffHeapLongs.allocateHuge((long) TEXT_LONGS_PER_WORD * capacity, arena);
    filter = OffHeapLongs.allocateHuge((long) FILTER_LONGS_PER_WORD * capacity, arena);
    typos = new TypoCache(Math.min(capacity, HeapBudget.OF_THIS_JVM.cachedTypoWords()), news);
  }

  @Override
  public void findTypos(QueryWord word, Set<Term> found) {
    typos.find(word, this, found);
  }

  int capacity() {
    return capacity;
  }

  boolean isFull() {
    return load.get() >= capacity;
  }

  /** Brings in the slots and the text of some words, so that the cache misses overlap. */
  void prefetch(WordBatch words) {
    long sum = 0;
    for (int i = 0; i < words.count; i++) {
      sum += slots.get(slotOf(words.hashes[i]));
    }
    for (int i = 0; i < words.count; i++) {
      sum += text.get(Math.max(0, textOf(slots.get(slotOf(words.hashes[i])))));
    }
    PrefetchBatch.keep(sum);
  }

  boolean contains(WordBatch words, int index) {
    for (int slot = slotOf(words.hashes[index]); ; slot = slotAfter(slot)) {
      long there = (long) LONGS.getAcquire(slots.memory(), (long) slot * Long.BYTES);
      if (there == EMPTY || holds(there, words, index)) {
        return there != EMPTY;
      }
    }
  }

  /** Returns false if there is no room. */
  boolean add(WordBatch words, int index) {
    int weight = Math.ceilDiv(words.length(index), KEY_BYTES_PER_WORD);
    int place = isFull() ? capacity : load.getAndAdd(weight);
    if (place + weight > capacity) {
      return false;
    }
    int first = TEXT_LONGS_PER_WORD * place;
    for (int i = words.starts[index]; i < words.starts[index + 1]; i++) {
      text.set((long) first + i - words.starts[index], words.text[i]);
    }
    List<String> spellings = Plurals.spellings(words.word(index));
    spellings.forEach(this::addSpelling);
    // The slot comes last, so whoever finds the word there can count on its text and the filter.
    news.add(spellings, () -> fillSlot(words, index, first));
    return true;
  }

  /** Takes the hashes of their spellings. They need no room. */
  void addStems(long[] hashes, int count) {
    prefetch(hashes, count);
    for (int i = 0; i < count; i++) {
      addWhole(hashes[i]);
    }
  }

  private void fillSlot(WordBatch words, int index, int first) {
    long entry = (words.hashes[index] << Integer.SIZE) | (first + 1);
    for (int slot = slotOf(words.hashes[index]); ; slot = slotAfter(slot)) {
      long there =
          (long) LONGS.compareAndExchange(slots.memory(), (long) slot * Long.BYTES, EMPTY, entry);
      if (there == EMPTY || holds(there, words, index)) {
        return;
      }
    }
  }

  @Override
  public void prefetch(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += filter.get(longOf(mix(hashes[i]), 0));
    }
    PrefetchBatch.keep(sum);
  }

  @Override
  public long nextLetters(char[] start, int length, long hash, int more) {
    return fillers(hash);
  }

  @Override
  public long fillers(long hash) {
    long mixed = mix(hash);
    long letters = ANY_LETTER;
    for (int i = 0; i < LONGS_PER_SET; i++) {
      letters &= Long.rotateRight(filter.get(longOf(mixed, i)), bitOf(mixed, i));
    }
    return letters;
  }

  @Override
  public boolean mayHaveSpelling(long hash) {
    long mixed = mix(hash);
    return (spellingBits(mixed) & ~filter.get(longOf(mixed, 0))) == 0;
  }

  /** Takes four letters or more. The last are tried first, since they rule out most. */
  boolean mayHaveStart(String start) {
    long[] hashes = new long[start.length()];
    long hash = EMPTY_HASH;
    for (int at = 0; at < hashes.length; at++) {
      hashes[at] = WordFilter.extend(hash, AND_MORE);
      hash = WordFilter.extend(hash, start.charAt(at));
    }
    for (int at = hashes.length - 1; at >= 0; at--) {
      if ((fillers(hashes[at]) >>> start.charAt(at) & 1) == 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void sift(List<Term> guesses, Set<Term> found) {
    WordBatch words = new WordBatch(guesses.size());
    Term[] terms = new Term[guesses.size()];
    for (Term guess : guesses) {
      byte[] key = guess.key();
      terms[words.count] = guess;
      words.addUnlessDigit(Arrays.copyOf(key, key.length + Long.BYTES), key.length);
    }
    prefetch(words);
    for (int i = 0; i < words.count; i++) {
      if (contains(words, i)) {
        found.add(terms[i]);
      }
    }
  }

  private boolean holds(long entry, WordBatch words, int index) {
    if ((int) (entry >>> Integer.SIZE) != (int) words.hashes[index]) {
      return false;
    }
    long at = textOf(entry);
    for (int i = words.starts[index]; i < words.starts[index + 1]; i++) {
      if (text.get(at++) != words.text[i]) {
        return false;
      }
    }
    return true;
  }

  private void addSpelling(String spelling) {
    int length = spelling.length();
    // The hash of each blank, then of each start, and then of the whole.
    long[] hashes = new long[2 * length + 1];
    long hash = EMPTY_HASH;
    for (int at = 0; at < length; at++) {
      hashes[length + at] = WordFilter.extend(hash, AND_MORE);
      hash = WordFilter.extend(hash, spelling.charAt(at));
    }
    hashes[2 * length] = hash;
    long factor = 1;
    for (int at = length - 1; at >= 0; at--) {
      hashes[at] = hash + (BLANK - spelling.charAt(at)) * factor;
      factor *= HASH_BASE;
    }
    prefetch(hashes, hashes.length);
    boolean needsStarts = length >= QueryWord.ONE_TYPO_FROM_LETTERS - 1;
    for (int i = 0; i < (needsStarts ? 2 * length : length); i++) {
      addLetter(hashes[i], spelling.charAt(i % length));
    }
    addWhole(hash);
  }

  private void addWhole(long hash) {
    set(longOf(mix(hash), 0), spellingBits(mix(hash)));
  }

  private void addLetter(long hash, char letter) {
    long mixed = mix(hash);
    for (int i = 0; i < LONGS_PER_SET; i++) {
      set(longOf(mixed, i), Long.rotateLeft(1L << letter, bitOf(mixed, i)));
    }
  }

  private void set(int index, long bits) {
    if ((bits & ~(long) LONGS.getAcquire(filter.memory(), (long) index * Long.BYTES)) != 0) {
      var _ = (long) LONGS.getAndBitwiseOr(filter.memory(), (long) index * Long.BYTES, bits);
    }
  }

  private int slotOf(long keyHash) {
    return (int) (keyHash >>> Integer.SIZE) & (SLOTS_PER_WORD * capacity - 1);
  }

  private int slotAfter(int slot) {
    return (slot + 1) & (SLOTS_PER_WORD * capacity - 1);
  }

  private static int textOf(long entry) {
    return (int) entry - 1;
  }

  private int longOf(long mixed, int neighbour) {
    int mask = FILTER_LONGS_PER_WORD * capacity - 1;
    return ((int) (mixed >>> Integer.SIZE) ^ neighbour) & mask;
  }

  /** One of several places in a long. Shifts and rotations use only its low six bits. */
  private static int bitOf(long mixed, int which) {
    return (int) mixed >>> (BIT_INDEX_BITS * which);
  }

  private static long spellingBits(long mixed) {
    long bits = 0;
    for (int i = 0; i < BITS_PER_SPELLING; i++) {
      bits |= 1L << bitOf(mixed, i);
    }
    return bits;
  }

  private static long mix(long hash) {
    return WordFilter.fold(hash, HASH_BASE);
  }
}
