package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.util.VersionInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tessera.index.text.RaisedMarks.Reading;

/**
 * How one schema turns text into words. Thread-safe, and independent of the locale.
 *
 * @param version changes whenever any text would give other words, as it may after an upgrade of a
 *     library. Older versions are kept as they are, for the listings that were indexed by them.
 * @param languages those of the schema's fields, each once
 * @param hasTextOfNoLanguage whether some text field names none
 */
public record Analysis(int version, List<Language> languages, boolean hasTextOfNoLanguage) {
  public static final int OLDEST_VERSION = 1;
  public static final int SIXTH_VERSION = 6;
  public static final int SEVENTH_VERSION = 7;
  public static final int VERSION = SEVENTH_VERSION;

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
      WordSplitter.MAX_WORD_CHARS * UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR;

  public Analysis(int version, List<Language> languages) {
    this(version, languages, false);
  }

  /** Whether there is a text field to which some other field's language must not apply. */
  public boolean mixesLanguages() {
    return languages.size() > (hasTextOfNoLanguage ? 0 : 1);
  }

  /** Whether each text field has a language that passes a test. */
  public boolean isAllOf(Predicate<Language> test) {
    return !hasTextOfNoLanguage && !languages.isEmpty() && languages.stream().allMatch(test);
  }

  public Analysis withLanguages(List<Language> others) {
    return new Analysis(version, others);
  }

  /** With just one of its languages, or as it is if given none of them. */
  public Analysis narrowedTo(@Nullable Language language) {
    return language != null && languages.contains(language)
        ? withLanguages(List.of(language))
        : this;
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

  /** Whether it has the rules that came with version 2. */
  public boolean isExtended() {
    return version > OLDEST_VERSION;
  }

  /** Whether it has those of version 3. */
  public boolean isRevised() {
    return version > 2;
  }

  /** Whether it has the {@link RaisedMarks} of version 4. */
  boolean readsRaisedMarks() {
    return version > 3;
  }

  /** Whether a field of a language has the parts of its compounds. Version 5 changes only that. */
  boolean cutsCompoundsOf(@Nullable Language language) {
    return CompoundCuts.of(language, this) != null;
  }

  /**
   * Whether it has the {@link GroupedCodes}, {@link JoinedWords}, {@link MeasureSigns} and {@link
   * TurkishNouns} of version 6, and cuts more compounds than German ones.
   */
  boolean hasSixthRules() {
    return version >= SIXTH_VERSION;
  }

  /** Whether it has the {@link NounRoots} of version 7, and its codes of one piece with a point. */
  boolean hasSeventhRules() {
    return version >= SEVENTH_VERSION;
  }

  /** Whether it has the {@link WholeMeasures} of version 6. */
  boolean hasWholeMeasures() {
    return version > 5;
  }

  /** Whether it has the {@link EscapedHtml} of version 6. */
  boolean readsEscapedHtml() {
    return version > 5;
  }

  /**
   * A text in which this version finds the HTML that the newest finds in the given one. A write
   * goes by that, whatever the index has.
   */
  public String withNewestHtml(String text) {
    if (readsEscapedHtml() || (text.indexOf('<') < 0 && text.indexOf('&') < 0)) {
      return text;
    }
    String html = EscapedHtml.read(wellFormed(text));
    return isRevised() ? html : Html.strip(new BytesRef(html), false).utf8ToString();
  }

  /** What is left of UTF-8 once any HTML is read. */
  BytesRef shown(BytesRef text) {
    return isRevised()
        ? Html.strip(readsEscapedHtml() ? EscapedHtml.read(text) : text, readsRaisedMarks())
        : isExtended() ? Markup.strip(text) : text;
  }

  /** What is left of a text once any HTML and raised marks are read. */
  public String shown(String text) {
    return lowered(
        NumberSign.lowered(
            text.indexOf('<') < 0 && text.indexOf('&') < 0
                ? text
                : shown(new BytesRef(wellFormed(text))).utf8ToString()));
  }

  String lowered(String text) {
    return readsRaisedMarks() ? RaisedMarks.likely(text) : text;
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
    // A superscript is longer once it is read, which must not raise the allowance.
    WordLimit wordLimit =
        new WordLimit(
            readsRaisedMarks() ? Math.min(shown.length, text.length) : shown.length, false);
    new AnalysisFastPath(shown, null, this, wordLimit, sink).run();
    if (language != null) {
      for (TextPassage read : readingsToStem(TextPassage.of(shown.utf8ToString()))) {
        indexStems(read.text, language, wordLimit, stem -> sink.accept(new BytesRef(stem)));
      }
    }
  }

  private List<TextPassage> readingsToStem(TextPassage text) {
    List<TextPassage> all = withAndWithoutMarks(text);
    return hasSixthRules() && JoinedWords.hasHalfSpace(text.text)
        ? Stream.concat(all.stream(), Stream.of(JoinedWords.apart(all.getFirst()))).toList()
        : all;
  }

  private List<TextPassage> withAndWithoutMarks(TextPassage text) {
    if (!readsRaisedMarks() || !RaisedMarks.areIn(text.text)) {
      return List.of(text);
    }
    TextPassage likely = RaisedMarks.read(text, Reading.LIKELY);
    TextPassage bare = RaisedMarks.read(text, Reading.WITHOUT_MARKS);
    return bare.text.equals(likely.text) ? List.of(likely) : List.of(likely, bare);
  }

  private void indexStems(
      String text, Language language, WordLimit wordLimit, Consumer<String> stems) {
    if (isRevised()) {
      Stems.index(text, language, this, wordLimit, stems);
    } else {
      language.indexStems(text, stems);
    }
  }

  /**
   * As {@link #indexWords}, for text with no HTML. It points at each place that gives a word.
   *
   * @param leastBytes a shorter text gets the {@link WordLimit} of one so long
   */
  void traceWords(
      TextPassage shown, @Nullable Language language, int leastBytes, Consumer<String> words) {
    BytesRef utf8 = new BytesRef(shown.text);
    WordLimit wordLimit = new WordLimit(Math.max(leastBytes, utf8.length), true);
    new AnalysisFastPath(utf8, shown, this, wordLimit, word -> words.accept(word.utf8ToString()))
        .run();
    if (language == null) {
      return;
    }
    Map<String, List<String>> stemsByWord = new HashMap<>();
    for (TextPassage read : readingsToStem(shown)) {
      // Each word is stemmed as it was written, since compounds are cut with their umlauts.
      TextPassage written =
          TextPassage.traced(
              read.text,
              (from, to) -> {
                read.point(from, to);
                stemsByWord
                    .computeIfAbsent(
                        read.text.substring(from, to),
                        word -> {
                          List<String> stems = new ArrayList<>();
                          indexStems(word, language, wordLimit, stems::add);
                          return stems;
                        })
                    .forEach(words);
              });
      TextPassage folded = isRevised() ? written.folded(Folding::fold) : written;
      (isRevised() ? WordSplitter.splitByIcu(folded.text) : WordSplitter.tokensOf(folded.text))
          .forEach(folded::point);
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
      reportFault(text, fault);
      return false;
    }
  }

  static void reportFault(BytesRef text, Throwable fault) {
    if (!HAS_FAILED.getAndSet(true)) {
      System.getLogger(Analysis.class.getName())
          .log(
              System.Logger.Level.ERROR,
              "A text could not be analysed whole, and may lack words. No later one is reported: "
                  + Json.excerpt(text.utf8ToString()),
              fault);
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

  /** Reads a finished query, and leaves no stop word out. */
  public ParsedQuery parseEveryWord(String query) {
    String text = wellFormed(query);
    return new QueryParser(this, text, false).parse(QueryText.withStopWords(this, text));
  }

  /** Gives a text with no HTML all its words, with no short cut. */
  void indexRules(String text, Consumer<String> words) {
    indexRules(
        TextPassage.of(text),
        new WordLimit(UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length()), false),
        words);
  }

  /** Gives a stretch of a listing's text all its words. */
  void indexRules(TextPassage stretch, WordLimit wordLimit, Consumer<String> words) {
    Consumer<String> always = isRevised() ? wordLimit.always(words) : words;
    if (!readsRaisedMarks() || !RaisedMarks.areIn(stretch.text)) {
      addReading(stretch, /* mayBeCodes= */ true, wordLimit, always, words);
      return;
    }
    Set<String> texts = new HashSet<>();
    // A footnote's number is no group of the code beside it.
    String bare = hasSixthRules() ? RaisedMarks.read(stretch, Reading.WITHOUT_MARKS).text : "";
    for (Reading reading : Reading.values()) {
      if (reading == Reading.LIKELY || wordLimit.lasts()) {
        TextPassage read = RaisedMarks.read(stretch, reading);
        if (texts.add(read.text)) {
          addReading(
              read,
              read.text.equals(bare),
              wordLimit,
              reading == Reading.LIKELY ? always : wordLimit.extra(words),
              words);
        }
      }
    }
  }

  /**
   * @param written takes the words as they are written, on their way to the sink
   */
  private void addReading(
      TextPassage text,
      boolean mayBeCodes,
      WordLimit wordLimit,
      Consumer<String> written,
      Consumer<String> sink) {
    addSpellings(text, mayBeCodes, wordLimit, written, sink);
    TextPassage speltOut = text.folded(part -> Folding.withUmlautsSpeltOut(part).orElse(part));
    if (!speltOut.text.equals(text.text)) {
      addSpellings(speltOut, mayBeCodes, wordLimit, written, sink);
    }
    if (hasSixthRules() && !Folding.isAscii(text.text)) {
      TextPassage typable = MeasureSigns.read(JoinedWords.apart(text));
      if (!typable.text.equals(text.text)) {
        addSpellings(typable, mayBeCodes, wordLimit, written, sink);
      }
    }
    if (isExtended()) {
      ModelNames.addParts(isRevised() ? text.folded(Folding::keepingCase) : text, written);
    }
  }

  String fold(String text) {
    if (isRevised()) {
      return foldByNewestRules(lowered(text));
    }
    String folded = Folding.fold(text);
    return isExtended() ? Scripts.fold(Numbers.withZeroBeforePoint(folded)) : folded;
  }

  /** A listing has its {@link MeasureSigns} both ways, and a query only as they are typed. */
  String foldQuery(String text) {
    return fold(
        hasSixthRules() && !Folding.isAscii(text)
            ? MeasureSigns.read(TextPassage.of(text)).text
            : text);
  }

  static String foldByNewestRules(String text) {
    return Scripts.fold(Numbers.withZeroBeforeAnyPoint(Folding.keepingToneMarks(text)));
  }

  static List<TextPiece> piecesByNewestRules(String folded) {
    return Symbols.THIRD.inQuery(WordSplitter.splitByIcu(folded));
  }

  /** Cuts folded text into the pieces that a query asks for. */
  List<TextPiece> queryPieces(String folded) {
    if (isRevised()) {
      return piecesByNewestRules(folded);
    }
    List<TextPiece> pieces = WordSplitter.split(folded);
    return isExtended() ? Symbols.SECOND.inQuery(pieces) : pieces;
  }

  private void addSpellings(
      TextPassage text,
      boolean mayBeCodes,
      WordLimit wordLimit,
      Consumer<String> written,
      Consumer<String> sink) {
    TextPassage folded = text.folded(this::fold);
    if (isRevised()) {
      Consumer<String> extra = wordLimit.extra(sink);
      List<TextPiece> pieces =
          Symbols.THIRD.inListing(folded, WordSplitter.splitByIcu(folded.text), written);
      Spellings.revised(folded, pieces, written);
      if (hasWholeMeasures()) {
        WholeMeasures.index(folded, pieces, written);
      }
      for (TextPiece piece : pieces) {
        folded.point(piece);
        Plurals.hiddenStart(piece.typed()).ifPresent(written);
        if (hasSixthRules() && JoinedWords.isArabic(piece.text())) {
          JoinedWords.withoutArticle(piece.text()).forEach(written);
        }
      }
      Quantities.read(
          folded.text,
          pieces,
          wordLimit::lasts,
          quantity -> {
            if (wordLimit.lasts()) {
              Spellings.of(quantity, folded, pieces, extra);
            }
            if (!wordLimit.lasts() && !quantity.isWritten()) {
              folded.point(
                  pieces.get(quantity.from()).start(), pieces.get(quantity.to() - 1).end());
              written.accept(Plurals.fold(quantity.text()));
            }
          });
      if (hasSixthRules()) {
        if (mayBeCodes) {
          GroupedCodes.index(folded, pieces, hasSeventhRules(), wordLimit, extra);
        }
      }
    } else if (isExtended()) {
      List<TextPassage> others =
          folded.text.length() > MAX_RESPELT_CHARS ? List.of() : Numbers.respellings(folded);
      Consumer<String> words =
          others.isEmpty() || folded.isTraced() ? written : withoutRepeats(written);
      Spellings.of(
          folded, Symbols.SECOND.inListing(folded, WordSplitter.split(folded.text), words), words);
      for (TextPassage other : others) {
        Spellings.of(
            other, Symbols.SECOND.inListing(other, WordSplitter.split(other.text), words), words);
      }
    } else {
      Spellings.of(folded, WordSplitter.split(folded.text), written);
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
  public static String wellFormed(String text) {
    return UnicodeUtil.validUTF16String(text) ? text : text.replaceAll("\\p{Cs}", " ");
  }
}
