package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.text.SynonymTable.MAX_PHRASE_WORDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;

/**
 * What else a query's words and phrases find. Only queries are widened, so new rules need no new
 * segments. Thread-safe.
 *
 * <pre>
 * [{"words": ["sofa", "couch"]},                    each finds the others
 *  {"from": ["apple phone"], "to": ["iphone"]}]     the first also find the second
 * </pre>
 */
public final class Synonyms {
  /** Fewer letters are the start of too many phrases to say which is meant. */
  private static final int MIN_START_LETTERS = 4;

  private static final int QUICKLY_READ_CHARS = 10_000;

  public static final Synonyms NONE = of("[]", Analysis.OLDEST);

  private final String json;
  private final Analysis analysis;
  private volatile @Nullable SynonymTable table;

  /** 0 until it is first needed. */
  private volatile long fingerprint;

  private Synonyms(String json, Analysis analysis) {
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
    return new Synonyms(json, analysis);
  }

  /** False if the next query that needs them will take long to read the rules. */
  public boolean areReady() {
    return table != null || json.length() <= QUICKLY_READ_CHARS;
  }

  /** Tells these rules from others, on any node. */
  public long fingerprint() {
    if (fingerprint == 0) {
      fingerprint = StringHelper.murmurhash3_x64_128(new BytesRef(json))[0] | 1;
    }
    return fingerprint;
  }

  /** The synonyms of a query's phrases. Rules are not chained. */
  public List<Alternative> of(ParsedQuery query) {
    List<Alternative> found = new ArrayList<>(0);
    forEachOf(query, found::add, found::add);
    return found;
  }

  /**
   * The same, one at a time, since a long query may have millions. They share their words.
   *
   * @param completed gets those of the phrases that an unfinished query is the start of
   */
  public void forEachOf(
      ParsedQuery query, Consumer<Alternative> found, Consumer<Alternative> completed) {
    if (query.words().isEmpty() || table().isEmpty()) {
      return;
    }
    SynonymTable.Reader rules = table().reader();
    forEachRun(query.typed(), run -> add(rules.of(run), run, found));
    if (query.unfinished() != null) {
      addCompletions(query.typed(), completed);
    }
  }

  /**
   * The synonyms that a query would have if the word at an index were spelt as a rule spells it.
   */
  public List<Alternative> despiteTypo(ParsedQuery query, int index) {
    QueryWord word = query.words().get(index);
    List<Alternative> found = new ArrayList<>(0);
    if (!word.mayHaveTypoIfUnknown() || table().spellings.isEmpty()) {
      return found;
    }
    int edits = Math.max(1, word.maxTypos());
    var near =
        new CharacterRunAutomaton(new LevenshteinAutomata(word.typed(), true).toAutomaton(edits));
    SynonymTable.Reader rules = table().reader();
    for (String meant : table().spellings) {
      if (near.run(meant)) {
        forEachRun(
            with(query.typed(), index, Plurals.fold(meant)),
            run -> {
              if (run.getFirst().place() <= index && index < endOf(run)) {
                add(rules.of(run), run, found::add);
              }
            });
      }
    }
    return found;
  }

  /** Whether any rule meets some of a query's words if they are run together, or have a typo. */
  public boolean mayApplyTo(ParsedQuery query, boolean typos) {
    if (query.words().isEmpty() || table().isEmpty()) {
      return false;
    }
    ParsedQuery joined = query.withoutBreaks();
    var isMet = new AtomicBoolean();
    forEachOf(joined, _ -> isMet.set(true), _ -> isMet.set(true));
    return isMet.get()
        || (typos
            && IntStream.range(0, query.words().size())
                .anyMatch(index -> !despiteTypo(joined, index).isEmpty()));
  }

  private void addCompletions(List<TypedWord> words, Consumer<Alternative> found) {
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
      List<TypedWord> words, int letters, boolean isWhole, Consumer<Alternative> found) {
    int untyped = words.getLast().word().typed().length() - letters;
    forEachRun(
        words,
        run -> {
          if (endOf(run) == endOf(words)) {
            for (Phrase start : Phrase.ofQuery(run, true)) {
              if (start.text().length() - untyped >= MIN_START_LETTERS) {
                add(table().reader().ofStart(isWhole ? start.closed() : start), run, found);
              }
            }
          }
        });
  }

  /** Gives each run of neighbours that may be a phrase, both with its stop words and without. */
  private static void forEachRun(List<TypedWord> words, Consumer<List<TypedWord>> action) {
    List<TypedWord> counted = SynonymTable.counted(words);
    for (List<TypedWord> all :
        counted.size() == words.size() ? List.of(words) : List.of(counted, words)) {
      for (int from = 0; from < all.size(); from++) {
        for (int to = from + 1; to <= Math.min(all.size(), from + MAX_PHRASE_WORDS); to++) {
          action.accept(all.subList(from, to));
        }
      }
    }
  }

  /** The words near a place, with the one there replaced. */
  private static List<TypedWord> with(List<TypedWord> words, int place, String form) {
    return words.stream()
        .filter(word -> Math.abs(word.place() - place) <= MAX_PHRASE_WORDS)
        .map(
            word ->
                word.counts() && word.place() == place
                    ? new TypedWord(new QueryWord(form, form, true), place, true, word.bound())
                    : word)
        .toList();
  }

  private static int endOf(List<TypedWord> run) {
    return run.getLast().place() + (run.getLast().counts() ? 1 : 0);
  }

  private static void add(
      Set<List<String>> synonyms, List<TypedWord> run, Consumer<Alternative> found) {
    int from = run.getFirst().place();
    if (from < endOf(run)) {
      synonyms.forEach(synonym -> found.accept(new Alternative(from, endOf(run), synonym)));
    }
  }

  private SynonymTable table() {
    SynonymTable made = table;
    return made != null ? made : makeTable();
  }

  /** Others wait, since each would need as long and as much heap. Making it waits for nothing. */
  private synchronized SynonymTable makeTable() {
    if (table == null) {
      table = new SynonymTable(Json.read(json.getBytes(UTF_8)), analysis);
    }
    return table;
  }
}
