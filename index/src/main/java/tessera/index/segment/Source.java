package tessera.index.segment;

import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;

/**
 * The listings of a segment that is about to be written: a flush's documents, or a merge's inputs.
 * Positions are those of the output. Each ref is valid until the next call of the same method.
 */
interface Source {
  int size();

  BytesRef id(int position);

  BytesRef stored(int position);

  OptionalLong number(Field field, int position);

  /** See {@link tessera.index.listing.Listing#isLarge}. */
  boolean isLarge(int position);

  /** Returns the next {@link Term} key in order, or null, and fills the list with its postings. */
  @Nullable BytesRef nextTerm(PostingList postings);
}
