package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.util.VersionInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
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

  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private final BytesRef text;

  /** The text with its ASCII letters lowered, and zeros after it, which let a sink copy words. */
  private final byte[] lowered;

  private final BiConsumer<String, Consumer<String>> rules;
  private final Consumer<BytesRef> sink;
  private final BytesRef plainWord;
  private final BytesRefBuilder otherWord = new BytesRefBuilder();

  private Analysis(
      BytesRef text, BiConsumer<String, Consumer<String>> rules, Consumer<BytesRef> sink) {
    this.text = text;
    this.rules = rules;
    this.sink = sink;
    lowered = new byte[text.length + 2 * Long.BYTES];
    System.arraycopy(text.bytes, text.offset, lowered, 0, text.length);
    for (int at = 0; at < text.length; at++) {
      lowered[at] = Ascii.lower(lowered[at]);
    }
    plainWord = new BytesRef(lowered);
  }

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
    new Analysis(text, Analysis::indexRules, sink).run();
  }

  /** The distinct words that a listing must all have to match this query. */
  public static List<BytesRef> queryWords(String query) {
    Set<BytesRef> words = new LinkedHashSet<>();
    new Analysis(utf8(query), Analysis::queryRules, word -> words.add(BytesRef.deepCopyOf(word)))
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

  /**
   * Most words are plain: ASCII letters between spaces, perhaps with a mark that ends a clause. No
   * rule reaches across the space between two of those, so the text is cut there, and only
   * stretches that hold more go through the rules.
   */
  private void run() {
    int stretchStart = 0;
    int stretchEnd = 0;
    int wordEnd = 0;
    boolean stretchIsPlain = true;
    boolean lastWasPlain = true;
    for (int start = 0, end; start < text.length; start = end + 1) {
      int lettersEnd = skipLetters(start);
      end = skipToSpace(lettersEnd);
      if (end == start) {
        continue;
      }
      boolean plain =
          (end == lettersEnd || isClauseEnd(start, lettersEnd, end))
              && end - start <= Splitter.MAX_WORD_CHARS;
      if (plain && lastWasPlain) {
        emitStretch(stretchStart, stretchIsPlain ? wordEnd : stretchEnd, stretchIsPlain);
        stretchStart = start;
        stretchIsPlain = true;
      }
      stretchEnd = end;
      wordEnd = lettersEnd;
      stretchIsPlain &= plain;
      lastWasPlain = plain;
    }
    emitStretch(stretchStart, stretchIsPlain ? wordEnd : stretchEnd, stretchIsPlain);
  }

  private boolean isClauseEnd(int start, int lettersEnd, int end) {
    return start < lettersEnd
        && lettersEnd + 1 == end
        && ",.;:!?".indexOf(text.bytes[text.offset + lettersEnd]) >= 0;
  }

  /** Eight bytes at a time, which spares most words a mispredicted branch. */
  private int skipLetters(int from) {
    for (int at = from; ; at += Long.BYTES) {
      long bytes = (long) BitUtil.VH_LE_LONG.get(lowered, at);
      long low = bytes & (0x7F * EACH_BYTE);
      long fromA = low + (0x80 - 'a') * EACH_BYTE;
      long pastZ = low + (0x7F - 'z') * EACH_BYTE;
      long others = (bytes | ~fromA | pastZ) & (EACH_BYTE << 7);
      if (others != 0) {
        return at + Long.numberOfTrailingZeros(others) / Byte.SIZE;
      }
    }
  }

  private int skipToSpace(int from) {
    int at = from;
    while (at < text.length && text.bytes[text.offset + at] != ' ') {
      at++;
    }
    return at;
  }

  private void emitStretch(int start, int end, boolean plain) {
    if (!plain) {
      rules.accept(new String(text.bytes, text.offset + start, end - start, UTF_8), this::emit);
    } else if (start < end) {
      plainWord.offset = start;
      plainWord.length = Plurals.foldedLength(lowered, start, end);
      if (plainWord.length < 0) {
        emit(Plurals.fold(new String(lowered, start, end - start, UTF_8)));
      } else {
        sink.accept(plainWord);
      }
    }
  }

  private void emit(String folded) {
    otherWord.copyChars(folded);
    sink.accept(otherWord.get());
  }
}
