package tessera.index.search.fuzzy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.HashIndex;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * A Bloom filter of the words of many segments, and of their starts, so that a guess at a word is
 * ruled out once and not in every segment. Words with a digit are left out. Thread-safe.
 *
 * <p>It learns a segment a little at a time, from those who had to search it without its help. So
 * it costs nothing unless it is used, and no one waits for it. It changes no answer: it speaks only
 * for segments that it has learnt whole, and errs only by letting a guess through.
 */
public final class KnownWords {
  private static final int FIRST_LONGS = 1 << 10;
  private static final long MAX_LONGS = HeapBudget.OF_THIS_JVM.knownWordsBytes() / Long.BYTES;
  private static final int GROWTH = 4;
  private static final int BITS_PER_KEY = 4;

  /** With a quarter of the bits set, about one absent key in a hundred gets through. */
  private static final int MAX_SET_PER_LONG = Long.SIZE / 4;

  private static final int MAX_WORDS_PER_LESSON = 4_096;

  private final ReentrantLock learning = new ReentrantLock();
  private volatile Filter filter = new Filter(FIRST_LONGS);

  /** What is known at this moment. */
  public View view() {
    Filter current = filter;
    return new View(current, current.learntCount);
  }

  /** Learns about so many more of a segment's words, unless another thread is learning. */
  public void learn(Segment segment, int wordCount) {
    // What is read in place may prove to be damaged, and a word that was missed would stay missed.
    if (!segment.bytes().isLoaded() || !learning.tryLock()) {
      return;
    }
    try {
      Filter current = filter;
      current.learn(segment, Math.min(wordCount, MAX_WORDS_PER_LESSON));
      if (current.setCount > (long) MAX_SET_PER_LONG * current.bits.length) {
        // Starting again also forgets the words of retired segments.
        filter =
            new Filter(Math.toIntExact(Math.min(MAX_LONGS, (long) GROWTH * current.bits.length)));
      }
    } finally {
      learning.unlock();
    }
  }

  /** Speaks for the segments that had been learnt when it was made, and for no later ones. */
  public static final class View {
    private final Filter filter;
    private final long learntCount;

    private View(Filter filter, long learntCount) {
      this.filter = filter;
      this.learntCount = learntCount;
    }

    public boolean covers(Segment segment) {
      return filter.progressOf(segment).learntAs <= learntCount;
    }

    /** False only if no covered segment has a word that starts so. */
    public boolean mayHaveStart(BytesRef start) {
      long hash = extend(0, Term.WORD);
      for (int i = 0; i < start.length; i++) {
        hash = extend(hash, start.bytes[start.offset + i]);
      }
      return filter.lacking(hash) == 0;
    }

    /** Those that a covered segment may have. */
    public List<Term> sift(List<Term> words) {
      long[] lacking = new long[words.size()];
      Arrays.setAll(lacking, i -> hashOfWord(words.get(i).hash()));
      // A loop with nothing else in it lets the cache misses overlap.
      for (int i = 0; i < lacking.length; i++) {
        lacking[i] = filter.lacking(lacking[i]);
      }
      return IntStream.range(0, lacking.length)
          .filter(i -> lacking[i] == 0)
          .mapToObj(words::get)
          .toList();
    }
  }

  private static final class Progress {
    int nextBlock;

    /** Its place, from 1, among the segments learnt. Written after the last of its bits. */
    volatile long learntAs = Long.MAX_VALUE;
  }

  /** One thread at a time writes it, and bits are only ever set. */
  private static final class Filter {
    final long[] bits;
    long setCount;
    volatile long learntCount;
    private final Map<Segment, Progress> bySegment = new WeakHashMap<>();

    Filter(int longs) {
      bits = new long[longs];
    }

    synchronized Progress progressOf(Segment segment) {
      return bySegment.computeIfAbsent(segment, _ -> new Progress());
    }

    void learn(Segment segment, int wordCount) {
      Progress progress = progressOf(segment);
      if (progress.learntAs <= learntCount) {
        return;
      }
      int blocks = Math.ceilDiv(wordCount, TermDictionary.BLOCK_TERMS);
      TermDictionary.Cursor cursor = segment.terms();
      cursor.moveBefore(progress.nextBlock);
      BytesRefBuilder key = new BytesRefBuilder();
      while (cursor.next()) {
        if (cursor.block() == progress.nextBlock + blocks) {
          progress.nextBlock = cursor.block();
          return;
        }
        cursor.updateKey(key);
        if (Term.kindOf(key.get()) != Term.WORD) {
          break;
        }
        addUnlessNumbered(key);
      }
      long place = learntCount + 1;
      progress.learntAs = place;
      learntCount = place;
    }

    /** Those of a key's bits that are not set. */
    long lacking(long hash) {
      return ~bits[indexOf(hash)] & maskOf(hash);
    }

    private void addUnlessNumbered(BytesRefBuilder key) {
      for (int i = Term.KIND_BYTES; i < key.length(); i++) {
        if (key.byteAt(i) >= '0' && key.byteAt(i) <= '9') {
          return;
        }
      }
      long hash = 0;
      for (int i = 0; i < key.length(); i++) {
        hash = extend(hash, key.byteAt(i));
        add(hash);
      }
      add(hashOfWord(HashIndex.hash(key.bytes(), 0, key.length())));
    }

    private void add(long hash) {
      long unset = lacking(hash);
      if (unset != 0) {
        bits[indexOf(hash)] |= unset;
        setCount += Long.bitCount(unset);
      }
    }

    private int indexOf(long hash) {
      return (int) (((hash >>> Integer.SIZE) * bits.length) >>> Integer.SIZE);
    }

    private static long maskOf(long hash) {
      long mask = 0;
      for (int i = 0; i < BITS_PER_KEY; i++) {
        mask |= 1L << (hash >>> (6 * i));
      }
      return mask;
    }
  }

  private static long hashOfWord(int termHash) {
    return extend(0, termHash);
  }

  /** A start is hashed a byte at a time, which gives the hashes of shorter ones on the way. */
  private static long extend(long hash, int next) {
    long mixed = (hash + next + 1) * 0x9E37_79B9_7F4A_7C15L;
    return mixed ^ (mixed >>> Integer.SIZE);
  }
}
