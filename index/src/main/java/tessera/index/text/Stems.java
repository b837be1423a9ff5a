package tessera.index.text;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The stems of folded words, so that nothing which folding removes can change them. Some stemmers
 * know an ending only with its accents, so a word is also stemmed with those put back.
 */
final class Stems {
  private static final UnaryOperator<String> SOFT_G = change("(?<=[aeiou])g(?=[aeiou])", "ğ");
  private static final UnaryOperator<String> PAST = change("(?<=m[iu])s", "ş");

  private static final List<UnaryOperator<String>> NORDIC =
      List.of(
          change("a$", "å"),
          change("ae", "æ"),
          change("ar(?=.{0,4}$)", "är"),
          change("ost$", "øst"),
          change("ost$", "öst"));

  private static final Map<Language, List<UnaryOperator<String>>> ACCENTS =
      Map.ofEntries(
          Map.entry(Language.PORTUGUESE, endings("ões ães éis óis")),
          Map.entry(Language.FRENCH, endings("ère ères ète ètes")),
          Map.entry(Language.ITALIAN, endings("ità erà erò irà irò")),
          Map.entry(
              Language.CZECH,
              Stream.concat(
                      endings("atům ého ému ími ách ých ové ými ím ům ám ým ův át").stream(),
                      Stream.of(
                          change("st(?=[ei])", "št"),
                          change("ct(?=[ei])", "čt"),
                          change("u(?=.$)", "ů")))
                  .toList()),
          Map.entry(
              Language.RUSSIAN,
              List.of(change("(?<=[аеиоуыэюя])и$", "й"), change("(?<=[аеиоуыэюя])и", "й"))),
          Map.entry(Language.SWEDISH, NORDIC),
          Map.entry(Language.DANISH, NORDIC),
          Map.entry(Language.NORWEGIAN, NORDIC),
          Map.entry(
              Language.TURKISH,
              List.of(
                  word -> consonants(word),
                  word -> consonants(word).replace('i', 'ı'),
                  word -> consonants(word).replace('o', 'ö').replace('u', 'ü'))),
          Map.entry(
              Language.HUNGARIAN,
              endings("ók ők ák ék úk ük ök ós ős ái éi ói ői ból ből hoz höz")),
          Map.entry(Language.GALICIAN, endings("óns ón ións ión áns éis")),
          Map.entry(Language.CATALAN, endings("ó ió à")),
          Map.entry(Language.BULGARIAN, List.of(change("(?<=[аеоуъюя])и$", "й"))),
          Map.entry(
              Language.TAMIL,
              List.of(
                  change("([கஙடற])கள$", "$1்கள்"),
                  change("கள$", "கள்"),
                  change("(?<=[மனரலள])$", "்"))));

  /** An s after these is no plural: "Preis", "Klaus". */
  private static final Pattern ONE_SYLLABLE = Pattern.compile("[^aeiouy]*[ae][iu]");

  /** "Traies" would fold to "tray", but its stem is the start of "Training". */
  private static final Pattern NO_WORD = Pattern.compile("[aeiou]ies?$");

  /** Those whose last consonant is not the singular's: "jassen", "laarzen". */
  private static final Pattern DUTCH_PLURAL = Pattern.compile("(.{2,}?)(([bfglmnprs])\\3|[vz])en");

  private static final Pattern ESTONIAN_PLURAL = Pattern.compile("(?<=...)[aeiu]d$");

  private static final WordMemo<List<String>> OF_PIECES = new WordMemo<>(1 << 14);

  private Stems() {}

  /** Those under which a listing's text is found. */
  static void index(
      String text,
      Language language,
      Analysis analysis,
      WordLimit wordLimit,
      Consumer<String> stems) {
    ofWholeWords(text, language, analysis, stems);
    CompoundCuts cuts = CompoundCuts.of(language, analysis);
    if (cuts != null) {
      addParts(text, language, analysis, cuts, wordLimit, wordLimit.extra(stems));
    }
  }

  static void ofWholeWords(
      String text, Language language, Analysis analysis, Consumer<String> stems) {
    Set<String> spellings = new LinkedHashSet<>();
    for (TextPiece piece : WordSplitter.splitByIcu(Folding.fold(text))) {
      if (hasStems(piece, language)) {
        addSpellings(piece.text(), language, spellings);
        addRoots(piece.text(), language, analysis, stems);
      }
    }
    language.stem(String.join(" ", spellings), (_, stem) -> stems.accept(stem));
  }

  /** The outer parts of all words come first, since they matter most if the allowance ends. */
  private static void addParts(
      String text,
      Language language,
      Analysis analysis,
      CompoundCuts cuts,
      WordLimit wordLimit,
      Consumer<String> stems) {
    // Compounds are cut with their umlauts, since "Tastatur" has no "Tür".
    List<String> words =
        WordSplitter.splitByIcu(Folding.keepingAccents(text)).stream()
            .filter(piece -> hasStems(piece, language))
            .map(TextPiece::typed)
            .distinct()
            .toList();
    List<CompoundWord> compounds = new ArrayList<>();
    Consumer<List<String>> add =
        parts -> {
          if (!parts.isEmpty()) {
            String spaced = String.join(" ", parts);
            if (language == Language.GERMAN) {
              // It needs no more than this, which is quicker.
              language.stem(Folding.fold(spaced), (_, stem) -> stems.accept(stem));
            } else {
              ofWholeWords(spaced, language, analysis, stems);
            }
          }
        };
    for (int i = 0; i < words.size() && wordLimit.lasts(); i++) {
      compounds.add(new CompoundWord(words.get(i), cuts));
      add.accept(compounds.getLast().outerParts());
    }
    for (int i = 0; i < compounds.size() && wordLimit.lasts(); i++) {
      add.accept(compounds.get(i).middleParts());
    }
  }

  /** Those of one piece of a query. */
  static void of(TextPiece piece, Language language, Analysis analysis, Consumer<String> stems) {
    of(piece, language).forEach(stems);
    if (hasStems(piece, language)) {
      addRoots(piece.text(), language, analysis, stems);
    }
  }

  /**
   * The further stems of analyses 6 and 7, where a stemmer cuts into a bare noun, or leaves its
   * other forms spelt unlike it.
   */
  private static void addRoots(
      String word, Language language, Analysis analysis, Consumer<String> stems) {
    String mark = language.stemMark();
    if (!analysis.hasSixthRules() || mark.length() + word.length() > WordSplitter.MAX_WORD_CHARS) {
      return;
    }
    switch (language) {
      case TURKISH -> TurkishNouns.rootsOf(word).forEach(root -> stems.accept(mark + root));
      case HUNGARIAN -> stems.accept(mark + word);
      case ESTONIAN -> stems.accept(mark + ESTONIAN_PLURAL.matcher(word).replaceFirst(""));
      case DUTCH -> {
        Matcher plural = DUTCH_PLURAL.matcher(word);
        if (plural.matches()) {
          String last = plural.group(2).substring(0, 1).replace('v', 'f').replace('z', 's');
          language.stem(plural.group(1) + last, (_, stem) -> stems.accept(stem));
        }
      }
      default -> {
        if (analysis.hasSeventhRules()) {
          NounRoots.of(word, language, root -> stems.accept(mark + root));
        }
      }
    }
  }

  private static List<String> of(TextPiece piece, Language language) {
    return hasStems(piece, language)
        ? OF_PIECES.of(piece.text(), language, word -> stem(word, language))
        : List.of();
  }

  private static List<String> stem(String word, Language language) {
    Set<String> spellings = new LinkedHashSet<>();
    addSpellings(word, language, spellings);
    List<String> stems = new ArrayList<>(1);
    language.stem(String.join(" ", spellings), (_, stem) -> stems.add(stem));
    return List.copyOf(stems);
  }

  /**
   * Those that only its English plural or singular has. The German stemmer keeps the s of
   * "Kameras", and the part of a compound is stored by nothing but its stem.
   */
  static Set<String> ofOtherNumber(TextPiece piece, Language language) {
    if (language != Language.GERMAN) {
      return Set.of();
    }
    String singular = Plurals.fold(piece.typed());
    if (!hasStems(piece, language)
        || !CompoundCuts.FIFTH.isLongEnough(singular)
        || ONE_SYLLABLE.matcher(singular).matches()) {
      return Set.of();
    }
    Set<String> stems = new LinkedHashSet<>();
    List<String> spellings =
        Plurals.spellings(singular).stream().filter(NO_WORD.asPredicate().negate()).toList();
    language.stem(String.join(" ", spellings), (_, stem) -> stems.add(stem));
    of(piece, language).forEach(stems::remove);
    return stems;
  }

  /** All that a folded word would have if it were typed by itself. */
  static List<String> ofWord(String typed, Analysis analysis) {
    return ofWord(typed, analysis.languages(), analysis);
  }

  /** The same in some of the languages. */
  static List<String> ofWord(String typed, List<Language> languages, Analysis analysis) {
    TextPiece piece = new TextPiece(TextPiece.Kind.WORD, 0, typed, "");
    List<String> stems = new ArrayList<>(languages.size());
    for (Language language : languages) {
      of(piece, language, analysis, stems::add);
      stems.addAll(ofOtherNumber(piece, language));
    }
    return stems.size() < 2 ? stems : List.copyOf(new LinkedHashSet<>(stems));
  }

  /** The first languages are all written in Latin or Cyrillic letters. */
  private static boolean hasStems(TextPiece piece, Language language) {
    String text = piece.text();
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= 0x530 && language.firstAnalysis() < Analysis.SIXTH_VERSION) {
        return false;
      }
    }
    return piece.kind() == TextPiece.Kind.WORD && !Ascii.hasDigit(text) && !Symbols.hasSymbol(text);
  }

  private static void addSpellings(String word, Language language, Set<String> spellings) {
    if (spellings.add(word)) {
      ACCENTS.getOrDefault(language, List.of()).forEach(put -> spellings.add(put.apply(word)));
    }
  }

  private static String consonants(String turkish) {
    return PAST.apply(SOFT_G.apply(turkish));
  }

  private static List<UnaryOperator<String>> endings(String accented) {
    return Stream.of(accented.split(" ", -1))
        .map(ending -> change(Folding.fold(ending) + "$", ending))
        .toList();
  }

  private static UnaryOperator<String> change(String regex, String replacement) {
    Pattern pattern = Pattern.compile(regex);
    return word -> pattern.matcher(word).replaceAll(replacement);
  }
}
