package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.text.SynonymTable.MAX_PHRASE_WORDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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

  public static final Synonyms NONE = of("[]", Analysis.OLDEST);

  private final String json;
  private final Analysis analysis;
  private volatile @Nullable SynonymTable table;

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

  /** The synonyms of a query's phrases. Rules are not chained. */
  public List<Alternative> of(ParsedQuery query) {
    if (query.words().isEmpty() || table().isEmpty()) {
      return List.of();
    }
    List<Alternative> found = new ArrayList<>(0);
    List<String> forms = query.forms();
    addAround(forms, 0, forms.size() - 1, found);
    if (query.unfinished() != null) {
      addCompletions(forms, query.unfinished().typed(), found);
    }
    return found;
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
    List<String> forms = query.forms();
    for (String meant : table().spellings) {
      if (near.run(meant)) {
        forms.set(index, Plurals.fold(meant));
        addAround(forms, index, index, found);
      }
    }
    return found;
  }

  /** Tries each phrase that has any of the words from one index to another, both included. */
  private void addAround(List<String> forms, int first, int last, List<Alternative> found) {
    for (int from = Math.max(0, first + 1 - MAX_PHRASE_WORDS); from <= last; from++) {
      int end = Math.min(forms.size(), from + MAX_PHRASE_WORDS);
      for (int to = Math.max(from, first) + 1; to <= end; to++) {
        add(table().of(table().keyOf(forms.subList(from, to))), from, to, found);
      }
    }
  }

  private void addCompletions(List<String> forms, String start, List<Alternative> found) {
    List<String> typed = new ArrayList<>(forms);
    typed.set(typed.size() - 1, start);
    for (int from = Math.max(0, typed.size() - MAX_PHRASE_WORDS); from < typed.size(); from++) {
      String key = table().keyOf(typed.subList(from, typed.size()));
      if (key.length() >= MIN_START_LETTERS) {
        add(table().ofStart(key), from, typed.size(), found);
      }
    }
  }

  private static void add(Set<List<String>> synonyms, int from, int to, List<Alternative> found) {
    synonyms.forEach(synonym -> found.add(new Alternative(from, to, synonym)));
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
