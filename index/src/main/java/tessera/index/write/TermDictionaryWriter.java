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
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Spool;
import tessera.index.io.Varints;
import tessera.index.postings.InlinePostings;
import tessera.index.postings.PostingList;
import tessera.index.terms.Term;

/**
 * Writes the sorted terms, front-coded in blocks of eight, each with its postings or their address.
 *
 * <pre>
 * section   the blocks; {@link Packed} start of each, and the end of the last;
 *           {@link HashIndex} from a key to its block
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

  private final PostingsWriter lists;
  private final Arena scratch;
  private final Spool blocks;
  private final Spool blockStarts;
  private final Spool hashes;
  private final BytesRefBuilder block = new BytesRefBuilder();
  private final BytesRefBuilder payload = new BytesRefBuilder();
  private final BytesRefBuilder previous = new BytesRefBuilder();
  private int termCount;

  /** Null after the last word, and in a segment too small for them. */
  private @Nullable PrefixLists starts;

  TermDictionaryWriter(PostingsWriter lists, Arena scratch) {
    this.lists = lists;
    this.scratch = scratch;
    blocks = new Spool(scratch);
    blockStarts = new Spool(scratch);
    hashes = new Spool(scratch);
    if (lists.segmentSize() >= PrefixLists.MIN_SEGMENT_SIZE) {
      starts = new PrefixLists(this, lists, scratch);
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
    beginEntry(key);
    appendPayload(address, EXTERNAL);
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
    previous.copyBytes(key);
    termCount = Math.incrementExact(termCount);
  }

  void finish(SegmentOutput out) throws IOException {
    finishWords();
    startBlock();
    out.describe(termCount);
    out.describe(out.offset());
    blocks.writeBytesTo(out);
    Packed.write(out, (int) blockStarts.longCount(), blocks.sizeBytes(), blockStarts::longAt);
    new HashIndex.Writer(hashes, scratch).write(out, BLOCK_SHIFT);
  }

  private int sharedWithPrevious(BytesRef key) {
    int limit = Math.min(previous.length(), key.length);
    int shared = 0;
    while (shared < limit && previous.byteAt(shared) == key.bytes[key.offset + shared]) {
      shared++;
    }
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
    blocks.addBytes(block.get());
    block.clear();
    blockStarts.addLong(blocks.sizeBytes());
  }

  private void appendKey(BytesRef key, int shared) {
    int rest = key.length - shared;
    block.append((byte) ((Math.min(shared, HALF_MAX) << HALF_BITS) | Math.min(rest, HALF_MAX)));
    if (shared >= HALF_MAX) {
      Varints.append(block, shared - HALF_MAX);
    }
    if (rest >= HALF_MAX) {
      Varints.append(block, rest - HALF_MAX);
    }
    block.append(key.bytes, key.offset + shared, rest);
  }

  private void appendPostings(PostingList postings, boolean ofKeyword) throws IOException {
    if (postings.size() == 1) {
      Varints.append(block, ((long) postings.get(0) << 1) | SINGLE);
      return;
    }
    payload.clear();
    boolean inline = postings.size() <= InlinePostings.MAX_SIZE;
    if (inline) {
      InlinePostings.append(payload, postings);
    } else {
      lists.write(postings, ofKeyword, payload);
    }
    appendPayload(payload.get(), inline ? 0 : EXTERNAL);
  }

  private void appendPayload(BytesRef bytes, int kind) {
    Varints.append(block, ((long) bytes.length << LENGTH_SHIFT) | kind);
    block.append(bytes);
  }
}
