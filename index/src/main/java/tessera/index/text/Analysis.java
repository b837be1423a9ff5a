package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.util.VersionInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/** Turns text into words. Thread-safe, and independent of the locale. */
public final class Analysis {
  /** Changes whenever any text would give other words, as it may after an upgrade of a library. */
  public static final int VERSION = 1;

  /** The characters that this version knows. A later Unicode makes letters of what were breaks. */
  private static final VersionInfo UNICODE = VersionInfo.getInstance(16);

  /** No word is longer than this as UTF-8, and none is empty. */
  public static final int MAX_WORD_BYTES =
      Splitter.MAX_WORD_CHARS * UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR;

  private Analysis() {}

  /**
   * Throws if ICU's jar has been replaced by one that would split queries unlike the stored text.
   */
  public static void requireItsUnicode() {
    VersionInfo found = UCharacter.getUnicodeVersion();
    if (found.compareTo(UNICODE) != 0) {
      throw new IllegalStateException(
          "text is indexed by Unicode %s, but ICU %s has Unicode %s; use this release's own icu4j jar"
              .formatted(UNICODE, VersionInfo.ICU_VERSION, found));
    }
  }

  /**
   * Gives every word under which the text is found, as UTF-8, repeats included. The ref is reused.
   */
  public static void indexWords(String text, Consumer<BytesRef> sink) {
    indexWords(utf8(text), sink);
  }

  /** As {@link #indexWords(String, Consumer)}, given UTF-8. */
  public static void indexWords(BytesRef text, Consumer<BytesRef> sink) {
    new Stretches(text, Analysis::indexRules, sink).run();
  }

  /** The distinct words that a listing must all have to match this query. */
  public static List<BytesRef> queryWords(String query) {
    Set<BytesRef> words = new LinkedHashSet<>();
    new Stretches(utf8(query), Analysis::queryRules, word -> words.add(BytesRef.deepCopyOf(word)))
        .run();
    return List.copyOf(words);
  }

  /** Half a surrogate pair has no UTF-8 form, and is a space to the rules. */
  private static BytesRef utf8(String text) {
    return new BytesRef(
        UnicodeUtil.validUTF16String(text) ? text : text.replaceAll("\\p{Cs}", " "));
  }

  static void queryRules(String text, Consumer<String> words) {
    for (Piece piece : Splitter.split(Folding.fold(text))) {
      piece.queryWords(words);
    }
  }

  static void indexRules(String text, Consumer<String> words) {
    Spellings.of(Splitter.split(Folding.fold(text)), words);
    Folding.withUmlautsSpeltOut(text)
        .ifPresent(speltOut -> Spellings.of(Splitter.split(Folding.fold(speltOut)), words));
  }
}
