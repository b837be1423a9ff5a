package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.listing.StoredText;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;
import tessera.index.terms.Term;
import tessera.index.text.PhraseSieve;
import tessera.index.text.TextPattern;

/**
 * The docs of one segment for which a condition on words holds. A list says neither which field has
 * a word nor where. So the lists give candidates, and unless that settles it, each candidate's
 * stored text is read. See journal/words-by-field.md.
 */
final class TextFilter implements DocFilter {
  /** One for each word. Every doc that passes is in them all. */
  final List<Clause> candidates = new ArrayList<>();

  /** The fewest docs that the lists of one word hold, among which are all that pass. */
  private List<Postings> cover = List.of();

  private final Condition.Text condition;
  private final ConditionFilters segment;

  TextFilter(Condition.Text condition, ConditionFilters segment) {
    this.condition = condition;
    this.segment = segment;
    for (List<List<String>> spellings : condition.pattern().allSpellings()) {
      if (condition.pattern().needsNoWord() || !addWord(spellings)) {
        break;
      }
    }
  }

  boolean passesNone() {
    return cover.isEmpty() && !condition.pattern().needsNoWord();
  }

  /** Empty if no doc passes, or if any may. */
  List<Postings> cover() {
    return cover;
  }

  @Override
  public int keep(int[] docs, int count) {
    int kept = DocFilter.keepAll(candidates, docs, count);
    return condition.readsListings() ? keepByText(docs, kept) : kept;
  }

  /** As {@link #keep}, for docs that are in all the {@link #candidates}. */
  int keepByText(int[] docs, int count) {
    if (count == 0) {
      return 0;
    }
    TextVerdicts.Known known = TextVerdicts.of(segment.view(), segment.live().segment(), condition);
    byte[] verdicts = known.of(docs, count);
    int[] unread = new int[count];
    int unreadCount = 0;
    for (int i = 0; i < count; i++) {
      unread[unreadCount] = docs[i];
      unreadCount += verdicts[i] == TextVerdicts.UNKNOWN ? 1 : 0;
    }
    int passed =
        segment
            .batch()
            .text()
            .keep(segment.live(), this::holdsFor, unread, unreadCount, segment.context());
    int kept = 0;
    for (int i = 0, next = 0; i < count; i++) {
      int verdict = verdicts[i];
      if (verdict == TextVerdicts.UNKNOWN) {
        verdict = next < passed && unread[next] == docs[i] ? 1 : 0;
        next += verdict;
        known.put(docs[i], verdict);
      }
      docs[kept] = docs[i];
      kept += verdict;
    }
    return kept;
  }

  private boolean holdsFor(BytesRef stored) {
    StoredText text = segment.batch().text().stored;
    BytesRef json = text.read(stored, condition.fields());
    PhraseSieve sieve = condition.pattern().sieve();
    if (sieve != null && !sieve.mayBeIn(json)) {
      return false;
    }
    List<TextPattern.Value> values = condition.valuesOf(text::of);
    return condition.listsSuffice()
        ? condition.pattern().passesCheck(values)
        : condition.pattern().isIn(values);
  }

  /** Returns false if no doc has it. */
  private boolean addWord(List<List<String>> spellings) {
    UnionPostings holders = new UnionPostings(segment.live().segment().size(), segment.batch());
    List<Postings> leads = new ArrayList<>(1);
    boolean areSingle = true;
    for (List<String> parts : spellings) {
      List<Postings> lists = listsOf(parts);
      if (!lists.isEmpty()) {
        holders.addIntersection(lists, condition.needsHeadline());
        leads.add(lists.getFirst());
        areSingle &= lists.size() == 1;
      }
    }
    if (candidates.stream().allMatch(other -> other.size() > holders.size())) {
      cover = leads;
    }
    if (leads.size() == 1 && areSingle) {
      candidates.add(
          condition.needsHeadline()
              ? new Clause.InHeadline(leads.getFirst())
              : new Clause.Listed(leads.getFirst()));
    } else {
      candidates.add(holders);
    }
    return !leads.isEmpty();
  }

  /** Shortest first; none if the segment lacks one. */
  private List<Postings> listsOf(List<String> words) {
    List<Postings> lists = new ArrayList<>(words.size());
    for (String word : words) {
      Postings list = segment.live().segment().postings(Term.word(new BytesRef(word)));
      if (list == null || (condition.needsHeadline() && !list.hasHeadline())) {
        return List.of();
      }
      lists.add(list);
    }
    lists.sort(Comparator.comparingInt(Postings::size));
    return lists;
  }
}
