package tessera.bench.search;

import java.util.SplittableRandom;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tessera.bench.workload.Workload;

/**
 * The reference listings as an index holds them after long use: in segments of every size, some
 * deleted, and many with a price or stock that has changed since they were written.
 */
public record Catalogue(int listings, int segments) {
  /** Each segment is this much of the one before. */
  private static final double SIZE_RATIO = 0.7;

  private static final double DELETED_SHARE = 0.10;
  private static final double REPRICED_SHARE = 0.30;
  private static final double RESTOCKED_SHARE = 0.25;

  /** What has become of a listing. */
  public record Fate(boolean deleted, long cents, long stock) {}

  public Workload workload() {
    return new Workload(1, listings);
  }

  /** The number of a segment's first listing. The segment after the last gives the end. */
  public int first(int segment) {
    double share = (1 - Math.pow(SIZE_RATIO, segment)) / (1 - Math.pow(SIZE_RATIO, segments));
    return segment + (int) ((listings - segments) * share);
  }

  /** New values are drawn as the reference workload's patches draw them. */
  public static Fate fate(BytesRef id, long cents, long stock) {
    SplittableRandom r = new SplittableRandom(StringHelper.murmurhash3_x86_32(id, 0));
    long newCents = Math.max(49, Math.round(cents * r.nextDouble(0.95, 1.05)));
    long newStock = r.nextDouble() < 0.15 ? 0 : (long) Math.pow(501, r.nextDouble());
    return new Fate(
        r.nextDouble() < DELETED_SHARE,
        r.nextDouble() < REPRICED_SHARE ? newCents : cents,
        r.nextDouble() < RESTOCKED_SHARE ? newStock : stock);
  }
}
