package tessera.index.columns;

import java.util.Objects;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.Packed;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.Varints;
import tessera.index.listing.OperationReader;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * One keyword field's values, as ordinals: from 0, in order of the values' unsigned bytes. The
 * values themselves are a run of the term dictionary. {@link
 * tessera.index.write.KeywordColumnWriter} has the layout.
 *
 * <p>Docs are read in two steps, {@link #locate} and {@link #ordinals}, each of which may miss the
 * cache once. A caller with few docs in each of many segments takes one step in all of them before
 * the next, so that the misses overlap.
 */
public final class KeywordColumn {
  /** A doc with no more values than this is read without a branch on how many it has. */
  private static final int UNROLLED = 4;

  /** Each value of an attribute may come with a name. */
  private static final int MAX_PER_DOC = 2 * OperationReader.MAX_KEYWORD_VALUES;

  private final TermDictionary dictionary;
  private final int firstTerm;
  private final int valueCount;
  private final @Nullable Packed starts;
  private final Packed entries;

  /** What the contents say of the column. Only a multi-valued one has starts. */
  public record Layout(int firstTerm, int valueCount, @Nullable Packed starts, Packed entries) {
    public static Layout open(Varints.Reader contents) {
      int firstTerm = contents.nextInt();
      int valueCount = contents.nextInt();
      Packed starts = contents.nextInt() == 0 ? null : Packed.open(contents);
      Packed entries = Packed.open(contents);
      var _ = Packed.open(contents); // The codes of format 4.
      return new Layout(firstTerm, valueCount, starts, entries);
    }
  }

  public KeywordColumn(Layout layout, TermDictionary dictionary) {
    this.dictionary = dictionary;
    firstTerm = layout.firstTerm();
    valueCount = layout.valueCount();
    starts = layout.starts();
    entries = layout.entries();
  }

  /** How many distinct values the segment holds. */
  public int valueCount() {
    return valueCount;
  }

  /** Sets {@code places[i]} to where the values of {@code docs[i]} are, for a range of i. */
  public void locate(int[] docs, int from, int to, long[] places) {
    if (!entries.isLoaded()) {
      require(docs, from, to);
    }
    if (starts == null) {
      entries.gatherRequired(docs, from, to, places);
    } else {
      starts.gatherPairsRequired(docs, from, to, places);
    }
  }

  /** False if no doc has more than one value. */
  public boolean isMultiValued() {
    return starts != null;
  }

  /** How many distinct values the doc with this place has. */
  public int valueCountAt(long place) {
    return starts == null ? Long.signum(place) : lengthOf(place);
  }

  /** Appends the ordinals at a range of places. Those of one doc are distinct and ascend. */
  public void ordinals(long[] places, int from, int to, IntsRefBuilder into) {
    if (starts == null) {
      appendSingle(places, from, to, into);
      return;
    }
    if (!entries.isLoaded()) {
      for (int i = from; i < to; i++) {
        entries.require((int) places[i]);
      }
    }
    for (int next = from; (next = appendShort(places, next, to, into)) < to; next++) {
      appendLong(places[next], into);
    }
  }

  /** As {@link #ordinals}, for those from one up to an end. The column must be multi-valued. */
  public void ordinalsBetween(
      int first, int end, long[] places, int from, int to, IntsRefBuilder into) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += entries.load((int) places[i]);
    }
    PrefetchBatch.keep(sum);
    for (int i = from; i < to; i++) {
      int start = (int) places[i];
      int length = Objects.checkIndex(lengthOf(places[i]), MAX_PER_DOC + 1);
      for (int entry = start; entry < start + length; entry++) {
        int ordinal = (int) entries.get(entry);
        if (ordinal >= end) {
          break;
        }
        if (ordinal >= first) {
          into.append(ordinal);
        }
      }
    }
  }

  /**
   * Loads what {@link #locate} reads of some docs, and returns a sum to {@code PrefetchBatch.keep}.
   */
  public int load(int[] docs, int count) {
    Packed first = starts == null ? entries : starts;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += first.load(docs[i]);
    }
    return sum;
  }

  /** As {@link #load}, for what {@link #ordinals} reads at some places. */
  public int loadOrdinals(long[] places, int count) {
    int sum = 0;
    for (int i = 0; starts != null && i < count; i++) {
      sum += entries.load((int) places[i]);
    }
    return sum;
  }

  /** Replaces the builder's content with the {@linkplain Term#key key} of an ordinal's value. */
  public void key(int ordinal, BytesRefBuilder into) {
    dictionary.key(termNumber(ordinal), into);
  }

  /** Brings in what {@link #key} reads of some ordinals, given room for as many offsets. */
  public void prefetchKeys(int[] ordinals, int count, long[] offsets) {
    for (int i = 0; i < count; i++) {
      offsets[i] = dictionary.blockStartOffset(blockOf(ordinals[i]));
    }
    fetch(offsets, count, 0);
    for (int i = 0; i < count; i++) {
      offsets[i] = dictionary.blockOffset(blockOf(ordinals[i]));
    }
    fetch(offsets, count, PrefetchBatch.LINE_BYTES - 1);
  }

  private int termNumber(int ordinal) {
    return firstTerm + Objects.checkIndex(ordinal, valueCount);
  }

  /** The ordinal of one of this field's terms, or -1 if the segment lacks it. */
  public int ordinalOf(Term term) {
    int number = dictionary.numberOf(term);
    return number < 0 ? -1 : number - firstTerm;
  }

  /** How many of this field's terms sort before a key of the same field. */
  public int countBefore(byte[] key) {
    return dictionary.countBefore(key) - firstTerm;
  }

  private int blockOf(int ordinal) {
    return termNumber(ordinal) >>> TermDictionary.BLOCK_SHIFT;
  }

  /** Loads the byte at each offset, and the one so much further, which the padding allows. */
  private void fetch(long[] offsets, int count, int further) {
    CheckedBytes bytes = dictionary.listContext().bytes();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bytes.byteAt(offsets[i]) + bytes.byteAt(offsets[i] + further);
    }
    PrefetchBatch.keep(sum);
  }

  private void require(int[] docs, int from, int to) {
    for (int i = from; i < to; i++) {
      if (starts == null) {
        entries.require(docs[i]);
      } else {
        starts.require(docs[i]);
        starts.require(docs[i] + 1);
      }
    }
  }

  private static void appendSingle(long[] places, int from, int to, IntsRefBuilder into) {
    int found = into.length();
    into.grow(found + to - from);
    int[] ordinals = into.ints();
    for (int i = from; i < to; i++) {
      int entry = (int) places[i];
      ordinals[found] = entry - 1;
      found += -entry >>> (Integer.SIZE - 1);
    }
    into.setLength(found);
  }

  /** Stops at the first doc whose ordinals take more than one load, and returns its index. */
  private int appendShort(long[] places, int from, int to, IntsRefBuilder into) {
    int found = into.length();
    into.grow(found + UNROLLED * (to - from));
    int[] ordinals = into.ints();
    int longest = Math.min(UNROLLED, entries.windowLength());
    int width = entries.width();
    int mask = (1 << width) - 1;
    int i = from;
    for (; i < to && Integer.compareUnsigned(lengthOf(places[i]), longest) <= 0; i++) {
      long window = entries.windowRequired((int) places[i]);
      for (int j = 0; j < UNROLLED; j++) {
        ordinals[found + j] = (int) window & mask;
        window >>>= width;
      }
      found += lengthOf(places[i]);
    }
    into.setLength(found);
    return i;
  }

  private void appendLong(long place, IntsRefBuilder into) {
    int length = Objects.checkIndex(lengthOf(place), MAX_PER_DOC + 1);
    into.grow(into.length() + length);
    entries.read((int) place, into.ints(), into.length(), length);
    into.setLength(into.length() + length);
  }

  private static int lengthOf(long place) {
    return (int) (place >>> Integer.SIZE) - (int) place;
  }
}
