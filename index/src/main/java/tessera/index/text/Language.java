package tessera.index.text;

import static java.util.stream.Collectors.joining;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The language of a text field. Besides its usual words, such a field has their stems, as Lucene's
 * analyser for the language gives them.
 *
 * <p>Its stop words are only articles, "and", and the prepositions that link the words of a query.
 * Lucene's lists also have words that shoppers mean, such as "no", "without" and French "été".
 */
public enum Language {
  ENGLISH("en", "the an and for with of to on in by from"),
  GERMAN(
      "de", "der die das den dem des ein eine einen und für fur fuer mit von vom aus zum zur im"),
  FRENCH("fr", "le la les un une et pour avec de du des en au aux"),
  SPANISH("es", "el la los las un una y para con de del en al"),
  ITALIAN("it", "il lo la gli le un uno una per con di da del della in"),
  PORTUGUESE("pt", "os as um uma para com de da do das dos em"),
  DUTCH("nl", "de het een en voor met van"),
  SWEDISH("sv", "en ett och för for med av till"),
  DANISH("da", "en et og for med af til"),
  NORWEGIAN("no", "en et og for med av til"),
  FINNISH("fi", "ja"),
  CZECH("cs", "do na se ze"),
  RUSSIAN("ru", "и для с из на в"),
  TURKISH("tr", "ve için icin ile"),
  // These came with analysis 6.
  ARABIC("ar", "من في مع"),
  ARMENIAN("hy", "եւ ու համար"),
  BASQUE("eu", "eta"),
  BENGALI("bn", "এবং ও জন্য"),
  BRAZILIAN("pt-br", "os as um uma para com de da do das dos em"),
  BULGARIAN("bg", "и за с от на в"),
  CATALAN("ca", "el la els les un una per amb de del"),
  CHINESE("zh", ""),
  ESTONIAN("et", "ja"),
  GALICIAN("gl", "os as un unha para con de da do das dos en"),
  GREEK("el", "και για με από απο το τα"),
  HINDI("hi", "और का की के लिए"),
  HUNGARIAN("hu", "az és es egy"),
  INDONESIAN("id", "dan untuk dengan dari di"),
  IRISH("ga", "an na agus le"),
  JAPANESE("ja", ""),
  KOREAN("ko", ""),
  LATVIAN("lv", "un ar"),
  LITHUANIAN("lt", "ir su iš is"),
  NEPALI("ne", "र लागि"),
  PERSIAN("fa", "و برای با از در"),
  POLISH("pl", "i do dla na z ze w"),
  ROMANIAN("ro", "și şi si de cu pentru din"),
  SERBIAN("sr", "i za sa od и за са од"),
  SORANI("ckb", "و بۆ لە"),
  TAMIL("ta", "மற்றும்"),
  TELUGU("te", "మరియు కోసం"),
  THAI("th", ""),
  UKRAINIAN("uk", "і та для з із на в");

  /** What every stem starts with, and no other word. */
  public static final char STEM_SIGN = '~';

  private final String code;
  private final String stemMark;
  private final String stopWords;

  Language(String code, String stopWords) {
    this.code = code;
    stemMark = STEM_SIGN + code + "0";
    this.stopWords = stopWords;
  }

  /** Reads the member {@code language}, or throws a {@link tessera.index.Refusal}. */
  public static Language of(JsonNode code) {
    for (Language language : values()) {
      if (language.code.equals(code.stringValue(""))) {
        return language;
      }
    }
    throw INVALID_REQUEST.because(
        "\"language\" must be one of "
            + Stream.of(values()).map(Language::code).sorted().collect(joining(", ")));
  }

  /** The oldest analysis that has it. */
  public int firstAnalysis() {
    return compareTo(ARABIC) < 0 ? 2 : Analysis.SIXTH_VERSION;
  }

  /** Its BCP 47 tag in small letters, by which a schema names it. */
  public String code() {
    return code;
  }

  /** In small letters, both with their accents and without. */
  Set<String> stopWords() {
    return stopWords.isEmpty() ? Set.of() : Set.of(stopWords.split(" ", -1));
  }

  /**
   * Gives the stems under which version 2 finds a listing's text. Later ones have {@link Stems}.
   */
  void indexStems(String text, Consumer<String> stems) {
    StringBuilder parts = new StringBuilder();
    stem(
        text,
        (word, stem) -> {
          stems.accept(stem);
          if (this == GERMAN) {
            FirstGermanCompounds.addParts(word, part -> parts.append(part).append(' '));
          }
        });
    if (!parts.isEmpty()) {
      stem(parts.toString(), (_, stem) -> stems.accept(stem));
    }
  }

  public static boolean isStem(String word) {
    return !word.isEmpty() && word.charAt(0) == STEM_SIGN;
  }

  /**
   * A word with a digit has no stem. Behind this language's mark it stands for itself in a field of
   * the language, which only lists by field can tell. This gives the word of such a one.
   */
  public @Nullable String codeIn(String marked) {
    return marked.startsWith(stemMark) && Ascii.hasDigit(marked.substring(stemMark.length()))
        ? marked.substring(stemMark.length())
        : null;
  }

  /** What each of its stems starts with, as a word of the index. */
  public String stemMark() {
    return stemMark;
  }

  /**
   * Gives each word as it was written, and its stem as a word of the index. A stem is marked with
   * its language, since it need not mean what the same letters do in another field. No query's word
   * or start has the mark, and the digit in it keeps the stem from being taken for a typo.
   */
  void stem(String text, BiConsumer<String, String> stems) {
    try (TokenStream tokens = Stemmers.of(this).tokenStream("", text)) {
      CharTermAttribute term = tokens.getAttribute(CharTermAttribute.class);
      OffsetAttribute offsets = tokens.getAttribute(OffsetAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        String stem = stemMark() + Folding.fold(term.toString());
        if (stem.length() <= WordSplitter.MAX_WORD_CHARS && !Ascii.hasDigit(term)) {
          stems.accept(text.substring(offsets.startOffset(), offsets.endOffset()), stem);
        }
      }
      tokens.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
