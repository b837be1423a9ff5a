package tessera.index.text;

import java.io.*;
import java.util.*;
import java.util.function.Consumer;
import org.apache.lucene.analysis.*;
import org.apache.lucene.analysis.en.EnglishMinimalStemFilter;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** Turns text into words. Thread-safe, and independent of the locale. */
public final class Analysis {
  /** Changes whenever any text would give other words. */
  public static final int VERSION = 1;

  private static final Analyzer ANALYZER =
      new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String field) {
          Tokenizer words = new StandardTokenizer();
          return new TokenStreamComponents(
              words, new EnglishMinimalStemFilter(new ICUFoldingFilter(words)));
        }
      };

  private Analysis() {}

  /**
   * Gives every word under which the text is found, as UTF-8, repeats included. The ref is reused.
   */
  public static void indexWords(String text, Consumer<BytesRef> sink) {
    try (TokenStream words = ANALYZER.tokenStream("", text)) {
      TermToBytesRefAttribute word = words.getAttribute(TermToBytesRefAttribute.class);
      words.reset();
      while (words.incrementToken()) {
        sink.accept(word.getBytesRef());
      }
      words.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The distinct words that a listing must all have to match this query. */
  public static List<BytesRef> queryWords(String query) {
    Set<BytesRef> words = new LinkedHashSet<>();
    indexWords(query, word -> words.add(BytesRef.deepCopyOf(word)));
    return List.copyOf(words);
  }
}
