package tessera.index.text;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Gives an English noun and its plural the same form, and does no other stemming. The form need not
 * be a word: "cookie" and "cookies" are both "cooky". It is never longer than the word.
 *
 * <p>Lucene's stemmers do too little (watches is not watch) or too much (universal is university).
 */
public final class Plurals {
  /** Words for which the endings give the wrong answer. */
  private static final Map<String, String> EXCEPTIONS = exceptions();

  /** A plural ending and its singular. The first that fits is used. */
  private record Ending(String plural, String singular, int minWordLength) {}

  private static final List<Ending> ENDINGS =
      List.of(
          new Ending("ss", "ss", 0),
          new Ending("sses", "ss", 5),
          new Ending("shes", "sh", 5),
          new Ending("ches", "ch", 6),
          new Ending("xes", "x", 5),
          new Ending("zzes", "zz", 6),
          new Ending("tzes", "tz", 6),
          new Ending("ies", "y", 5),
          new Ending("ie", "y", 5), // to meet its plural: hoodie, hoodies
          new Ending("knives", "knife", 0),
          new Ending("wives", "wife", 0),
          new Ending("shelves", "shelf", 0),
          new Ending("wolves", "wolf", 0),
          new Ending("scarves", "scarf", 0),
          new Ending("loaves", "loaf", 0),
          new Ending("heroes", "hero", 0),
          new Ending("s", "", 4));

  /** The last two letters of every word that changes. */
  private static final BitSet TAILS = tails();

  /** The last three letters of every word to which more may happen than the loss of an s. */
  private static final BitSet ODD_TAILS = oddTails();

  /** The exceptions read backwards: by form, the other words that have it. */
  private static final Map<String, List<String>> IRREGULAR =
      EXCEPTIONS.keySet().stream()
          .filter(word -> !fold(word).equals(word))
          .sorted()
          .collect(groupingBy(Plurals::fold));

  /** What may be left to type of a word whose ending changes. */
  private static final List<String> LAST_LETTERS =
      Stream.concat(EXCEPTIONS.keySet().stream(), ENDINGS.stream().map(Ending::plural))
          .filter(word -> word.length() > 1 && !word.equals(EXCEPTIONS.get(word)))
          .flatMap(word -> Stream.of(1, 2).map(count -> word.substring(word.length() - count)))
          .distinct()
          .sorted()
          .toList();

  /** Every start of what folding takes off the end of a word. */
  private static final Set<String> CHANGED = changed();

  private static final int MAX_CHANGED = CHANGED.stream().mapToInt(String::length).max().orElse(0);

  private static final long FIRST_CHANGED =
      CHANGED.stream().mapToLong(ending -> 1L << ending.charAt(0)).reduce(0, (a, b) -> a | b);

  /** By the first letters of a form, those of its spellings that start otherwise. */
  private static final Map<String, Set<String>> OTHER_OPENINGS = otherOpenings();

  private static final WordMemo<List<String>> HIDDEN_COMPLETIONS = new WordMemo<>(1 << 12);

  private Plurals() {}

  /**
   * Gives any other first three letters that a word may have whose form starts as a text does:
   * "mic" for "mo".
   */
  static void otherOpenings(String start, Consumer<String> openings) {
    OTHER_OPENINGS.getOrDefault(openingOf(start), Set.of()).forEach(openings);
    if (start.startsWith("y", 2)) {
      openings.accept(start.substring(0, 2) + "i");
    }
  }

  private static Map<String, Set<String>> otherOpenings() {
    Map<String, Set<String>> others = new HashMap<>();
    for (String word :
        Stream.concat(EXCEPTIONS.keySet().stream(), ENDINGS.stream().map(Ending::plural))
            .toList()) {
      String opening = openingOf(fold(word));
      for (int length = 1; length <= opening.length(); length++) {
        if (!word.startsWith(opening.substring(0, length))) {
          others
              .computeIfAbsent(opening.substring(0, length), _ -> new HashSet<>())
              .add(openingOf(word));
        }
      }
    }
    return others;
  }

  private static String openingOf(String word) {
    return word.substring(0, Math.min(3, word.length()));
  }

  /** Every word that folds to a form, itself first: "cooky", "cookies", "cookie", "cookys". */
  public static List<String> spellings(String form) {
    String before = form.substring(0, startOfLetters(form));
    List<String> singulars = new ArrayList<>(2);
    singulars.add(form);
    for (String plural : IRREGULAR.getOrDefault(form.substring(before.length()), List.of())) {
      singulars.add(before + plural);
    }
    List<String> spellings = new ArrayList<>(4);
    spellings.add(form);
    singulars.forEach(singular -> addIfFoldsToFirst(singular, spellings));
    for (String singular : singulars) {
      for (int i = 0; i < ENDINGS.size(); i++) {
        Ending ending = ENDINGS.get(i);
        if (Ascii.endsWith(singular, ending.singular())) {
          String stem = singular.substring(0, singular.length() - ending.singular().length());
          addIfFoldsToFirst(stem.concat(ending.plural()), spellings);
        }
      }
    }
    return spellings;
  }

  private static void addIfFoldsToFirst(String word, List<String> spellings) {
    if (!spellings.contains(word) && fold(word).equals(spellings.getFirst())) {
      spellings.add(word);
    }
  }

  /** The forms that do not start so, but have a spelling that does: "knife" for "kniv". */
  public static List<String> hiddenCompletions(String start) {
    if (settledLength(start, 0) == start.length()) {
      return List.of();
    }
    return HIDDEN_COMPLETIONS.of(start, Plurals.class, Plurals::findHiddenCompletions);
  }

  private static List<String> findHiddenCompletions(String start) {
    return Stream.concat(Stream.of(""), LAST_LETTERS.stream())
        .map(rest -> fold(start + rest))
        .filter(form -> !form.startsWith(start))
        .distinct()
        .filter(form -> spellings(form).stream().anyMatch(spelling -> spelling.startsWith(start)))
        .toList();
  }

  /**
   * A word by which the first three letters of a plural find it, if its form lacks them: "mic" is
   * on the way to "mice", and not to "mouse". No query has it whole, nor, for its digit, as a typo.
   */
  static Optional<String> hiddenStart(String word) {
    return word.length() < 3 || fold(word).regionMatches(0, word, 0, 3)
        ? Optional.empty()
        : Optional.of(word.substring(0, 3) + "~0");
  }

  /**
   * How much of a start is kept by the form of every word that has it and at least so many more
   * letters: 3 of "kniv", with up to two more.
   */
  public static int settledLength(String start, int more) {
    int length = Math.clamp(start.length() + more - MAX_CHANGED, 0, start.length());
    while (length < start.length() && !CHANGED.contains(start.substring(length))) {
      length++;
    }
    return length;
  }

  /**
   * The letters, each as the bit {@code 1L << letter}, that may come next in a word but not in its
   * form, if it has at least so many letters still to come.
   */
  public static long firstChanged(int more) {
    return more > MAX_CHANGED ? 0 : FIRST_CHANGED;
  }

  /** False if the word at the start of an array surely folds to itself. */
  public static boolean mayFold(char[] word, int length) {
    return length > 2
        && Ascii.isLetter(word[length - 2])
        && Ascii.isLetter(word[length - 1])
        && mayFold(word[length - 2], word[length - 1]);
  }

  /** A quick test on a word's last two ASCII letters. If false, it folds to itself. */
  private static boolean mayFold(char lastButOne, char last) {
    return last == 's' || TAILS.get(tail(lastButOne, last));
  }

  /**
   * The length of the form of a word of small ASCII letters, if that is surely a start of the word.
   * Otherwise -1.
   */
  static int foldedLength(byte[] text, int from, int to) {
    if (to - from < 3) {
      return to - from;
    }
    if (ODD_TAILS.get(tail(text[to - 3], text[to - 2], text[to - 1]))) {
      return -1;
    }
    return to - from - (text[to - 1] == 's' && to - from > 3 ? 1 : 0);
  }

  /** Folds the ASCII letters that end a word: 10packs becomes 10pack, but 6s stays. */
  public static String fold(String word) {
    int end = word.length();
    int start = startOfLetters(word);
    if (end - start < 3 || !mayFold(word.charAt(end - 2), word.charAt(end - 1))) {
      return word;
    }
    return word.substring(0, start).concat(singular(word.substring(start)));
  }

  private static int startOfLetters(String word) {
    int start = word.length();
    while (start > 0 && Ascii.isLetter(word.charAt(start - 1))) {
      start--;
    }
    return start;
  }

  private static Set<String> changed() {
    Set<String> changed = new HashSet<>();
    BiConsumer<String, String> add =
        (word, form) -> {
          int kept = Arrays.mismatch(word.toCharArray(), form.toCharArray());
          for (int end = kept + 1; kept >= 0 && end <= word.length(); end++) {
            changed.add(word.substring(kept, end));
          }
        };
    ENDINGS.forEach(ending -> add.accept(ending.plural(), ending.singular()));
    IRREGULAR.keySet().forEach(form -> spellings(form).forEach(word -> add.accept(word, form)));
    return changed;
  }

  private static String singular(String word) {
    String exception = EXCEPTIONS.get(word);
    if (exception != null) {
      return exception;
    }
    for (int i = 0; i < ENDINGS.size(); i++) {
      Ending ending = ENDINGS.get(i);
      if (word.length() >= ending.minWordLength() && Ascii.endsWith(word, ending.plural())) {
        String stem = word.substring(0, word.length() - ending.plural().length());
        String singular = stem.concat(ending.singular());
        return EXCEPTIONS.getOrDefault(singular, singular); // womens, women, woman
      }
    }
    return word;
  }

  private static Map<String, String> exceptions() {
    Map<String, String> forms = new HashMap<>();
    // Not the plural of anything that is spelt like them.
    inflect(forms, "", "news mars paris marie julie");
    inflect(
        forms,
        "es",
        """
        abacus alias atlas bias bonus bus cactus campus canvas chorus christmas circus citrus
        crocus eucalyptus focus gas hibiscus iris lens lotus minibus octopus omnibus platypus plus
        rhinoceros sinus status stylus surplus thermos thesaurus trellis virus walrus
        buffalo cargo domino echo flamingo mango mosquito motto potato tomato tornado torpedo
        volcano chili\
        """);
    inflect(
        forms,
        "s",
        """
        ad cd id lb pc pj rv tv pickaxe avalanche brioche cache cliche cloche creche crevasse finesse fiche
        ganache mousse niche porsche quiche backache headache moustache mustache toothache\
        """);
    for (String pair :
        words(
            """
            men:man women:woman gentlemen:gentleman snowmen:snowman firemen:fireman
            fishermen:fisherman groomsmen:groomsman policemen:policeman feet:foot teeth:tooth
            geese:goose mice:mouse oxen:ox cacti:cactus quizzes:quiz calves:calf dwarves:dwarf
            elves:elf halves:half hooves:hoof leaves:leaf lives:life thieves:thief
            children:child grandchildren:grandchild busses:bus gasses:gas lense:lens\
            """)) {
      int colon = pair.indexOf(':');
      forms.put(pair.substring(0, colon), pair.substring(colon + 1));
    }
    return forms;
  }

  private static void inflect(Map<String, String> forms, String suffix, String singulars) {
    for (String singular : words(singulars)) {
      forms.put(singular, singular);
      forms.put(singular + suffix, singular);
    }
  }

  private static List<String> words(String list) {
    return List.of(list.split("\\s+", -1));
  }

  private static BitSet tails() {
    BitSet tails = new BitSet();
    EXCEPTIONS.forEach(
        (word, form) -> {
          if (!word.equals(form)) {
            addTail(tails, word);
          }
        });
    ENDINGS.forEach(ending -> addTail(tails, ending.plural()));
    return tails;
  }

  private static BitSet oddTails() {
    List<String> odd = new ArrayList<>();
    EXCEPTIONS.forEach(
        (word, form) -> {
          if (!word.equals(form)) {
            odd.addAll(List.of(word, word + "s"));
          } else if (word.endsWith("s")) {
            odd.add(word);
          }
        });
    ENDINGS.stream().map(Ending::plural).filter(ending -> !ending.equals("s")).forEach(odd::add);
    BitSet tails = new BitSet();
    for (String word : odd) {
      for (char before = 'a'; before <= 'z'; before++) {
        String text = before + word;
        int end = text.length();
        tails.set(tail(text.charAt(end - 3), text.charAt(end - 2), text.charAt(end - 1)));
      }
    }
    return tails;
  }

  private static int tail(int lastButTwo, int lastButOne, int last) {
    return ((lastButTwo & 31) << 10) | ((lastButOne & 31) << 5) | (last & 31);
  }

  private static void addTail(BitSet tails, String word) {
    if (!word.endsWith("s")) {
      tails.set(tail(word.charAt(word.length() - 2), word.charAt(word.length() - 1)));
    }
  }

  private static int tail(char lastButOne, char last) {
    return (lastButOne - 'a') * 26 + (last - 'a');
  }
}
