package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.util.VersionInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.ByteSearch;
import tessera.index.Json;

/**
 * How one schema turns text into words. Thread-safe, and independent of the locale.
 *
 * @param version changes whenever any text would give other words, as it may after an upgrade of a
 *     library. Older versions are kept as they are, for the listings that were indexed by them.
 * @param languages those of the schema's fields, each once
 */
public record Analysis(int version, List<Language> languages) {
  public static final int OLDEST_VERSION = 1;
  public static final int VERSION = 3;

  public static final Analysis OLDEST = new Analysis(OLDEST_VERSION, List.of());

  /** The characters that all versions know. A later Unicode makes letters of what were breaks. */
  private static final VersionInfo UNICODE = VersionInfo.getInstance(16);

  /**
   * In version 2 each respelling takes a stretch through the rules again, so a vast one gets none.
   */
  private static final int MAX_RESPELT_CHARS = 10_000;

  private static final AtomicBoolean HAS_FAILED = new AtomicBoolean();

  /** No word is longer than this as UTF-8, and none is empty. */
  public static final int MAX_WORD_BYTES =
      Splitter.MAX_WORD_CHARS * UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR;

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

  /** Whether it has the rules that came with version 2. */
  public boolean isExtended() {
    return version > OLDEST_VERSION;
  }

  /** Whether it has those of version 3. */
  public boolean isRevised() {
    return version > 2;
  }

  /** As {@link #shown(String)}, in UTF-8. */
  BytesRef shown(BytesRef text) {
    return isRevised() ? Html.strip(text) : isExtended() ? Markup.strip(text) : text;
  }

  /** What is left of a text once any HTML is read. */
  public String shown(String text) {
    return text.indexOf('<') < 0 && text.indexOf('&') < 0
        ? text
        : shown(new BytesRef(wellFormed(text))).utf8ToString();
  }

  /**
   * Gives every word under which a field's text is found, as UTF-8, repeats included. The ref is
   * reused.
   */
  public void indexWords(String text, @Nullable Language language, Consumer<BytesRef> sink) {
    indexWords(new BytesRef(wellFormed(text)), language, sink);
  }

  /** As {@link #indexWords(String, Language, Consumer)}, given UTF-8. */
  public void indexWords(BytesRef text, @Nullable Language language, Consumer<BytesRef> sink) {
    BytesRef shown = shown(text);
    Allowance allowance = new Allowance(shown.length);
    new Stretches(shown, this, allowance, sink).run();
    if (language != null && isRevised()) {
      Stems.index(
          shown.utf8ToString(), language, allowance, stem -> sink.accept(new BytesRef(stem)));
    } else if (language != null) {
      language.indexStems(shown.utf8ToString(), stem -> sink.accept(new BytesRef(stem)));
    }
  }

  /**
   * As {@link #indexWords}, but it never throws, since a stored listing must be indexed whatever it
   * holds. If the rules or a library fail on a text, each part of it between spaces is taken by
   * itself, and only the parts on which they fail again lack words.
   */
  public void indexWordsDespiteFaults(
      BytesRef text, @Nullable Language language, Consumer<BytesRef> sink) {
    if (!tryToIndex(text, language, sink)) {
      for (int from = text.offset, end = from + text.length, to; from < end; from = to + 1) {
        to = ByteSearch.indexOf(text.bytes, from, end, ' ');
        var _ = tryToIndex(new BytesRef(text.bytes, from, to - from), language, sink);
      }
    }
  }

  private boolean tryToIndex(BytesRef text, @Nullable Language language, Consumer<BytesRef> sink) {
    try {
      indexWords(text, language, sink);
      return true;
    } catch (RuntimeException | StackOverflowError fault) {
      if (!HAS_FAILED.getAndSet(true)) {
        System.getLogger(Analysis.class.getName())
            .log(
                System.Logger.Level.ERROR,
                "A text could not be analysed whole, and may lack words. No later one is reported: "
                    + Json.excerpt(text.utf8ToString()),
                fault);
      }
      return false;
    }
  }

  /**
   * Reads a query.
   *
   * @param prefix whether its last word may be unfinished
   */
  public ParsedQuery parse(String query, boolean prefix) {
    return new QueryParser(this, wellFormed(query), prefix).parse();
  }

  /** Gives a text with no HTML all its words, with no short cut. */
  void indexRules(String text, Consumer<String> words) {
    indexRules(
        text, new Allowance(UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length())), words);
  }

  /** Gives a stretch of a listing's text all its words. */
  void indexRules(String text, Allowance allowance, Consumer<String> words) {
    addSpellings(text, allowance, words);
    Folding.withUmlautsSpeltOut(text)
        .ifPresent(speltOut -> addSpellings(speltOut, allowance, words));
    if (isRevised()) {
      ModelNames.addParts(Folding.keepingCase(text), allowance.always(words));
    } else if (isExtended()) {
      ModelNames.addParts(text, words);
    }
  }

  String fold(String text) {
    if (isRevised()) {
      return Scripts.fold(Numbers.withZeroBeforeAnyPoint(Folding.keepingToneMarks(text)));
    }
    String folded = Folding.fold(text);
    return isExtended() ? Scripts.fold(Numbers.withZeroBeforePoint(folded)) : folded;
  }

  /** Cuts folded text into the pieces that a query asks for. */
  List<Piece> queryPieces(String folded) {
    if (isRevised()) {
      return Symbols.THIRD.inQuery(Splitter.splitByIcu(folded));
    }
    List<Piece> pieces = Splitter.split(folded);
    return isExtended() ? Symbols.SECOND.inQuery(pieces) : pieces;
  }

  private void addSpellings(String text, Allowance allowance, Consumer<String> words) {
    String folded = fold(text);
    if (isRevised()) {
      Consumer<String> always = allowance.always(words);
      Consumer<String> extra = allowance.extra(words);
      List<Piece> pieces = Symbols.THIRD.inListing(Splitter.splitByIcu(folded), always);
      Spellings.revised(pieces, always);
      pieces.forEach(piece -> Plurals.hiddenStart(piece.typed()).ifPresent(always));
      Quantities.read(
          folded,
          pieces,
          allowance::lasts,
          quantity -> {
            if (allowance.lasts()) {
              Spellings.of(quantity, pieces, extra);
            }
            if (!allowance.lasts() && !quantity.isWritten()) {
              always.accept(Plurals.fold(quantity.text()));
            }
          });
    } else if (isExtended()) {
      List<String> others =
          folded.length() > MAX_RESPELT_CHARS ? List.of() : Numbers.respellings(folded);
      Consumer<String> sink = others.isEmpty() ? words : withoutRepeats(words);
      Spellings.of(Symbols.SECOND.inListing(Splitter.split(folded), sink), sink);
      for (String respelt : others) {
        Spellings.of(Symbols.SECOND.inListing(Splitter.split(respelt), sink), sink);
      }
    } else {
      Spellings.of(Splitter.split(folded), words);
    }
  }

  private static Consumer<String> withoutRepeats(Consumer<String> words) {
    Set<String> seen = new HashSet<>();
    return word -> {
      if (seen.add(word)) {
        words.accept(word);
      }
    };
  }

  /** Half a surrogate pair has no UTF-8 form, and is a space to the rules. */
  private static String wellFormed(String text) {
    return UnicodeUtil.validUTF16String(text) ? text : text.replaceAll("\\p{Cs}", " ");
  }
}
