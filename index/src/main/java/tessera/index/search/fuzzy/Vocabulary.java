package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;
import tessera.index.text.FieldWords;
import tessera.index.text.Language;

/**
 * Learns the words of an index's segments, so that a word's typos and guesses are found once and
 * not in each segment. Any superset of a segment's words gives the same answers, so all snapshots
 * share it.
 *
 * <p>Each search that needs it learns a little. Threads share out a segment's words in steps. None
 * waits for another: one that finds every step taken does the unfinished ones again.
 */
final class Vocabulary {
  private static final SegmentCache.Key<Vocabulary> OF_INDEX = new SegmentCache.Key<>();
  private static final SegmentCache.Key<Learnt> OF_SEGMENT = new SegmentCache.Key<>();

  /** So many words are learnt at a time. They are all of a usual flush, and take 0.4 ms. */
  static final int LESSON_WORDS = 16_384;

  private static final int FIRST_CAPACITY = 1 << 10;
  private static final int GROWTH = 4;

  /** A set may take one part in so many of what the segments do. */
  private static final int INDEX_SHARE = 6;

  private static final int MAX_CAPACITY = 1 << 28;

  /** The most that a set is made ready for, on the strength of a dictionary's size alone. */
  private static final int MAX_GUESSED_CAPACITY = 1 << 19;

  /** Adding a new word costs as much as reading this many. */
  private static final int WORK_PER_NEW_WORD = 64;

  private static final int BLOCKS_PER_STEP = 32;
  private static final int WORDS_PER_STEP = BLOCKS_PER_STEP * TermDictionary.BLOCK_TERMS;

  /**
   * How far a segment has been learnt.
   *
   * @param covering has all its words
   * @param course the learning that is under way
   */
  private record Progress(@Nullable KnownWords covering, @Nullable Course course) {}

  /** The steps in which one set learns one segment. */
  private static final class Course {
    static final int FINISHED = -1;

    final KnownWords words;
    private final int stepCount;
    private final BitSet done = new BitSet();
    private int taken;

    Course(KnownWords words, TermDictionary dictionary) {
      this.words = words;
      stepCount = dictionary.blockByOrder(new byte[] {Term.WORD + 1}) / BLOCKS_PER_STEP + 1;
    }

    synchronized int takeStep() {
      int step = taken < stepCount ? taken++ : done.nextClearBit(0);
      return step < stepCount ? step : FINISHED;
    }

    synchronized void finish(int step) {
      done.set(step);
    }
  }

  private final long minAllowanceBytes;
  private final Supplier<Arena> arenas;
  private final AtomicBoolean replacing = new AtomicBoolean();
  private final AtomicInteger lessonsWhileFull = new AtomicInteger();
  private volatile KnownWords current;

  /** It may take so many bytes, or more beside a large index. */
  Vocabulary(long minAllowanceBytes) {
    this(minAllowanceBytes, Arena::ofAuto);
  }

  private Vocabulary(long minAllowanceBytes, Supplier<Arena> arenas) {
    this.arenas = arenas;
    current = new KnownWords(FIRST_CAPACITY, arenas.get());
    this.minAllowanceBytes = minAllowanceBytes;
  }

  static Vocabulary of(IndexView view) {
    return view.cache()
        .get(
            OF_INDEX,
            () -> new Vocabulary(HeapBudget.OF_THIS_JVM.knownWordsBytes(), view.cache()::newArena));
  }

  /** Whether a set that covers a segment would have this word, if the segment had. */
  static boolean learns(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (!learnsWordsWith(word.charAt(i))) {
        return false;
      }
    }
    return word.charAt(0) < 0x80 || word.length() > 2;
  }

  static boolean learnsWordsWith(char letter) {
    return (letter < '0' || letter > '9') && !Character.isSurrogate(letter);
  }

  /** A set that has all the segment's words, if there is one yet. */
  static @Nullable KnownWords covering(Segment segment) {
    return progressOf(segment).get().covering;
  }

  /**
   * Learns some more, starting with the smallest segments.
   *
   * @param segments largest first
   * @param wordCount about how many words to read, at 25 ns each
   */
  void learn(List<LiveSegment> segments, int wordCount) {
    KnownWords words = withRoom(segments);
    int work = wordCount;
    for (int i = segments.size() - 1; i >= 0 && work > 0 && !words.isFull(); i--) {
      Segment segment = segments.get(i).segment();
      // What is read in place may prove to be damaged, and a word that was missed would stay
      // missed.
      if (segment.bytes().isLasting() && covering(segment) != words) {
        work = new Lesson(segment, words, work).learn();
      }
    }
  }

  /** A full set gives way to an empty one, which also forgets the words of retired segments. */
  private KnownWords withRoom(List<LiveSegment> segments) {
    KnownWords words = current;
    if (!words.isFull()) {
      return words;
    }
    int most = maxCapacity(segments);
    // At the limit the live words may not fit at all, so starting again must be rare.
    if (words.capacity() < most || lessonsWhileFull.incrementAndGet() > most) {
      TermDictionary largest = segments.getFirst().segment().dictionary();
      long termCount = (long) largest.blockCount() * TermDictionary.BLOCK_TERMS;
      int guess = Integer.highestOneBit((int) Math.min(termCount, MAX_GUESSED_CAPACITY));
      replace(words, Math.min(most, Math.max(guess, GROWTH * words.capacity())));
    }
    return current;
  }

  private int maxCapacity(List<LiveSegment> segments) {
    long loadedBytes = 0;
    for (LiveSegment live : segments) {
      CheckedBytes bytes = live.segment().bytes();
      loadedBytes += bytes.isLasting() ? bytes.loadedBytes() : 0;
    }
    long words = Math.max(minAllowanceBytes, loadedBytes / INDEX_SHARE) / KnownWords.BYTES_PER_WORD;
    return Integer.highestOneBit(Math.clamp(words, FIRST_CAPACITY, MAX_CAPACITY));
  }

  private void replace(KnownWords full, int capacity) {
    if (replacing.compareAndSet(false, true)) {
      try {
        if (current == full) {
          current = new KnownWords(capacity, arenas.get());
          lessonsWhileFull.set(0);
        }
      } finally {
        replacing.set(false);
      }
    }
  }

  private static AtomicReference<Progress> progressOf(Segment segment) {
    return segment.heritage().get(OF_SEGMENT, () -> new Learnt(null)).progress;
  }

  /** A merge brings no new word, so a set that covers its inputs covers its output. */
  private static final class Learnt implements SegmentCache.Heritable {
    final AtomicReference<Progress> progress;

    Learnt(@Nullable KnownWords covering) {
      progress = new AtomicReference<>(new Progress(covering, null));
    }

    @Override
    public @Nullable Learnt ofMerge(List<Object> ofInputs) {
      KnownWords words = progress.get().covering;
      return words != null
              && ofInputs.stream()
                  .allMatch(input -> ((Learnt) input).progress.get().covering == words)
          ? new Learnt(words)
          : null;
    }
  }

  /** One search's turn at one segment. */
  private static final class Lesson {
    private final TermDictionary dictionary;
    private final AtomicReference<Progress> progress;
    private final KnownWords words;
    private final BytesRefBuilder key = new BytesRefBuilder();
    private final WordBatch batch = new WordBatch(WORDS_PER_STEP);
    private final long[] stems = new long[WORDS_PER_STEP];
    private int work;

    Lesson(Segment segment, KnownWords words, int work) {
      dictionary = segment.dictionary();
      progress = progressOf(segment);
      this.words = words;
      this.work = work;
    }

    /** Returns the work that is left to do elsewhere. */
    int learn() {
      Course course = join();
      while (work > 0) {
        int step = course.takeStep();
        if (step == Course.FINISHED) {
          progress.updateAndGet(at -> at.course == course ? new Progress(words, null) : at);
          break;
        }
        read(step * BLOCKS_PER_STEP);
        if (!addNew()) {
          return 0;
        }
        course.finish(step);
      }
      return work;
    }

    private Course join() {
      Progress joined =
          progress.updateAndGet(
              at ->
                  at.course != null && at.course.words == words
                      ? at
                      : new Progress(at.covering, new Course(words, dictionary)));
      return Objects.requireNonNull(joined.course);
    }

    /** Learns a step's stems, and puts in the batch those of its other words that matter. */
    private void read(int block) {
      TermDictionary.Cursor cursor = dictionary.cursor();
      cursor.moveBefore(block);
      batch.count = 0;
      int count = 0;
      int stemCount = 0;
      while (count < WORDS_PER_STEP && cursor.next()) {
        cursor.updateKey(key);
        if (key.byteAt(0) != Term.WORD) {
          break;
        }
        count++;
        if (key.length() > Term.KIND_BYTES && key.byteAt(Term.KIND_BYTES) == Language.STEM_SIGN) {
          int length = key.length() - Term.KIND_BYTES;
          stems[stemCount++] =
              WordFilter.hashOf(new String(key.bytes(), Term.KIND_BYTES, length, UTF_8));
        } else if (isSpelt(key.get())) {
          batch.addUnlessDigit(key.bytes(), key.length());
        }
      }
      words.addStems(stems, stemCount);
      work -= count;
    }

    /** Returns false if the set is full. */
    private boolean addNew() {
      words.prefetch(batch);
      for (int i = 0; i < batch.count; i++) {
        if (!words.contains(batch, i)) {
          work -= WORK_PER_NEW_WORD;
          if (!words.add(batch, i)) {
            return false;
          }
        }
      }
      return true;
    }

    /**
     * False for the pairs of characters of unspaced scripts, for the starts, and for a field's own
     * words.
     */
    private static boolean isSpelt(BytesRef key) {
      return !Term.isStart(key)
          && key.bytes[Term.KIND_BYTES] != FieldWords.SIGN
          && (key.bytes[Term.KIND_BYTES] > 0 || letterCount(key) > 2);
    }

    private static int letterCount(BytesRef key) {
      int letters = 0;
      for (int i = Term.KIND_BYTES; i < key.length; i++) {
        letters += (key.bytes[i] & 0xC0) == 0x80 ? 0 : 1;
      }
      return letters;
    }
  }
}
