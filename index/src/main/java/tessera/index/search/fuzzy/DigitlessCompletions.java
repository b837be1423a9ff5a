package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tessera.index.postings.Postings;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.WordIterator;
import tessera.index.text.SoughtWords;

/**
 * The words with any of some guessed starts. Those with a digit are left out, since the {@link
 * Vocabulary} lacks them, and so cannot vouch that it has given all their starts.
 */
final class DigitlessCompletions extends WordExpansion {
  private final List<BytesRef> starts;

  /** The same, as the searched fields have them. */
  private final List<BytesRef> indexed;

  DigitlessCompletions(SoughtTerms terms, List<String> starts, UnionScratch scratch) {
    super(terms.view, scratch);
    this.starts = starts.stream().map(BytesRef::new).toList();
    indexed =
        terms.searched.areAll()
            ? this.starts
            : starts.stream()
                .flatMap(start -> terms.searched.indexed(start).stream())
                .map(BytesRef::new)
                .toList();
  }

  boolean includes(String word) {
    BytesRef utf8 = new BytesRef(word);
    return word.chars().noneMatch(letter -> letter >= '0' && letter <= '9')
        && starts.stream().anyMatch(start -> StringHelper.startsWith(utf8, start));
  }

  void addTo(SoughtWords sought) {
    starts.forEach(start -> sought.addStart(start.utf8ToString()));
  }

  void spell(MatchKey.Builder spelling) {
    spelling.add(indexed.size());
    indexed.forEach(start -> spelling.add(start.bytes, start.offset, start.length));
  }

  @Override
  WordLists find(int index) {
    List<Postings> lists = new ArrayList<>();
    for (BytesRef start : indexed) {
      new WordIterator(view.segments().get(index).segment()).gatherWithoutDigits(start, lists::add);
    }
    return WordLists.of(lists, scratch);
  }
}
