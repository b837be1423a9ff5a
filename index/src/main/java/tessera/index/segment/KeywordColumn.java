package tessera.index.segment;

import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;

/** One keyword field's values, as ordinals: from 0, in order of the values' unsigned bytes. */
public final class KeywordColumn {
  private KeywordColumn() {}

  /** How many distinct values the segment holds. */
  public int valueCount() {
    throw new UnsupportedOperationException();
  }

  /**
   * Replaces the builder's content with the ordinals of every position of the batch, in the batch's
   * order. A position gives each of its distinct values once, and nothing if it has none.
   */
  public void gather(int[] batch, int count, IntsRefBuilder ordinals) {
    throw new UnsupportedOperationException();
  }

  /** Replaces the builder's content with an ordinal's value, as UTF-8. */
  public void value(int ordinal, BytesRefBuilder into) {
    throw new UnsupportedOperationException();
  }
}
