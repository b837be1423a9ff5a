package tessera.index.write;

import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;
import tessera.index.vector.VectorSource;

/**
 * The listings of a segment that is about to be written: a flush's documents, or a merge's inputs.
 * Docs are those of the output. Each ref is valid until the next call of the same method.
 */
public interface SegmentSource {
  int size();

  BytesRef id(int doc);

  BytesRef stored(int doc);

  /** Its {@link tessera.index.text.HeadlineTokens}. */
  BytesRef headline(int doc);

  OptionalLong number(Field field, int doc);

  VectorSource vectors(Field field);

  /**
   * See {@link tessera.index.listing.Listing#isLarge()}. It is asked after {@link #stored} of the
   * same doc.
   */
  boolean isLarge(int doc);

  /**
   * Returns the next {@link tessera.index.terms.Term} key in order, or null, and fills the list
   * with its postings. The key has {@linkplain tessera.index.io.ShortBytes#SLACK slack}.
   */
  @Nullable BytesRef nextTerm(PostingList postings);
}
