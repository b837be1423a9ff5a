package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;

/** All that one segment's lists say about a condition on words. */
final class TextLists {
  /** One for each word, and one for any pairs. Every doc that passes is in them all. */
  final List<Clause> candidates = new ArrayList<>();

  private final Condition.Text condition;
  private final ConditionFilters segment;
  private UnionPostings narrowest;
  private @Nullable UnionPostings certain;
  private int nextTerm;

  TextLists(Condition.Text condition, ConditionFilters segment) {
    this.condition = condition;
    this.segment = segment;
    narrowest = emptyUnion();
    for (List<List<String>> spellings : condition.pattern().words()) {
      addWord(spellings);
      if (narrowest.isEmpty()) {
        return;
      }
    }
    if (!narrowest.isEmpty() && condition.terms().pairCount() > 0) {
      addPairs(condition.terms().pairCount());
    }
  }

  /** The shortest lists that hold all the docs that pass. Empty if none does. */
  List<Postings> cover() {
    return narrowest.leads();
  }

  /** The smallest of the candidates. */
  UnionPostings narrowest() {
    return narrowest;
  }

  /** Keeps those of the candidates that pass without being read, where others must be. */
  int keepCertain(int[] docs, int count) {
    return certain == null ? 0 : certain.keep(docs, count);
  }

  private void addWord(List<List<String>> spellings) {
    boolean needsHeadline = condition.terms().needsHeadline();
    UnionPostings holders = emptyUnion();
    for (List<String> parts : spellings) {
      if (condition.searched().haveOwnLists()) {
        List<List<Postings>> each = new ArrayList<>(parts.size());
        parts.forEach(_ -> each.add(nextLists(condition.searched().listsPerWord())));
        holders.addIntersectionOfAny(each, false);
      } else {
        addIfAll(nextLists(parts.size()), parts.size(), needsHeadline, holders);
      }
    }
    add(holders);
  }

  /** See {@link tessera.index.text.TokenPairs}, of which the firm ones have the headline bit. */
  private void addPairs(int count) {
    UnionPostings holders = emptyUnion();
    UnionPostings firm = count > 1 && condition.listsSuffice() ? emptyUnion() : null;
    for (int field = 0; field < condition.searched().fields().size(); field++) {
      List<Postings> pairs = nextLists(count);
      if (firm != null && pairs.size() == count) {
        firm.addWhereInHeadline(pairs.getLast(), List.copyOf(pairs.subList(0, count - 1)));
      }
      addIfAll(pairs, count, false, holders);
    }
    certain = firm;
    add(holders);
  }

  private static void addIfAll(
      List<Postings> lists, int wanted, boolean inHeadline, UnionPostings holders) {
    if (lists.size() == wanted) {
      lists.sort(Comparator.comparingInt(Postings::size));
      holders.addIntersection(lists, inHeadline);
    }
  }

  private void add(UnionPostings holders) {
    if (candidates.stream().allMatch(other -> other.size() > holders.size())) {
      narrowest = holders;
    }
    candidates.add(holders.simplified());
  }

  private List<Postings> nextLists(int count) {
    nextTerm += count;
    return segment
        .keywordLists()
        .of(condition.terms().all(), nextTerm - count, count, segment.live());
  }

  private UnionPostings emptyUnion() {
    return new UnionPostings(segment.live().segment().size(), segment.batch());
  }
}
