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
  private final Occurrences occurrences;
  private final BytesRef key = new BytesRef();
  private int nextOccurrence;

  FlushSource(List<Document> unsorted) {
    documents = unsorted.toArray(new Document[0]);
    Arrays.sort(documents, Document.RANK_ORDER);
    occurrences = new Occurrences(documents);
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
    return new BytesRef(documents[position].packed());
  }

  @Override
  public boolean isLarge(int position) {
    return documents[position].listing().isLarge();
  }

  @Override
  public OptionalLong number(Field field, int position) {
    return documents[position].number(field);
  }

  @Override
  public @Nullable BytesRef nextTerm(PostingList postings) {
    if (nextOccurrence == occurrences.size()) {
      return null;
    }
    postings.clear();
    occurrences.key(nextOccurrence, key);
    nextOccurrence = occurrences.addPostings(nextOccurrence, postings);
    return key;
  }
}
