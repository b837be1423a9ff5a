package tessera.index.search.fuzzy;

import org.apache.lucene.util.BytesRef;
import tessera.index.io.HashIndex;
import tessera.index.segment.Lexicon;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;
import tessera.index.text.Plurals;

/** Puts guesses to the dictionary of one segment, whose words have not been learnt. */
final class DictionaryFilter implements WordFilter {
  private final Segment segment;
  private final HashIndex index;
  private final Lexicon lexicon;

  DictionaryFilter(Segment segment) {
    this.segment = segment;
    index = segment.dictionary().index();
    lexicon = new Lexicon(segment);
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
  public boolean mayHaveKey(byte[] key, int length) {
    return index.nextSlot(HashIndex.hash(key, 0, length), HashIndex.NONE) != HashIndex.NONE
        && segment.postings(Term.word(new BytesRef(key, Term.KIND_BYTES, length - Term.KIND_BYTES)))
            != null;
  }
}
