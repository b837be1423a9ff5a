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
  private final BytesRef[] ids;
  private final BytesRef[] stored;
  private final Occurrences occurrences;

  FlushSource(List<Document> unsorted) {
    documents = unsorted.toArray(new Document[0]);
    Arrays.sort(documents, Document.RANK_ORDER);
    occurrences = new Occurrences(documents);
    // Other threads made the documents, and in one short loop the cache misses on them overlap.
    ids = new BytesRef[documents.length];
    stored = new BytesRef[documents.length];
    for (int position = 0; position < documents.length; position++) {
      ids[position] = new BytesRef(documents[position].id());
      stored[position] = new BytesRef(documents[position].packed());
    }
  }

  @Override
  public int size() {
    return documents.length;
  }

  @Override
  public BytesRef id(int position) {
    return ids[position];
  }

  @Override
  public BytesRef stored(int position) {
    return stored[position];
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
    return occurrences.nextTerm(postings);
  }
}
