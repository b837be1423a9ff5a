package tessera.index.write;

import static tessera.index.terms.TermDictionary.BLOCK_SHIFT;
import static tessera.index.terms.TermDictionary.BLOCK_TERMS;
import static tessera.index.terms.TermDictionary.EXTERNAL;
import static tessera.index.terms.TermDictionary.HALF_BITS;
import static tessera.index.terms.TermDictionary.HALF_MAX;
import static tessera.index.terms.TermDictionary.LENGTH_SHIFT;
import static tessera.index.terms.TermDictionary.SINGLE;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.HashIndex;
import tessera.index.io.OffHeapBuffer;
import tessera.index.io.Packed;
import tessera.index.io.Scratch;
import tessera.index.io.SegmentOutput;
import tessera.index.io.ShortBytes;
import tessera.index.io.Varints;
import tessera.index.postings.InlinePostings;
import tessera.index.postings.PostingList;
import tessera.index.terms.FlatTermIndex;
import tessera.index.terms.Term;

/**
 * Writes the sorted terms, front-coded in blocks of eight, each with its postings or their address.
 *
 * <pre>
 * section   the blocks; {@link Packed} start of each, and the end of the last;
 *           {@link FlatTermIndex} from a key to its block, or before format 6 a {@link HashIndex}
 * contents  term count, offset of the blocks, the starts' own, the index's own
 *
 * entry     u8 shared * 16 + rest: bytes in common with the key before in the block, and bytes that
 *           follow; a half that is 15 goes on in a varint. Then those bytes, and a varint tag:
 *             posting * 2 + 1   the only posting
 *             length * 4        so many bytes of {@link InlinePostings}
 *             length * 4 + 2    so many bytes that locate a list: see {@link PostingsWriter}
 * </pre>
 */
final class TermDictionaryWriter {
  /** Entries gather on the heap until they come to this, since a copy off it is a slow call. */
  private static final int PENDING_BYTES = 4096;

  private final PostingsWriter lists;
  private final Arena arena;
  private final OffHeapBuffer blocks;
  private final OffHeapBuffer blockStarts;
  private final OffHeapBuffer hashes;
  private final BytesRefBuilder pending = new BytesRefBuilder();
  private final BytesRefBuilder payload = new BytesRefBuilder();
  private final BytesRefBuilder previous = new BytesRefBuilder();
  private int termCount;

  /** Null after the last word, and in a segment too small for them. */
  private @Nullable PrefixLists starts;

  TermDictionaryWriter(PostingsWriter lists, Arena arena, Scratch scratch) {
    this.lists = lists;
    this.arena = arena;
    blocks = new OffHeapBuffer(arena, scratch);
    blockStarts = new OffHeapBuffer(arena, scratch);
    hashes = new OffHeapBuffer(arena, scratch);
    ShortBytes.reserve(previous, 0);
    if (lists.segmentSize() >= PrefixLists.MIN_SEGMENT_SIZE) {
      starts = new PrefixLists(this, lists, arena);
    }
  }

  int termCount() {
    return termCount;
  }

  /** Takes the next term. Its list, if it needs one, is written now; its entry waits. */
  void add(BytesRef key, PostingList postings) throws IOException {
    if (Term.kindOf(key) != Term.WORD) {
      finishWords();
    } else if (starts != null) {
      starts.add(key, postings);
    }
    beginEntry(key);
    appendPostings(postings, Term.kindOf(key) != Term.WORD);
  }

  /** Takes the next term, whose list has been written. */
  void addListed(BytesRef key, BytesRef address) {
    BytesRefBuilder padded = new BytesRefBuilder();
    padded.append(key);
    ShortBytes.reserve(padded, 0);
    beginEntry(padded.get());
    payload.copyBytes(address);
    appendPayload(EXTERNAL);
  }

  private void finishWords() throws IOException {
    if (starts != null) {
      starts.finish();
      starts = null;
    }
  }

  private void beginEntry(BytesRef key) {
    int shared = sharedWithPrevious(key);
    if (termCount % BLOCK_TERMS == 0) {
      startBlock();
      shared = 0;
    }
    appendKey(key, shared);
    hashes.addLong(HashIndex.hash(key.bytes, key.offset, key.length));
    previous.clear();
    ShortBytes.append(previous, key.bytes, key.offset, key.length);
    termCount = Math.incrementExact(termCount);
  }

  void finish(SegmentOutput out) throws IOException {
    finishWords();
    startBlock();
    blocks.addBytes(pending.get());
    out.describe(termCount);
    out.describe(out.offset());
    blocks.writeBytesTo(out);
    Packed.write(out, (int) blockStarts.longCount(), blocks.sizeBytes(), blockStarts::longAt);
    if (out.version() < FlatTermIndex.FIRST_FORMAT) {
      new HashIndex.Writer(hashes, arena).write(out, BLOCK_SHIFT);
    } else {
      FlatTermIndex.write(out, hashes, arena);
    }
  }

  private int sharedWithPrevious(BytesRef key) {
    int limit = Math.min(previous.length(), key.length);
    int shared = ShortBytes.commonPrefix(previous.bytes(), 0, key.bytes, key.offset, limit);
    boolean ascends =
        shared == limit
            ? key.length > shared
            : Byte.compareUnsigned(previous.byteAt(shared), key.bytes[key.offset + shared]) < 0;
    if (!ascends) {
      throw new IllegalStateException("terms are out of order");
    }
    return shared;
  }

  private void startBlock() {
    if (pending.length() >= PENDING_BYTES) {
      blocks.addBytes(pending.get());
      pending.clear();
    }
    blockStarts.addLong(blocks.sizeBytes() + pending.length());
  }

  private void appendKey(BytesRef key, int shared) {
    int rest = key.length - shared;
    int halves = (Math.min(shared, HALF_MAX) << HALF_BITS) | Math.min(rest, HALF_MAX);
    ShortBytes.reserve(pending, 1)[pending.length()] = (byte) halves;
    pending.setLength(pending.length() + 1);
    if (shared >= HALF_MAX) {
      Varints.append(pending, shared - HALF_MAX);
    }
    if (rest >= HALF_MAX) {
      Varints.append(pending, rest - HALF_MAX);
    }
    ShortBytes.append(pending, key.bytes, key.offset + shared, rest);
  }

  private void appendPostings(PostingList postings, boolean ofKeyword) throws IOException {
    if (postings.size() == 1) {
      Varints.append(pending, ((long) postings.get(0) << 1) | SINGLE);
      return;
    }
    payload.clear();
    boolean inline = postings.size() <= InlinePostings.MAX_SIZE;
    if (inline) {
      InlinePostings.append(payload, postings);
    } else {
      lists.write(postings, ofKeyword, payload);
    }
    appendPayload(inline ? 0 : EXTERNAL);
  }

  private void appendPayload(int kind) {
    Varints.append(pending, ((long) payload.length() << LENGTH_SHIFT) | kind);
    ShortBytes.append(pending, ShortBytes.reserve(payload, 0), 0, payload.length());
  }
}
