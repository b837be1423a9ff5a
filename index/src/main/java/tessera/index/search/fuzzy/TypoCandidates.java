package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.SoughtWords;

/** The words that a typed word may be a slip for. */
final class TypoCandidates extends WordExpansion {
  /** So few are looked up in every segment at once, which lets most segments be ruled out. */
  private static final int FEW = 5;

  private final List<Term> terms;
  private final int count;
  private final TermFinder finder;

  /** Made for the first highlight. */
  private @Nullable Set<String> words;

  TypoCandidates(SoughtTerms sought, List<Term> terms, UnionScratch scratch) {
    super(sought.view, scratch);
    this.terms = terms;
    List<Term> indexed = sought.indexed(terms);
    count = indexed.size();
    finder = terms.size() > FEW ? TermFinder.of(view, indexed) : TermFinder.ofEach(view, indexed);
  }

  boolean includes(String word) {
    if (words == null) {
      words = terms.stream().map(TypoCandidates::textOf).collect(toSet());
    }
    return words.contains(word);
  }

  void addTo(SoughtWords sought) {
    terms.forEach(term -> sought.add(textOf(term)));
  }

  static String textOf(Term word) {
    byte[] key = word.key();
    return new String(key, Term.KIND_BYTES, key.length - Term.KIND_BYTES, UTF_8);
  }

  /** Adds the listings of the segment at an index that have any of them. */
  void addTo(UnionPostings holders, int index) {
    if (terms.size() > FEW) {
      addLater(holders, index);
      return;
    }
    for (int term = 0; term < count; term++) {
      Postings list = finder.postings(index, term);
      if (list != null) {
        holders.add(list);
      }
    }
  }

  @Override
  WordLists find(int index) {
    finder.findEachIn(index);
    return WordLists.ofTerms(finder, index, count, scratch);
  }
}
