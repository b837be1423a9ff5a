package tessera.index.search.fuzzy;

import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.TermFinder;
import tessera.index.segment.WordIterator;
import tessera.index.terms.Term;
import tessera.index.text.Plurals;

/** Puts guesses to the dictionary of one segment, whose words have not been learnt. */
final class DictionaryFilter implements WordFilter {
  private final LiveSegment live;
  private final WordIterator lexicon;

  DictionaryFilter(LiveSegment live) {
    this.live = live;
    lexicon = new WordIterator(live.segment());
  }

  /** The dictionary has only singulars, so near a word's end it cannot tell what may follow. */
  @Override
  public long nextLetters(char[] start, int length, long hash, int more) {
    if (length == 0) {
      return ANY_LETTER;
    }
    String text = new String(start, 0, length);
    int settled = Plurals.settledLength(text, more);
    if (!lexicon.seekStart(new BytesRef(text.substring(0, settled)))) {
      return 0;
    }
    return settled < length ? ANY_LETTER : lexicon.nextLetters() | Plurals.firstChanged(more);
  }

  @Override
  public long fillers(long hash) {
    return ANY_LETTER;
  }

  @Override
  public void prefetch(long[] hashes, int count) {}

  @Override
  public boolean mayHaveSpelling(long hash) {
    return true;
  }

  @Override
  public void sift(List<Term> guesses, Set<Term> found) {
    TermFinder finder = TermFinder.ofEach(List.of(live), guesses);
    for (int i = 0; i < guesses.size(); i++) {
      if (finder.postings(0, i) != null) {
        found.add(guesses.get(i));
      }
    }
  }
}
