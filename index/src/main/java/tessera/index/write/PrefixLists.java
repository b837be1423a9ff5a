package tessera.index.write;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.OffHeapInts;
import tessera.index.io.OffHeapLongs;
import tessera.index.postings.DensePostings;
import tessera.index.postings.PostingList;
import tessera.index.terms.Term;
import tessera.index.text.Analysis;
import tessera.index.text.FieldWords;

/**
 * Adds to a dictionary the union of the lists of all words with one start, wherever so many words
 * share it that a search should not visit them one by one. See {@link Term#start} .
 *
 * <p>Such a term sorts just after the last of its words, so one pass suffices: the postings under
 * the current first letter are kept end to end, and those of each open start are a tail of them.
 * When they fill their array they are <i>folded</i> into a bitmap for each open start.
 */
public final class PrefixLists {
  /** A search for any other start reads fewer lists than this in a segment. */
  static final int MIN_WORDS = 2_048;

  /** A smaller segment has few enough words, and is merged away too soon to repay the work. */
  public static final int MIN_SEGMENT_SIZE = 16_384;

  private final TermDictionaryWriter dictionary;
  private final PostingsWriter lists;
  private final int segmentSize;

  private final Arena scratch;
  private final PostingList listed;
  private final BytesRefBuilder address = new BytesRefBuilder();

  /** A bit for each possible posting. All clear between unions. */
  private final OffHeapLongs union;

  private final BytesRefBuilder previous = new BytesRefBuilder();
  private final OffHeapInts pending;
  private final long pendingCapacity;
  private long pendingCount;
  private int wordCount;

  // By the length of each start of the previous key: where its words and its postings begin.
  private final int[] firstWord =
      new int[Term.KIND_BYTES + FieldWords.MARK_LENGTH + Analysis.MAX_WORD_BYTES + 1];
  private final long[] firstPosting = new long[firstWord.length];

  /** By the same lengths: the postings that were folded, and that no longer open start has. */
  private final @Nullable OffHeapLongs[] folded = new OffHeapLongs[firstWord.length];

  /** Bitmaps that are clear. */
  private final Deque<OffHeapLongs> spare = new ArrayDeque<>();

  PrefixLists(TermDictionaryWriter dictionary, PostingsWriter lists, Arena scratch) {
    this.dictionary = dictionary;
    this.lists = lists;
    segmentSize = lists.segmentSize();

    this.scratch = scratch;
    listed = new PostingList(segmentSize / DensePostings.MIN_SHARE, scratch);
    union = newBitmap();
    pendingCapacity = 2L * segmentSize;
    pending = OffHeapInts.allocate(pendingCapacity, scratch);
  }

  /** Takes the next word, before the dictionary does. */
  void add(BytesRef key, PostingList postings) throws IOException {
    int end = key.offset + key.length;
    int shared =
        Arrays.mismatch(previous.bytes(), 0, previous.length(), key.bytes, key.offset, end);
    closeLongerThan(Math.max(shared, headLength()));
    for (int length = shared + 1; length <= key.length; length++) {
      firstWord[length] = wordCount;
      firstPosting[length] = pendingCount;
    }
    previous.copyBytes(key);
    append(postings);
    wordCount++;
  }

  /** Follows the last word. */
  void finish() throws IOException {
    closeLongerThan(headLength());
  }

  /** How much of the previous key comes before its first letter. */
  private int headLength() {
    boolean isMarked =
        previous.length() > Term.KIND_BYTES && previous.byteAt(Term.KIND_BYTES) == FieldWords.SIGN;
    return Term.KIND_BYTES + (isMarked ? FieldWords.MARK_LENGTH : 0);
  }

  private void closeLongerThan(int kept) throws IOException {
    for (int length = previous.length(); length > kept; length--) {
      int words = wordCount - firstWord[length];
      if (words >= MIN_WORDS && endsOnLetter(length)) {
        BytesRef start = new BytesRef(previous.bytes(), Term.KIND_BYTES, length - Term.KIND_BYTES);
        addUnion(Term.start(start), length);
      }
      OffHeapLongs bits = folded[length];
      if (bits != null) {
        folded[length] = null;
        if (length - 1 > headLength()) {
          or(bits, foldedAt(length - 1));
        }
        bits.memory().fill((byte) 0);
        spare.push(bits);
      }
    }
    if (kept == headLength()) {
      pendingCount = 0;
    }
  }

  private boolean endsOnLetter(int length) {
    return length == previous.length() || (previous.byteAt(length) & 0xC0) != 0x80;
  }

  /** Adds the union of the longest open start, which has this length. */
  private void addUnion(Term term, int length) throws IOException {
    mark(firstPosting[length], pendingCount, union);
    OffHeapLongs bits = folded[length];
    if (bits != null) {
      or(bits, union);
    }
    int wordsInUse = Math.ceilDiv(segmentSize, Long.SIZE);
    int size = countMembers(wordsInUse);

    address.clear();
    if (DensePostings.suits(size, segmentSize)) {
      lists.writeBitmaps(size, this::members, word -> bits(word, 1), address);
    } else {
      lists.write(listed(size), /* ofKeyword= */ false, address);
    }
    union.memory().asSlice(0, 2L * wordsInUse * Long.BYTES).fill((byte) 0);
    dictionary.addListed(new BytesRef(term.key()), address.get());
  }

  private void mark(long from, long to, OffHeapLongs bits) {
    for (long i = from; i < to; i++) {
      bits.setBit(pending.get(i));
    }
  }

  private static void or(OffHeapLongs from, OffHeapLongs into) {
    for (long word = 0; word < from.memory().byteSize() / Long.BYTES; word++) {
      into.set(word, into.get(word) | from.get(word));
    }
  }

  private void fold() {
    for (int length = previous.length(); length > headLength(); length--) {
      if (firstPosting[length] < pendingCount) {
        mark(firstPosting[length], pendingCount, foldedAt(length));
      }
      pendingCount = firstPosting[length];
      firstPosting[length] = 0;
    }
    pendingCount = 0;
  }

  private OffHeapLongs foldedAt(int length) {
    OffHeapLongs bits = folded[length];
    if (bits == null) {
      bits = spare.isEmpty() ? newBitmap() : spare.pop();
      folded[length] = bits;
    }
    return bits;
  }

  private OffHeapLongs newBitmap() {
    return OffHeapLongs.allocate(2L * Math.ceilDiv(segmentSize, Long.SIZE), scratch);
  }

  private int countMembers(int words) {
    int count = 0;
    for (int word = 0; word < words; word++) {
      count += Long.bitCount(members(word));
    }
    return count;
  }

  private PostingList listed(int size) {
    listed.clear();
    for (int word = 0; listed.size() < size; word++) {
      long headline = bits(word, 1);
      for (long bits = members(word); bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        listed.add(PostingList.posting(word * Long.SIZE + bit, (int) (headline >>> bit) & 1));
      }
    }
    return listed;
  }

  private long members(int word) {
    return bits(word, 0) | bits(word, 1);
  }

  /** Which of 64 docs have a posting with this headline bit. */
  private long bits(int word, int headlineBit) {
    long alternate = 0x5555_5555_5555_5555L << headlineBit;
    return Long.compress(union.get(2L * word), alternate)
        | Long.compress(union.get(2L * word + 1), alternate) << Integer.SIZE;
  }

  private void append(PostingList postings) {
    if (pendingCount + postings.size() > pendingCapacity) {
      fold();
    }
    for (int i = 0; i < postings.size(); i++) {
      pending.set(pendingCount + i, postings.get(i));
    }
    pendingCount += postings.size();
  }
}
