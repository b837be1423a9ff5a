package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.fuzzy.SoughtTerms.Sought;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.plan.UnionPostings;

/** One way to have a word: all of some terms, or some form of each of several other words. */
final class Form {
  private static final Comparator<Postings> SHORTEST_FIRST =
      Comparator.comparingInt(Postings::size);

  // One of these two is empty.
  private final List<Sought> words;
  private final List<WordForms> parts;
  private final boolean needsHeadline;

  /** Null if it is too long. */
  final @Nullable MatchKey key;

  /** See {@link Sought#segments}. */
  final long segments;

  /** Whether all its lists are found by looking terms up, and none by a walk of the dictionary. */
  final boolean isSpeltOut;

  Form(List<Sought> words, List<WordForms> parts, boolean needsHeadline) {
    this.words = words;
    this.parts = parts;
    this.needsHeadline = needsHeadline;
    MatchKey.Builder spelling =
        MatchKey.of(MatchKey.Kind.FORM).add(2 * words.size() + (needsHeadline ? 1 : 0));
    long inAll = -1;
    boolean areSpeltOut = true;
    for (int i = 0; i < words.size(); i++) {
      words.get(i).spell(spelling);
      inAll &= words.get(i).segments();
    }
    for (int i = 0; i < parts.size(); i++) {
      spelling.add(parts.get(i).key());
      inAll &= parts.get(i).segments();
      areSpeltOut &= parts.get(i).isSpeltOut();
    }
    key = spelling.build();
    segments = inAll;
    isSpeltOut = areSpeltOut;
  }

  /** Adds the listings of the segment at an index that have it. */
  void addTo(UnionPostings holders, int index, DocBatch batch) {
    if (!SoughtTerms.includes(segments, index)) {
      return;
    }
    if (!parts.isEmpty()) {
      List<UnionPostings> each = new ArrayList<>(parts.size());
      for (int i = 0; i < parts.size(); i++) {
        each.add(parts.get(i).holdersIn(index, batch));
      }
      holders.addIntersectionOfUnions(each, needsHeadline);
    } else if (words.size() == 1 && !needsHeadline) {
      Postings list = words.getFirst().in(index);
      if (list != null) {
        holders.add(list);
      }
    } else {
      List<Postings> lists = listsOf(words, index, needsHeadline);
      if (!lists.isEmpty()) {
        lists.sort(SHORTEST_FIRST);
        holders.addIntersection(lists, needsHeadline);
      }
    }
  }

  /** Those of a phrase's words, or none if the segment at an index lacks one. */
  static List<Postings> listsOf(List<Sought> words, int index, boolean inHeadline) {
    List<Postings> lists = new ArrayList<>(words.size());
    for (int i = 0; i < words.size(); i++) {
      Postings list = words.get(i).in(index);
      if (list == null || (inHeadline && !list.hasHeadline())) {
        return List.of();
      }
      lists.add(list);
    }
    return lists;
  }
}
