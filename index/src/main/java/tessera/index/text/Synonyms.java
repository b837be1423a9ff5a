package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.text.SynonymTable.MAX_PHRASE_WORDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tools.jackson.databind.JsonNode;

/**
 * What else a query's words and phrases find. Only queries are widened, so new rules need no new
 * segments. Thread-safe.
 *
 * <pre>
 * [{"words": ["sofa", "couch"]},                    each finds the others
 *  {"from": ["apple phone"], "to": ["iphone"]},     the first also find the second
 *  {"words": ["hose", "jeans"], "language": "de"}]  only in fields of that language
 * </pre>
 */
public final class Synonyms {
  /** Fewer letters are the start of too many phrases to say which is meant. */
  static final int MIN_START_LETTERS = 4;

  /** In place of the word that no listing may have, if there is none. */
  public static final int ANY_CATALOGUE = -3;

  private static final int QUICKLY_READ_CHARS = 10_000;

  public static final Synonyms NONE = of("[]", Analysis.OLDEST);

  private final String json;
  private final Analysis analysis;

  /** The same rules under the analysis of all the searched fields. That one holds the table. */
  private final Synonyms whole;

  private volatile @Nullable SynonymTable table;

  /** 0 until it is first needed. */
  private volatile long fingerprint;

  private Synonyms(String json, Analysis analysis, @Nullable Synonyms whole) {
    this.whole = whole == null ? this : whole;
    this.json = json;
    this.analysis = analysis;
  }

  /**
   * Checks a list of rules. The limits go by the oldest analysis, whichever is in force, so that no
   * re-index can make the rules invalid.
   *
   * @throws Refusal naming the rule and the cause
   */
  public static void check(JsonNode rules) {
    var _ = new SynonymTable(rules, Analysis.OLDEST);
  }

  /**
   * Takes rules that {@link #check} has taken, at no cost. The first query that needs them reads
   * them, so neither a node's loop nor its replay of the log ever does.
   */
  public static Synonyms of(String json, Analysis analysis) {
    return new Synonyms(json, analysis, null);
  }

  /** Whether some rule names a language, given JSON with no spaces between its tokens. */
  public static boolean nameLanguage(String json) {
    return json.contains('"' + SynonymTable.LANGUAGE + "\":");
  }

  /** These, for a search of fields that may have only some of the schema's languages. */
  public Synonyms under(Analysis ofFields) {
    return ofFields.equals(analysis) || json.equals(NONE.json)
        ? this
        : new Synonyms(json, ofFields, whole);
  }

  /** False if the next query that needs them will take long to read the rules. */
  public boolean areReady() {
    return whole.table != null || json.length() <= QUICKLY_READ_CHARS;
  }

  /** Reads the rules now, if that takes long. */
  public void getReady() {
    if (!areReady()) {
      var _ = table();
    }
  }

  /** Tells these rules from others, on any node. */
  public long fingerprint() {
    if (whole.fingerprint == 0) {
      whole.fingerprint = StringHelper.murmurhash3_x64_128(new BytesRef(json))[0] | 1;
    }
    return whole.fingerprint;
  }

  /**
   * Gives the synonyms of a query's phrases one at a time, since a long query may have millions.
   * They share their texts, and may be repeated. Rules are not chained.
   *
   * @param completed gets those of the phrases that an unfinished query is the start of
   */
  public void forEachOf(
      ParsedQuery query,
      Consumer<Synonym> found,
      Consumer<Synonym> completed,
      SearchContext context) {
    if (query.words().isEmpty() || table().isEmpty()) {
      return;
    }
    addAsWritten(query.typed(), query.unfinished() != null, found, completed);
    forEachRespelt(query, found, completed, context);
  }

  private void forEachRespelt(
      ParsedQuery query,
      Consumer<Synonym> found,
      Consumer<Synonym> completed,
      SearchContext context) {
    if (table().needsLattice(query)) {
      Consumer<Synonym> ofStarts = analysis.isExtended() ? completed : _ -> {};
      table().reader(analysis).ofSpellings(new SpellingLattice(query), found, ofStarts, context);
    }
  }

  /**
   * Gives those that a query would have if its words were spelt as the rules spell them, and
   * perhaps some that it has anyway. With each comes the place of a word that no listing may have
   * for it to count, or {@link #ANY_CATALOGUE}.
   */
  public void forEachDespiteTypos(
      ParsedQuery query, ObjIntConsumer<Synonym> found, SearchContext context) {
    if (!analysis.isExtended() || table().isEmpty()) {
      return;
    }
    List<QueryWord> words = query.words();
    List<List<String>> usual = new ArrayList<>(words.size());
    for (QueryWord word : words) {
      context.check();
      usual.add(
          word.maxTypos() == 0 ? List.of() : table().words.near(word, word.maxTypos(), false));
    }
    Consumer<Synonym> always = synonym -> found.accept(synonym, ANY_CATALOGUE);
    addOfAll(query, usual, always, context);
    for (int place = 0; place < words.size(); place++) {
      addOfEach(query, place, usual.get(place), always, context);
    }
    for (int place = 0; place < words.size(); place++) {
      QueryWord word = words.get(place);
      boolean asStart = word.maxTypos() > 0;
      if (asStart
          ? place == words.size() - 1 && query.unfinished() != null
          : word.mayHaveTypoIfUnknown()) {
        int unknown = place;
        Consumer<Synonym> ifUnknown = synonym -> found.accept(synonym, unknown);
        List<List<String>> meant = new ArrayList<>(usual);
        meant.set(place, table().words.near(word, 1, asStart));
        addOfAll(query, meant, over(place, ifUnknown), context);
        addOfEach(query, place, meant.get(place), ifUnknown, context);
      }
    }
  }

  /** Gives those of each part of each split of its words, as if that part were a query. */
  public void forEachOfParts(
      ParsedQuery query, Consumer<PartSynonym> found, SearchContext context) {
    for (int place = 0; place < query.words().size() && !table().isEmpty(); place++) {
      context.check();
      int at = place;
      QueryWord word = query.words().get(place);
      boolean unfinished = query.unfinished() != null && place == query.words().size() - 1;
      Consumer<PartSynonym> placed =
          one -> found.accept(new PartSynonym(at, one.first(), one.isOfFirst(), one.text()));
      if (word.spelt()
          && table()
              .partsWithSynonyms
              .of(
                  word.typed(),
                  new Reading(unfinished, analysis),
                  _ -> hasAnyOfParts(word, unfinished, context))) {
        forEachOfParts(word, unfinished, placed, context);
      }
    }
  }

  private record Reading(boolean unfinished, Analysis analysis) {}

  private boolean hasAnyOfParts(QueryWord word, boolean unfinished, SearchContext context) {
    boolean[] hasAny = {false};
    forEachOfParts(word, unfinished, _ -> hasAny[0] = true, context);
    return hasAny[0];
  }

  private void forEachOfParts(
      QueryWord word, boolean unfinished, Consumer<PartSynonym> found, SearchContext context) {
    for (WordSplit split : WordGuesses.splitsForRules(word)) {
      for (boolean isFirst : new boolean[] {true, false}) {
        TypedWord part = new TypedWord(isFirst ? split.first() : split.second(), 0, true, false);
        Consumer<Synonym> ofPart =
            one -> found.accept(new PartSynonym(0, split.first().typed(), isFirst, one.text()));
        addAsWritten(List.of(part), unfinished && !isFirst, ofPart, ofPart);
        forEachRespelt(ParsedQuery.ofPart(part.word(), analysis), ofPart, ofPart, context);
      }
    }
  }

  /** With any of the words replaced at once, each by one of those that it may be a slip for. */
  private void addOfAll(
      ParsedQuery query, List<List<String>> meant, Consumer<Synonym> found, SearchContext context) {
    SpellingLattice lattice = null;
    for (int place = 0; place < meant.size(); place++) {
      for (String word : meant.get(place)) {
        lattice = lattice == null ? new SpellingLattice(query) : lattice;
        lattice.add(place, word, false);
      }
    }
    if (lattice != null) {
      table().reader(analysis).ofSpellings(lattice, found, found, context);
    }
  }

  /** With one replaced. The phrase may then have stop words, or be run together. */
  private void addOfEach(
      ParsedQuery query,
      int place,
      List<String> meant,
      Consumer<Synonym> found,
      SearchContext context) {
    boolean unfinished = query.unfinished() != null && place < query.words().size() - 1;
    Consumer<Synonym> over = over(place, found);
    for (String word : meant) {
      context.check();
      List<TypedWord> words = with(query.typed(), place, word);
      SynonymTable.Reader rules = table().reader(analysis);
      forEachRun(
          words,
          run -> {
            if (run.getFirst().place() <= place && place < endOf(run)) {
              add(rules.of(run), run, found);
            }
          });
      if (unfinished && endOf(words) == query.words().size()) {
        addCompletions(words, over);
      }
    }
  }

  private static Consumer<Synonym> over(int place, Consumer<Synonym> found) {
    return synonym -> {
      if (synonym.from() <= place && place < synonym.to()) {
        found.accept(synonym);
      }
    };
  }

  private void addAsWritten(
      List<TypedWord> words,
      boolean unfinished,
      Consumer<Synonym> found,
      Consumer<Synonym> completed) {
    SynonymTable.Reader rules = table().reader(analysis);
    forEachRun(words, run -> add(rules.of(run), run, found));
    if (unfinished && analysis.isExtended()) {
      addCompletions(words, completed);
    }
  }

  private void addCompletions(List<TypedWord> words, Consumer<Synonym> found) {
    TypedWord last = words.getLast();
    addOfStarts(words, last.word().typed().length(), false, found);
    for (String form : Plurals.hiddenCompletions(last.word().typed())) {
      addOfStarts(with(words, last.place(), form), last.word().typed().length(), true, found);
    }
  }

  /**
   * @param letters how many of the last word's were typed
   */
  private void addOfStarts(
      List<TypedWord> words, int letters, boolean isWhole, Consumer<Synonym> found) {
    int untyped = words.getLast().word().typed().length() - letters;
    forEachRun(
        words,
        run -> {
          if (endOf(run) == endOf(words)) {
            for (Phrase start : Phrase.ofQuery(run, true)) {
              if (start.text().length() - untyped >= MIN_START_LETTERS) {
                add(table().reader(analysis).ofStart(isWhole ? start.closed() : start), run, found);
              }
            }
          }
        });
  }

  /** Gives each run of neighbours that may be a phrase, both with its stop words and without. */
  private void forEachRun(List<TypedWord> words, Consumer<List<TypedWord>> action) {
    List<TypedWord> counted = SynonymTable.counted(words);
    for (List<TypedWord> all :
        counted.size() == words.size() ? List.of(words) : List.of(counted, words)) {
      for (int from = 0; from < all.size(); from++) {
        for (int to = from + 1; to <= Math.min(all.size(), from + MAX_PHRASE_WORDS); to++) {
          List<TypedWord> run = all.subList(from, to);
          action.accept(run);
          if (to < all.size() && !table().mayGoOn(run)) {
            break;
          }
        }
      }
    }
  }

  /** The words near a place, with the one there replaced. */
  private static List<TypedWord> with(List<TypedWord> words, int place, String form) {
    List<TypedWord> near = new ArrayList<>();
    for (TypedWord word : words) {
      if (word.counts() && word.place() == place) {
        near.add(new TypedWord(new QueryWord(form, form, true), place, true, word.bound()));
      } else if (Math.abs(word.place() - place) <= MAX_PHRASE_WORDS) {
        near.add(word);
      }
    }
    return near;
  }

  private static int endOf(List<TypedWord> run) {
    return run.getLast().place() + (run.getLast().counts() ? 1 : 0);
  }

  private static void add(Set<String> synonyms, List<TypedWord> run, Consumer<Synonym> found) {
    int from = run.getFirst().place();
    if (from < endOf(run) && !synonyms.isEmpty()) {
      synonyms.forEach(synonym -> found.accept(new Synonym(from, endOf(run), synonym, "")));
    }
  }

  private SynonymTable table() {
    SynonymTable made = whole.table;
    return made != null ? made : whole.makeTable();
  }

  /** Others wait, since each would need as long and as much heap. Making it waits for nothing. */
  private synchronized SynonymTable makeTable() {
    if (table == null) {
      table = new SynonymTable(Json.read(json.getBytes(UTF_8)), analysis);
    }
    return table;
  }
}
