package tessera.index.text;

import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;

/** Turns text into words. Thread-safe, and independent of the locale. */
public final class Analysis {
  /** Changes whenever any text would give other words. */
  public static final int VERSION = 1;

  private Analysis() {}

  /**
   * Gives every word under which the text is found, as UTF-8, repeats included. The ref is reused.
   */
  public static void indexWords(String text, Consumer<BytesRef> sink) {
    throw new UnsupportedOperationException();
  }

  /** The distinct words that a listing must all have to match this query. */
  public static List<BytesRef> queryWords(String query) {
    throw new UnsupportedOperationException();
  }
}
