package tessera.index.text;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/** Turns text into words. Thread-safe, and independent of the locale. */
public final class Analysis {
  /** Changes whenever any text would give other words. */
  public static final int VERSION = 1;

  /** No word is longer than this as UTF-8, and none is empty. */
  public static final int MAX_WORD_BYTES =
      Splitter.MAX_WORD_CHARS * UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR;

  private final String text;
  private final BiConsumer<String, Consumer<String>> rules;
  private final Consumer<BytesRef> sink;
  private final BytesRef word = new BytesRef(MAX_WORD_BYTES);

  private Analysis(
      String text, BiConsumer<String, Consumer<String>> rules, Consumer<BytesRef> sink) {
    this.text = text;
    this.rules = rules;
    this.sink = sink;
  }

  /**
   * Gives every word under which the text is found, as UTF-8, repeats included. The ref is reused.
   */
  public static void indexWords(String text, Consumer<BytesRef> sink) {
    new Analysis(text, Analysis::indexRules, sink).run();
  }

  /** The distinct words that a listing must all have to match this query. */
  public static List<BytesRef> queryWords(String query) {
    Set<BytesRef> words = new LinkedHashSet<>();
    new Analysis(query, Analysis::queryRules, word -> words.add(BytesRef.deepCopyOf(word))).run();
    return List.copyOf(words);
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

  /**
   * Most words are plain: ASCII letters between spaces. No rule reaches across the space between
   * two of those, so the text is cut there, and only stretches that hold more go through the rules.
   */
  private void run() {
    int stretchStart = 0;
    int stretchEnd = 0;
    boolean stretchIsPlain = true;
    boolean lastWasPlain = true;
    for (int start = 0, end; start < text.length(); start = end + 1) {
      int lettersEnd = skipLetters(start);
      end = skipToSpace(lettersEnd);
      if (end == start) {
        continue;
      }
      boolean plain = end == lettersEnd && end - start <= Splitter.MAX_WORD_CHARS;
      if (plain && lastWasPlain) {
        emitStretch(stretchStart, stretchEnd, stretchIsPlain);
        stretchStart = start;
        stretchIsPlain = true;
      }
      stretchEnd = end;
      stretchIsPlain &= plain;
      lastWasPlain = plain;
    }
    emitStretch(stretchStart, stretchEnd, stretchIsPlain);
  }

  private int skipLetters(int from) {
    int at = from;
    while (at < text.length() && Ascii.isLetter(Ascii.lower(text.charAt(at)))) {
      at++;
    }
    return at;
  }

  private int skipToSpace(int from) {
    int at = from;
    while (at < text.length() && text.charAt(at) != ' ') {
      at++;
    }
    return at;
  }

  private void emitStretch(int start, int end, boolean plain) {
    if (!plain) {
      rules.accept(text.substring(start, end), this::emit);
    } else if (start < end) {
      byte[] letters = word.bytes;
      int length = end - start;
      for (int i = 0; i < length; i++) {
        letters[i] = (byte) Ascii.lower(text.charAt(start + i));
      }
      word.length = length;
      if (length > 2 && Plurals.mayFold((char) letters[length - 2], (char) letters[length - 1])) {
        emit(Plurals.fold(word.utf8ToString()));
      } else {
        sink.accept(word);
      }
    }
  }

  private void emit(String folded) {
    word.length = UnicodeUtil.UTF16toUTF8(folded, 0, folded.length(), word.bytes);
    sink.accept(word);
  }
}
