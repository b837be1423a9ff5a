package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tessera.index.search.plan.DocBatch;

/** A query's distinct words, with all that each stands for in one search. */
public final class SoughtWords {
  private final List<SegmentTerms> segments;
  private final List<QueryTerm> words;
  private final DocBatch batch;

  /** Whether typos and guesses count in this search. */
  private final boolean loose;

  SoughtWords(List<SegmentTerms> segments, List<QueryTerm> words, boolean loose, DocBatch batch) {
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

  /** For each, those of a text's words that count as having it. There may be none. */
  public List<Set<String>> formsAmong(Set<String> ofText) {
    return words.stream().map(word -> word.formsAmong(ofText, loose, batch)).toList();
  }
}
