package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Synonym;
import tessera.index.text.UnspacedRun;

/**
 * The synonyms of both characters of a run of two. The run is one word of the query, and each of
 * these needs the other character {@linkplain Synonym#beside beside} it, or a synonym of that.
 */
record PairSynonyms(UnspacedRun run, Set<Synonym> ofFirst, Set<Synonym> ofSecond) {
  /** A long query may have millions of synonyms, so something runs for each. */
  static List<PairSynonyms> of(ParsedQuery query, QuerySynonyms synonyms, Runnable forEach) {
    Map<Integer, PairSynonyms> byPlace = new HashMap<>();
    Map<List<String>, PairSynonyms> distinct = new LinkedHashMap<>();
    for (UnspacedRun run : query.runs()) {
      if (run.characters().size() == 2) {
        byPlace.put(
            run.firstWord(),
            distinct.computeIfAbsent(
                run.characters(),
                _ -> new PairSynonyms(run, new LinkedHashSet<>(), new LinkedHashSet<>())));
      }
    }
    if (byPlace.isEmpty()) {
      return List.of();
    }
    synonyms.forEach(
        synonym -> {
          forEach.run();
          PairSynonyms pair = byPlace.get(synonym.from());
          if (pair != null) {
            pair.add(synonym);
          }
        },
        _ -> forEach.run());
    return distinct.values().stream()
        .filter(pair -> !pair.ofFirst.isEmpty() && !pair.ofSecond.isEmpty())
        .toList();
  }

  /** Takes what adds a synonym's forms to those of its character. A listing needs one of each. */
  List<WordForms> forms(SoughtTerms terms, BiConsumer<Synonym, WordForms> add) {
    List<WordForms> both = new ArrayList<>(2);
    for (Set<Synonym> synonyms : List.of(ofFirst, ofSecond)) {
      both.add(new WordForms(terms));
      synonyms.forEach(synonym -> add.accept(synonym, both.getLast()));
    }
    return both;
  }

  private void add(Synonym synonym) {
    if (synonym.beside().equals(run.characters().getLast())) {
      ofFirst.add(synonym.alone());
    }
    if (synonym.beside().equals(run.characters().getFirst())) {
      ofSecond.add(synonym.alone());
    }
  }
}
