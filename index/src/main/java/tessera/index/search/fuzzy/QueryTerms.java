package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.Segment;
import tessera.index.text.SoughtWords;

/** A query's distinct words, with all that each stands for in one search. */
public final class QueryTerms {
  private final List<SegmentTerms> segments;
  private final List<QueryTerm> words;
  private final DocBatch batch;

  /** Whether typos and guesses count in this search. */
  private final boolean loose;

  QueryTerms(List<SegmentTerms> segments, List<QueryTerm> words, boolean loose, DocBatch batch) {
    this.batch = batch;
    this.segments = segments;
    this.words = words;
    this.loose = loose;
  }

  /** Those, as typed, that a listing of the segment at an index lacks. */
  public List<String> lackedBy(int segment, int doc) {
    List<String> lacked = new ArrayList<>();
    for (int word = 0; word < words.size(); word++) {
      if (!segments.get(segment).has(doc, word, loose)) {
        lacked.add(words.get(word).word.typed());
      }
    }
    return lacked;
  }

  /** The folded word at an index. */
  public String word(int index) {
    return words.get(index).word.word();
  }

  /** Whether a listing has the word at an index. */
  public boolean isHeldBy(int word, Segment segment, int doc) {
    return segments.get(indexOf(segment)).has(doc, word, loose);
  }

  /** The same, with no typo or guess. */
  public boolean isHeldExactlyBy(int word, Segment segment, int doc) {
    return segments.get(indexOf(segment)).has(doc, word, false);
  }

  /** The index of the last word that was typed so, or -1. */
  public int indexOfTyped(String folded) {
    int word = words.size() - 1;
    while (word >= 0 && !words.get(word).word.typed().equals(folded)) {
      word--;
    }
    return word;
  }

  /** Whether, in this search, the word at an index counts as a typo of a word of some listing. */
  public boolean isTypoOf(int word, String meant) {
    return words.get(word).isTypoOf(meant, batch);
  }

  public int count() {
    return words.size();
  }

  /** Whether typos or guesses count in this search. */
  public boolean areLoose() {
    return loose;
  }

  /** Whether they do, and a segment may have some. */
  public boolean mayBeLooseIn(Segment segment) {
    return loose && segments.get(indexOf(segment)).mayHaveInexact();
  }

  /** Keeps those of its ascending docs whose headline has every word with those. */
  public int keepLooselyInHeadline(Segment segment, int[] docs, int count) {
    return segments.get(indexOf(segment)).keepLooselyInHeadline(docs, count);
  }

  /** All that {@link #formsAmong} may find. */
  public SoughtWords soughtWords() {
    SoughtWords sought = new SoughtWords();
    words.forEach(word -> word.addTo(sought, batch));
    return sought;
  }

  /** For each, those of the words of one of a listing's texts that count towards having it. */
  public List<Set<String>> formsAmong(Set<String> ofText, Segment segment, int doc) {
    WordForms.Listing listing = new WordForms.Listing(indexOf(segment), doc);
    List<Set<String>> forms = new ArrayList<>(words.size());
    for (int word = 0; word < words.size(); word++) {
      boolean hasExactly =
          loose
              && !words.get(word).guessed.isEmpty()
              && segments.get(listing.segment()).has(doc, word, false);
      forms.add(words.get(word).formsAmong(ofText, listing, hasExactly, batch));
    }
    return forms;
  }

  private int indexOf(Segment segment) {
    int index = 0;
    while (!segments.get(index).live.segment().equals(segment)) {
      index++;
    }
    return index;
  }
}
