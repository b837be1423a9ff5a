package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All the spellings of a text, as a graph. Its units are words, and single characters of unspaced
 * scripts. Each edge spells one unit or several as one word, so two texts are equal but for their
 * spelling if they have a path in common.
 */
final class SpellingLattice {
  /**
   * @param to the unit after the last that it spells
   * @param isStart whether it is only the start of a word
   */
  record Edge(int to, String word, boolean isStart) {}

  /**
   * @param place that of the word, or of the first word of the run
   * @param index of the character in the run
   */
  private record Unit(
      int place, @Nullable UnspacedRun run, int index, int lettersBefore, List<Edge> edges) {}

  private final List<Unit> units = new ArrayList<>();

  /** For each word, and for the end, its unit. The pairs of a run all have its first. */
  private final int[] unitOf;

  private int letters;

  SpellingLattice(ParsedQuery query) {
    List<QueryWord> words = query.words();
    unitOf = new int[words.size() + 1];
    for (int place = 0, next = 0; place < words.size(); ) {
      int first = units.size();
      int end = place + 1;
      if (next < query.runs().size() && query.runs().get(next).firstWord() == place) {
        UnspacedRun run = query.runs().get(next++);
        for (int i = 0; i < run.characters().size(); i++) {
          addUnit(place, run, i, run.characters().get(i), run.characters().get(i));
        }
        if (run.unfinished()) {
          units.getLast().edges.add(new Edge(size(), run.characters().getLast(), true));
        }
        end = place + run.wordCount();
      } else {
        addUnit(place, null, 0, words.get(place).word(), words.get(place).typed());
      }
      while (place < end) {
        unitOf[place++] = first;
      }
    }
    unitOf[words.size()] = size();
    query.alternatives().forEach(other -> add(other, false));
    for (Alternative start : query.completions()) {
      if (!Language.isStem(start.words().getFirst())) {
        add(start, true);
      }
    }
    query.starts().forEach(start -> add(words.size() - 1, start, true));
  }

  int size() {
    return units.size();
  }

  List<Edge> edgesFrom(int unit) {
    return units.get(unit).edges;
  }

  int lettersBetween(int from, int to) {
    return units.get(to).lettersBefore - units.get(from).lettersBefore;
  }

  /** Gives the word at a place another spelling. */
  void add(int place, String word, boolean isStart) {
    add(new Alternative(place, place + 1, List.of(word)), isStart);
  }

  /**
   * Gives a phrase as the synonym of some units. Where those end within a run, it also stands for
   * the pair of characters across that end.
   */
  void replace(int from, int to, String phrase, Consumer<Synonym> synonyms) {
    Unit first = units.get(from);
    Unit last = units.get(to - 1);
    int start = first.place + first.index;
    boolean endsInPairs = last.run != null && last.run.characters().size() > 1;
    int end = last.place + (endsInPairs ? last.index : 1);
    if (start < end) {
      synonyms.accept(new Synonym(start, end, phrase, ""));
    }
    if (first.run != null && first.index > 0) {
      String left = first.index == 1 ? first.run.characters().getFirst() : "";
      synonyms.accept(new Synonym(start - 1, start, phrase, left));
    }
    if (last.run != null && last.index < last.run.characters().size() - 1) {
      List<String> characters = last.run.characters();
      String left = last.index == characters.size() - 2 ? characters.getLast() : "";
      synonyms.accept(new Synonym(end, end + 1, phrase, left));
    }
  }

  private void addUnit(int place, @Nullable UnspacedRun run, int index, String word, String typed) {
    units.add(new Unit(place, run, index, letters, new ArrayList<>(2)));
    units.getLast().edges.add(new Edge(size(), word, false));
    letters += typed.length();
  }

  /** One of several words needs no edge, since a text with those has one for them joined. */
  private void add(Alternative other, boolean isStart) {
    Unit first = units.get(unitOf[other.from()]);
    if (first.run == null && other.words().size() == 1) {
      first.edges.add(new Edge(unitOf[other.to()], other.words().getFirst(), isStart));
    }
  }
}
