package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import tessera.index.schema.Field;
import tessera.index.segment.ColumnValues;
import tessera.index.segment.LiveSegment;

/**
 * Counts the groups of some matches, until they are enough. A listing's <i>group</i> is its least
 * value of a field. One that has none is a group by itself.
 */
public final class GroupCount {
  private static final int MAX_RUN = 256;

  /** The values are kept, so it stops once they take this much. */
  private final long maxBytes;

  private final ColumnValues values;
  private final int enough;
  private final long enoughListings;
  private final DocBatch batch;
  private final BytesRefHash names = new BytesRefHash();
  private long sizeBytes;
  private int unnamed;
  private long listings;

  /** For so few groups that their bytes need no bound. */
  public GroupCount(Field field, int enough, long enoughListings, DocBatch batch) {
    this(field, enough, enoughListings, Long.MAX_VALUE, batch);
  }

  public GroupCount(Field field, int enough, long enoughListings, long maxBytes, DocBatch batch) {
    values = new ColumnValues(field);
    this.enough = enough;
    this.enoughListings = enoughListings;
    this.maxBytes = maxBytes;
    this.batch = batch;
  }

  /** Takes matches that it has not had, and returns whether it wants no more. */
  public boolean add(Matches part) {
    int want = DocBatch.FIRST_WANT;
    for (int next = part.plan.start(); next < part.plan.end() && !isEnough() && !isTooLarge(); ) {
      next = part.read(next, part.plan.end(), want, batch);
      want = DocBatch.nextWant(want);
      for (int from = 0; from < batch.count && !isEnough() && !isTooLarge(); ) {
        int run = Math.clamp(2L * (enough - groups()) + listings / 4, 1, MAX_RUN);
        from +=
            addFirst(
                part.plan.live(),
                Arrays.copyOfRange(batch.docs, from, Math.min(batch.count, from + run)));
      }
    }
    return isEnough() || isTooLarge();
  }

  public boolean isEnough() {
    return groups() >= enough || listings >= enoughListings;
  }

  public boolean isTooLarge() {
    return sizeBytes > maxBytes;
  }

  public int groups() {
    return names.size() + unnamed;
  }

  public long listings() {
    return listings;
  }

  /** Those of the groups that have a value. */
  public List<BytesRef> names() {
    return IntStream.range(0, names.size()).mapToObj(i -> names.get(i, new BytesRef())).toList();
  }

  /** Returns how many of the docs it has added. */
  @SuppressWarnings("ReferenceEquality") // Neighbours with the same values share a list.
  private int addFirst(LiveSegment live, int[] docs) {
    List<List<BytesRef>> all = values.of(live, docs, docs.length);
    for (int i = 0; i < all.size(); i++) {
      List<BytesRef> own = all.get(i);
      if (own.isEmpty()) {
        unnamed++;
      } else if ((i == 0 || own != all.get(i - 1)) && names.add(own.getFirst()) >= 0) {
        sizeBytes += own.getFirst().length;
      }
    }
    listings += all.size();
    return all.size();
  }
}
