package tessera.index.segment;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;

/** A flush's documents, sorted and inverted on the heap. */
final class FlushSource implements Source {
  private final Document[] documents;
  private final TermTable terms;
  private final int[] sortedTerms;

  /** The postings of term t are entries [starts[t], starts[t + 1]). */
  private final int[] starts;

  private final int[] postings;
  private final BytesRef key = new BytesRef();
  private int termsRead;

  FlushSource(List<Document> unsorted) {
    documents = unsorted.toArray(new Document[0]);
    Arrays.sort(documents, Document.RANK_ORDER);
    int postingCount = 0;
    for (Document document : documents) {
      postingCount = Math.addExact(postingCount, document.terms().size());
    }
    terms = new TermTable(postingCount / 2);
    int[] termOfPosting = numberTerms(postingCount);
    starts = new int[terms.size() + 1];
    postings = new int[postingCount];
    groupByTerm(termOfPosting);
    sortedTerms = terms.sorted();
  }

  @Override
  public int size() {
    return documents.length;
  }

  @Override
  public BytesRef id(int position) {
    return new BytesRef(documents[position].id());
  }

  @Override
  public BytesRef stored(int position) {
    return new BytesRef(documents[position].listing().stored());
  }

  @Override
  public OptionalLong number(Field field, int position) {
    return documents[position].number(field);
  }

  @Override
  public @Nullable BytesRef nextTerm(PostingList list) {
    if (termsRead == sortedTerms.length) {
      return null;
    }
    int term = sortedTerms[termsRead++];
    list.clear();
    for (int i = starts[term]; i < starts[term + 1]; i++) {
      list.add(postings[i]);
    }
    terms.get(term, key);
    return key;
  }

  /** Returns each document's terms in turn, by their numbers in the whole flush. */
  private int[] numberTerms(int postingCount) {
    int[] numbers = new int[postingCount];
    int next = 0;
    for (Document document : documents) {
      for (int term = 0; term < document.terms().size(); term++) {
        numbers[next++] = terms.add(document.terms(), term);
      }
    }
    return numbers;
  }

  /** A counting sort. Each term's range fills from its end, which leaves its start behind. */
  private void groupByTerm(int[] termOfPosting) {
    for (int term : termOfPosting) {
      starts[term]++;
    }
    for (int term = 1; term < starts.length; term++) {
      starts[term] += starts[term - 1];
    }
    int next = termOfPosting.length;
    for (int position = documents.length - 1; position >= 0; position--) {
      Document document = documents[position];
      for (int term = document.terms().size() - 1; term >= 0; term--) {
        postings[--starts[termOfPosting[--next]]] =
            PostingList.posting(position, document.headlineBit(term));
      }
    }
  }
}
