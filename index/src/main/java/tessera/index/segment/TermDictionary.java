package tessera.index.segment;

import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** The sorted terms of a segment, as {@link TermDictionaryWriter} lays them out. */
final class TermDictionary {
  private final ListContext context;
  private final int termCount;
  private final long blocksOffset;
  private final Packed blockStarts;
  private final HashIndex index;

  TermDictionary(Varints.Reader contents, ListContext context) {
    this.context = context;
    termCount = contents.nextInt();
    blocksOffset = contents.nextLong();
    blockStarts = Packed.open(contents);
    index = new HashIndex(contents);
  }

  @Nullable Postings postings(Term term) {
    Cursor cursor = find(term);
    return cursor == null ? null : cursor.postings();
  }

  /** The same, given the block that most likely holds the term. */
  @Nullable Postings postings(Term term, int likelyBlock) {
    Cursor cursor = new Cursor(likelyBlock);
    return cursor.seekInBlock(term.key()) ? cursor.postings() : postings(term);
  }

  /** Replaces the builder's content with the key of the term with this number. */
  void key(int number, BytesRefBuilder into) {
    Cursor cursor = new Cursor(number >>> TermDictionaryWriter.BLOCK_SHIFT);
    while (cursor.number < number && cursor.next()) {
      cursor.updateKey(into);
    }
  }

  HashIndex index() {
    return index;
  }

  long blockOffset(int block) {
    return blocksOffset + blockStarts.get(block);
  }

  /** Where {@link #blockOffset} reads. */
  long blockStartOffset(int block) {
    return blockStarts.offsetOf(block);
  }

  void addBlock(int block, int maxLines, Loads loads) {
    long start = blocksOffset + blockStarts.get(block);
    loads.add(context.bytes(), start, blocksOffset + blockStarts.get(block + 1), maxLines);
  }

  /** A cursor before the first term. */
  Cursor cursor() {
    return new Cursor(0);
  }

  int blockCount() {
    return Math.ceilDiv(termCount, TermDictionaryWriter.BLOCK_TERMS);
  }

  /** Whether a block's first key sorts at or before the first bytes of an array. */
  boolean startsAtOrBefore(int block, byte[] key, int keyLength) {
    CheckedBytes bytes = context.bytes();
    long start = blockStarts.get(block);
    bytes.require(blocksOffset + start, blockStarts.get(block + 1) - start);
    Varints.Reader reader = new Varints.Reader(bytes, blocksOffset + start);
    int length = reader.nextByte(); // A first key shares nothing, so the high half is 0.
    length += length < TermDictionaryWriter.HALF_MAX ? 0 : reader.nextInt();
    int same = bytes.commonPrefix(reader.offset(), key, 0, Math.min(length, keyLength));
    return same == length
        || (same < keyLength
            && bytes.byteAt(reader.offset() + same) < Byte.toUnsignedInt(key[same]));
  }

  private @Nullable Cursor find(Term term) {
    int slot = HashIndex.NONE;
    while ((slot = index.nextSlot(term.hash(), slot)) != HashIndex.NONE) {
      Cursor cursor = new Cursor(index.place(slot));
      if (cursor.seekInBlock(term.key())) {
        return cursor;
      }
    }
    return null;
  }

  /** Steps through the entries, decoding no more of each than it must to find the next. */
  final class Cursor {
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

    void moveBefore(int block) {
      number = (block << TermDictionaryWriter.BLOCK_SHIFT) - 1;
    }

    /** The block of the current term; -1 before the first. */
    int block() {
      return number >> TermDictionaryWriter.BLOCK_SHIFT;
    }

    boolean next() {
      if (number + 1 == termCount) {
        return false;
      }
      if (++number % TermDictionaryWriter.BLOCK_TERMS == 0) {
        enterBlock(number >>> TermDictionaryWriter.BLOCK_SHIFT);
      }
      int halves = reader.nextByte();
      sharedLength = length(halves >>> TermDictionaryWriter.HALF_BITS);
      restLength = length(halves & TermDictionaryWriter.HALF_MAX);
      restOffset = reader.offset();
      reader.seek(restOffset + restLength);
      tag = reader.nextLong();
      payloadOffset = reader.offset();
      long unlessSingle = (tag & TermDictionaryWriter.SINGLE) - 1;
      reader.seek(payloadOffset + ((tag >>> TermDictionaryWriter.LENGTH_SHIFT) & unlessSingle));
      return true;
    }

    /** From a key that has this start, moves on if there is a next, and says whether it has too. */
    boolean nextWithStart(BytesRefBuilder start) {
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

    /** Appends the term's postings and returns true, if they stand in its entry. */
    boolean appendIfInline(IntsRefBuilder postings) {
      if ((tag & TermDictionaryWriter.SINGLE) != 0) {
        postings.append((int) (tag >>> 1));
      } else if ((tag & TermDictionaryWriter.EXTERNAL) == 0) {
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
    void updateKey(BytesRefBuilder key) {
      // Whole words, since a call to copy so few bytes is slower than the copying.
      key.grow(sharedLength + restLength + Long.BYTES);
      for (int done = 0; done < restLength; done += Long.BYTES) {
        long word = context.bytes().longAt(restOffset + done);
        BitUtil.VH_LE_LONG.set(key.bytes(), sharedLength + done, word);
      }
      key.setLength(sharedLength + restLength);
    }

    Postings postings() {
      if ((tag & TermDictionaryWriter.SINGLE) != 0) {
        return InlinePostings.single((int) (tag >>> 1));
      }
      Varints.Reader payload = new Varints.Reader(context.bytes(), payloadOffset);
      return (tag & TermDictionaryWriter.EXTERNAL) != 0
          ? ListedPostings.open(payload, context)
          : InlinePostings.open(payload, reader.offset());
    }

    /**
     * Finds a key in the block ahead without rebuilding the keys before it, and with no branch that
     * depends on them.
     */
    private boolean seekInBlock(byte[] key) {
      byte[] padded = Arrays.copyOf(key, key.length + Long.BYTES);
      int matched = 0; // How many bytes the entry before has in common with the key.
      for (int i = 0; i < TermDictionaryWriter.BLOCK_TERMS && next(); i++) {
        int same = sharedLength + commonWithRest(padded, key.length);
        // If the shared part is longer than the match, it holds the byte that differed.
        matched = sharedLength > matched ? matched : same;
        if (((matched ^ key.length) | (matched ^ (sharedLength + restLength))) == 0) {
          return true;
        }
      }
      return false;
    }

    /** How many bytes of this entry's rest are also in those places of a padded key. */
    private int commonWithRest(byte[] padded, int keyLength) {
      int from = Math.min(sharedLength, keyLength);
      int limit = Math.min(restLength, keyLength - from);
      if (limit > Long.BYTES) {
        return context.bytes().commonPrefix(restOffset, padded, from, limit);
      }
      long differs =
          context.bytes().longAt(restOffset) ^ (long) BitUtil.VH_LE_LONG.get(padded, from);
      return Math.min(limit, Long.numberOfTrailingZeros(differs) >>> 3);
    }

    private void enterBlock(int block) {
      long start = blockStarts.get(block);
      context.bytes().require(blocksOffset + start, blockStarts.get(block + 1) - start);
      reader.seek(blocksOffset + start);
    }

    private int length(int half) {
      return half < TermDictionaryWriter.HALF_MAX
          ? half
          : Objects.checkIndex(half + reader.nextInt(), Short.MAX_VALUE);
    }
  }
}
