package tessera.index.write;

import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;
import tessera.index.vector.VectorSource;

/** A flush's documents, sorted and inverted on the heap. */
final class FlushSource implements SegmentSource {
  /** Other threads made the documents, so they are fetched ahead, this many together. */
  private static final int GROUP = 16;

  private final Document[] documents;

  /** Made when the terms are due, so that it is still in the cache as they are written. */
  private @Nullable TermOccurrences occurrences;

  FlushSource(List<Document> unsorted) {
    documents = unsorted.toArray(new Document[0]);
    ArrayUtil.introSort(documents, Document.RANK_ORDER);
  }

  @Override
  public int size() {
    return documents.length;
  }

  @Override
  public BytesRef id(int doc) {
    return new BytesRef(documents[doc].id());
  }

  @Override
  public BytesRef stored(int doc) {
    if (doc % GROUP == 0) {
      Document.fetchValues(documents, doc, Math.min(doc + GROUP, documents.length));
    }
    return documents[doc].stored();
  }

  @Override
  public BytesRef headline(int doc) {
    if (doc % GROUP == 0) {
      Document.fetchHeadlines(documents, doc, Math.min(doc + GROUP, documents.length));
    }
    return documents[doc].headline();
  }

  @Override
  public VectorSource vectors(Field field) {
    return new VectorSource.Placed(doc -> documents[doc].vector(field));
  }

  @Override
  public boolean isLarge(int doc) {
    return documents[doc].isLarge();
  }

  @Override
  public OptionalLong number(Field field, int doc) {
    return documents[doc].number(field);
  }

  @Override
  public @Nullable BytesRef nextTerm(PostingList postings) {
    if (occurrences == null) {
      occurrences = new TermOccurrences(documents);
    }
    return occurrences.nextTerm(postings);
  }
}
