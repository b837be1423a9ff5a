package tessera.index.terms;

import java.util.Objects;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.HashIndex;
import tessera.index.io.Packed;
import tessera.index.io.Varints;
import tessera.index.postings.InlinePostings;
import tessera.index.postings.ListContext;
import tessera.index.postings.Postings;

/** The sorted terms of a segment, as {@code TermDictionaryWriter} lays them out. */
public final class TermDictionary {
  public static final int BLOCK_SHIFT = 3;
  public static final int BLOCK_TERMS = 1 << BLOCK_SHIFT;
  public static final int HALF_BITS = 4;
  public static final int HALF_MAX = (1 << HALF_BITS) - 1;
  public static final int SINGLE = 1;
  public static final int EXTERNAL = 2;
  public static final int LENGTH_SHIFT = 2;

  private final ListContext context;
  private final int termCount;
  private final long blocksOffset;
  private final Packed blockStarts;
  private final TermIndex index;

  public TermDictionary(Varints.Reader contents, ListContext context) {
    this.context = context;
    termCount = contents.nextInt();
    blocksOffset = contents.nextLong();
    blockStarts = Packed.open(contents);
    index =
        contents.bytes().version() < FlatTermIndex.FIRST_FORMAT
            ? new LegacyTermIndex(new HashIndex(contents))
            : new FlatTermIndex(contents);
  }

  public @Nullable Postings postings(Term term) {
    return TermLocation.open(locate(term), context);
  }

  /** The term's {@link TermLocation}, given the block that most likely holds it. */
  public long locate(Term term, int likelyBlock) {
    Cursor cursor = new Cursor(likelyBlock);
    return cursor.seekInBlock(term) ? cursor.location() : locate(term);
  }

  /** How many terms sort before this one, or -1 if it is absent. */
  public int numberOf(Term term) {
    Cursor cursor = new Cursor(0);
    return cursor.seek(term) ? cursor.number : -1;
  }

  /** Replaces the builder's content with the key of the term with this number. */
  public void key(int number, BytesRefBuilder into) {
    Cursor cursor = new Cursor(number >>> BLOCK_SHIFT);
    while (cursor.number < number && cursor.next()) {
      cursor.updateKey(into);
    }
  }

  /** The one block that may hold a key, found without its hash. */
  public int blockByOrder(byte[] key) {
    int low = 0;
    for (int high = blockCount(); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (startsAtOrBefore(middle, key, key.length)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** How many terms sort before a key. */
  public int countBefore(byte[] key) {
    BytesRefBuilder there = new BytesRefBuilder();
    for (Cursor cursor = new Cursor(blockByOrder(key)); cursor.next(); ) {
      cursor.updateKey(there);
      if (there.get().compareTo(new BytesRef(key)) >= 0) {
        return cursor.number;
      }
    }
    return termCount;
  }

  public ListContext listContext() {
    return context;
  }

  public TermIndex index() {
    return index;
  }

  public long blockOffset(int block) {
    return blocksOffset + blockStarts.get(block);
  }

  /** Where {@link #blockOffset} reads. */
  public long blockStartOffset(int block) {
    return blockStarts.offsetOf(block);
  }

  /** A cursor before the first term. */
  public Cursor cursor() {
    return new Cursor(0);
  }

  public int blockCount() {
    return Math.ceilDiv(termCount, BLOCK_TERMS);
  }

  /** The {@linkplain BlockTree#headOf head} of a block's first key. */
  long headOf(int block) {
    Cursor cursor = new Cursor(block);
    cursor.next();
    long bytes = Long.reverseBytes(context.bytes().longAt(cursor.restOffset));
    return bytes & (-1L << (Byte.SIZE * Math.max(0, Long.BYTES - cursor.restLength)));
  }

  /** Whether a block's first key sorts at or before the first bytes of an array. */
  public boolean startsAtOrBefore(int block, byte[] key, int keyLength) {
    CheckedBytes bytes = context.bytes();
    long start = blockStarts.get(block);
    bytes.require(blocksOffset + start, blockStarts.get(block + 1) - start);
    Varints.Reader reader = new Varints.Reader(bytes, blocksOffset + start);
    int length = reader.nextByte(); // A first key shares nothing, so the high half is 0.
    length += length < HALF_MAX ? 0 : reader.nextInt();
    int same = bytes.commonPrefix(reader.offset(), key, 0, Math.min(length, keyLength));
    return same == length
        || (same < keyLength
            && bytes.byteAt(reader.offset() + same) < Byte.toUnsignedInt(key[same]));
  }

  private long locate(Term term) {
    Cursor cursor = new Cursor(0);
    return cursor.seek(term) ? cursor.location() : TermLocation.ABSENT;
  }

  /** Steps through the entries, decoding no more of each than it must to find the next. */
  public final class Cursor {
    private final Varints.Reader reader = new Varints.Reader(context.bytes(), 0);
    private int number;
    private int sharedLength;
    private int restLength;
    private long restOffset;
    private long tag;
    private long payloadOffset;

    private Cursor(int block) {
      moveBefore(block);
    }

    public void moveBefore(int block) {
      number = (block << BLOCK_SHIFT) - 1;
    }

    /** The block of the current term; -1 before the first. */
    public int block() {
      return number >> BLOCK_SHIFT;
    }

    public boolean next() {
      if (number + 1 == termCount) {
        return false;
      }
      if (++number % BLOCK_TERMS == 0) {
        enterBlock(number >>> BLOCK_SHIFT);
      }
      int halves = reader.nextByte();
      sharedLength = length(halves >>> HALF_BITS);
      restLength = length(halves & HALF_MAX);
      restOffset = reader.offset();
      reader.seek(restOffset + restLength);
      tag = reader.nextLong();
      payloadOffset = reader.offset();
      long unlessSingle = (tag & SINGLE) - 1;
      reader.seek(payloadOffset + ((tag >>> LENGTH_SHIFT) & unlessSingle));
      return true;
    }

    /** From a key that has this start, moves on if there is a next, and says whether it has too. */
    public boolean nextWithStart(BytesRefBuilder start) {
      if (!next()) {
        return false;
      }
      // Only a block's first key is written whole where it could have shared.
      int length = start.length();
      return sharedLength >= length
          || (sharedLength == 0
              && restLength >= length
              && context.bytes().commonPrefix(restOffset, start.bytes(), 0, length) == length);
    }

    /** Whether the term is a {@link Term#start}, which always has a list outside its entry. */
    public boolean isStart() {
      return Term.endsStart((byte) context.bytes().byteAt(restOffset + restLength - 1));
    }

    /** Appends the term's postings and returns true, if they stand in its entry. */
    public boolean appendIfInline(IntsRefBuilder postings) {
      if ((tag & SINGLE) != 0) {
        postings.append((int) (tag >>> 1));
      } else if ((tag & EXTERNAL) == 0) {
        long end = reader.offset();
        reader.seek(payloadOffset);
        postings.grow(postings.length() + InlinePostings.MAX_SIZE);
        postings.setLength(InlinePostings.read(reader, end, postings.ints(), postings.length()));
      } else {
        return false;
      }
      return true;
    }

    /** Turns the key before this one into this one. */
    public void updateKey(BytesRefBuilder key) {
      // Whole words, since a call to copy so few bytes is slower than the copying.
      key.grow(sharedLength + restLength + Long.BYTES);
      for (int done = 0; done < restLength; done += Long.BYTES) {
        long word = context.bytes().longAt(restOffset + done);
        BitUtil.VH_LE_LONG.set(key.bytes(), sharedLength + done, word);
      }
      key.setLength(sharedLength + restLength);
    }

    public Postings postings() {
      return Objects.requireNonNull(TermLocation.open(location(), context));
    }

    private long location() {
      long end = reader.offset();
      reader.seek(payloadOffset);
      long location = TermLocation.of(tag, reader);
      reader.seek(end);
      return location;
    }

    private boolean seek(Term term) {
      int block = index.firstBlock(term.hash(), each -> seekIn(each, term));
      return block == TermIndex.CROWDED
          ? seekIn(blockByOrder(term.key()), term)
          : block != TermIndex.NONE;
    }

    private boolean seekIn(int block, Term term) {
      moveBefore(block);
      return seekInBlock(term);
    }

    /**
     * Finds a key in the block ahead without rebuilding the keys before it, and with no branch that
     * depends on them.
     */
    private boolean seekInBlock(Term term) {
      byte[] key = term.key();
      int matched = 0; // How many bytes the entry before has in common with the key.
      for (int i = 0; i < BLOCK_TERMS && next(); i++) {
        int same = sharedLength + commonWithRest(term);
        // If the shared part is longer than the match, it holds the byte that differed.
        matched = sharedLength > matched ? matched : same;
        if (((matched ^ key.length) | (matched ^ (sharedLength + restLength))) == 0) {
          return true;
        }
      }
      return false;
    }

    /** How many bytes of this entry's rest are also in those places of a term's key. */
    private int commonWithRest(Term term) {
      int keyLength = term.key().length;
      int from = Math.min(sharedLength, keyLength);
      int limit = Math.min(restLength, keyLength - from);
      if (limit > Long.BYTES) {
        return context.bytes().commonPrefix(restOffset, term.key(), from, limit);
      }
      long differs = context.bytes().longAt(restOffset) ^ term.wordAt(from);
      return Math.min(limit, Long.numberOfTrailingZeros(differs) >>> 3);
    }

    private void enterBlock(int block) {
      long start = blockStarts.get(block);
      context.bytes().require(blocksOffset + start, blockStarts.get(block + 1) - start);
      reader.seek(blocksOffset + start);
    }

    private int length(int half) {
      return half < HALF_MAX ? half : Objects.checkIndex(half + reader.nextInt(), Short.MAX_VALUE);
    }
  }
}
