package tessera.index.search.explain;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import tessera.index.text.WordOffsets;
import tessera.index.text.WordOffsets.Span;

/** Chooses the places at which one text has a query's words. */
final class WordOccurrences {
  private WordOccurrences() {}

  /**
   * The chars that they cover.
   *
   * @param forms for each word of the query, those of the text's words that count for it
   * @param needsNext whether the word at an index counts only in the same place as the next
   * @param limit a place that ends after this char is left out
   */
  static BitSet in(WordOffsets text, List<Set<String>> forms, IntPredicate needsNext, int limit) {
    List<Span> all = new ArrayList<>();
    for (int word = 0; word < forms.size(); word++) {
      List<Span> own = shortestOf(forms.get(word), text);
      if (!own.isEmpty() && needsNext.test(word)) {
        BitSet ofNext = new BitSet();
        shortestOf(forms.get(word + 1), text).forEach(span -> ofNext.set(span.from(), span.to()));
        own.removeIf(span -> ofNext.get(span.from(), span.to()).isEmpty());
      }
      all.addAll(own);
    }
    all.removeIf(span -> text.writtenEndOf(span) > limit);
    return text.charsOf(all);
  }

  /** Leaves out a span that holds another: "kett" also starts "kettle 2" as one word. */
  private static List<Span> shortestOf(Set<String> forms, WordOffsets text) {
    List<Span> spans = new ArrayList<>();
    forms.forEach(form -> spans.addAll(text.spansOf(form)));
    spans.sort(comparingInt(Span::to).thenComparingInt(span -> -span.from()));
    List<Span> shortest = new ArrayList<>();
    for (Span span : spans) {
      if (shortest.isEmpty() || span.from() > shortest.getLast().from()) {
        shortest.add(span);
      }
    }
    return shortest;
  }
}
