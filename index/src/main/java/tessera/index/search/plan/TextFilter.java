package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.listing.StoredText;
import tessera.index.search.request.Condition;
import tessera.index.text.TextPattern;

/**
 * The docs of one segment for which a condition on words holds. The lists give candidates, and
 * unless that settles it, each candidate's stored text is read. See journal/words-by-field.md.
 */
record TextFilter(Condition.Text condition, ConditionFilters segment, TextLists lists)
    implements DocFilter {
  TextFilter(Condition.Text condition, ConditionFilters segment) {
    this(condition, segment, new TextLists(condition, segment));
  }

  @Override
  public int keep(int[] docs, int count) {
    int kept = DocFilter.keepAll(lists.candidates, docs, count);
    return condition.readsListings() ? keepByText(docs, kept) : kept;
  }

  /** As {@link #keep}, for docs that are in all the {@link TextLists#candidates}. */
  int keepByText(int[] docs, int count) {
    if (count == 0) {
      return 0;
    }
    TextVerdicts.Known known = TextVerdicts.of(segment.view(), segment.live().segment(), condition);
    int[] unread = Arrays.copyOf(docs, count);
    int certain = lists.keepCertain(unread, count);
    byte[] verdicts = new byte[count];
    for (int i = 0, next = 0; i < count; i++) {
      boolean isCertain = next < certain && unread[next] == docs[i];
      next += isCertain ? 1 : 0;
      verdicts[i] = isCertain ? 1 : TextVerdicts.UNKNOWN;
    }
    known.fill(verdicts, docs);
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
    List<TextPattern.Value> values = condition.valuesOf(field -> text.of(stored, field));
    return condition.listsSuffice()
        ? condition.pattern().hasSequence(values)
        : condition.pattern().isIn(values);
  }
}
