package tessera.index.columns;

import java.util.Objects;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Packed;
import tessera.index.io.Varints;
import tessera.index.listing.Operations;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * One keyword field's values, as ordinals: from 0, in order of the values' unsigned bytes. The
 * values themselves are a run of the term dictionary. {@link
 * tessera.index.write.KeywordColumnWriter} has the layout.
 */
public final class KeywordColumn {
  private final TermDictionary dictionary;
  private final Layout layout;

  /** What the contents say of the column. Only a multi-valued one has starts. */
  public record Layout(
      int firstTerm, int valueCount, @Nullable Packed starts, Packed entries, Packed codes) {
    public static Layout open(Varints.Reader contents) {
      int firstTerm = contents.nextInt();
      int valueCount = contents.nextInt();
      Packed starts = contents.nextInt() == 0 ? null : Packed.open(contents);
      return new Layout(
          firstTerm, valueCount, starts, Packed.open(contents), Packed.open(contents));
    }
  }

  public KeywordColumn(Layout layout, TermDictionary dictionary) {
    this.layout = layout;
    this.dictionary = dictionary;
  }

  /** How many distinct values the segment holds. */
  public int valueCount() {
    return layout.valueCount();
  }

  /** How many distinct values a doc has. */
  public int valueCount(int doc) {
    Packed starts = layout.starts();
    return starts == null
        ? Long.signum(layout.entries().get(doc))
        : (int) (starts.get(doc + 1) - starts.get(doc));
  }

  /**
   * Replaces the builder's content with the ordinals of every doc of the batch, in the batch's
   * order. A doc gives each of its distinct values once, and nothing if it has none.
   */
  public void gather(int[] batch, int count, IntsRefBuilder ordinals) {
    ordinals.clear();
    Packed starts = layout.starts();
    if (starts == null) {
      gatherSingle(batch, count, ordinals);
      return;
    }
    for (int i = 0; i < count; i++) {
      int start = (int) starts.get(batch[i]);
      int end = (int) starts.get(batch[i] + 1);
      Objects.checkIndex((long) end - start, Operations.MAX_KEYWORD_VALUES + 1);
      for (int entry = start; entry < end; entry++) {
        ordinals.append((int) layout.entries().get(entry));
      }
    }
  }

  /** Replaces the builder's content with an ordinal's value, as UTF-8. */
  public void value(int ordinal, BytesRefBuilder into) {
    dictionary.key(termNumber(ordinal), into);
    into.setLength(into.length() - Term.KIND_BYTES);
    System.arraycopy(into.bytes(), Term.KIND_BYTES, into.bytes(), 0, into.length());
  }

  /** Sets {@code codes[i]} to the {@link ValueCode} of {@code ordinals[i]}. */
  public void codes(int[] ordinals, int count, long[] codes, BytesRefBuilder scratch) {
    if (layout.codes().hasWidth()) {
      layout.codes().gather(ordinals, count, codes);
      return;
    }
    for (int i = 0; i < count; i++) {
      value(ordinals[i], scratch);
      codes[i] = ValueCode.of(scratch.get());
    }
  }

  public int termNumber(int ordinal) {
    return layout.firstTerm() + Objects.checkIndex(ordinal, valueCount());
  }

  private void gatherSingle(int[] batch, int count, IntsRefBuilder ordinals) {
    Packed entries = layout.entries();
    entries.fetch(batch, count);
    ordinals.grow(count);
    int[] into = ordinals.ints();
    int found = 0;
    for (int i = 0; i < count; i++) {
      int entry = (int) entries.getRequired(batch[i]);
      into[found] = entry - 1;
      found += -entry >>> (Integer.SIZE - 1);
    }
    ordinals.setLength(found);
  }
}
