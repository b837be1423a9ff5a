package tessera.index.write;

import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;

/** A flush's documents, sorted and inverted on the heap. */
final class FlushSource implements SegmentSource {
  private final Document[] documents;
  private final BytesRef[] ids;
  private final BytesRef[] stored;
  private final Occurrences occurrences;

  FlushSource(List<Document> unsorted) {
    documents = unsorted.toArray(new Document[0]);
    ArrayUtil.introSort(documents, Document.RANK_ORDER);
    occurrences = new Occurrences(documents);
    // Other threads made the documents, and in one short loop the cache misses on them overlap.
    ids = new BytesRef[documents.length];
    stored = new BytesRef[documents.length];
    for (int doc = 0; doc < documents.length; doc++) {
      ids[doc] = new BytesRef(documents[doc].id());
      stored[doc] = new BytesRef(documents[doc].packed());
    }
  }

  @Override
  public int size() {
    return documents.length;
  }

  @Override
  public BytesRef id(int doc) {
    return ids[doc];
  }

  @Override
  public BytesRef stored(int doc) {
    return stored[doc];
  }

  @Override
  public boolean isLarge(int doc) {
    return documents[doc].listing().isLarge();
  }

  @Override
  public OptionalLong number(Field field, int doc) {
    return documents[doc].number(field);
  }

  @Override
  public @Nullable BytesRef nextTerm(PostingList postings) {
    return occurrences.nextTerm(postings);
  }
}
