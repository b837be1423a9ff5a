package tessera.store.write.version;

import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Refusal;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.store.manifest.Manifest;
import tessera.store.segment.StoredSegment;
import tessera.store.write.DiskState;

/**
 * Bounds the share of the disk that absent listings take, with their deletes and held patches. Only
 * the version floor frees that room, so past the share more are refused. Belongs to one job.
 */
final class TombstoneLimit {
  /** A part is weighed in so many ranges of rows, each judged by its first. */
  private static final int RANGES = 256;

  /** What a row takes beside its id and its versions. */
  private static final int ROW_OVERHEAD_BYTES = 16;

  private static final long UNWEIGHED = -1;

  /** How much of the disk a line may fill. Those of a smaller share cannot keep the others out. */
  enum Share {
    OF_ABSENT_ID(1 / 3.0),

    /** The put that a filter keeps out stands for a put and the delete of its listing. */
    OF_LATE_PUT_OF_KNOWN_ID(0.45),

    OF_REMOVAL(0.5);

    private final double ofDisk;

    Share(double ofDisk) {
      this.ofDisk = ofDisk;
    }
  }

  private final Manifest base;
  private final DiskState disk;
  private final long versionBytes;
  private long absentBytes = UNWEIGHED;

  TombstoneLimit(Manifest base, DiskState disk) {
    this.base = base;
    this.disk = disk;
    this.versionBytes = base.versionBytes();
  }

  /**
   * For a line with which a flush has added so much. A short disk has a rule of its own for
   * deletes, which are what makes room there.
   */
  void admit(int line, long addedBytes, Share share) {
    if (!disk.takesOnlyDeletes()) {
      requireAtMost((long) (share.ofDisk * (double) disk.capacityBytes()) - addedBytes, line);
    }
  }

  /** Or new listings could make the disk short again and again, until their deletes filled it. */
  void admitNewListing(int line) {
    requireAtMost(disk.capacityBytes() / 3 * 2, line);
  }

  private void requireAtMost(long sizeBytes, int line) {
    if (versionBytes > sizeBytes && absentBytes() > sizeBytes) {
      throw Refusal.Code.UNAVAILABLE.because(
          "line %d: remembered deletes take their share of the disk; free it with `tessera set --version-floor` or `--version-unit`, or add space"
              .formatted(line));
    }
  }

  private long absentBytes() {
    if (absentBytes == UNWEIGHED) {
      absentBytes = base.versions().stream().mapToLong(TombstoneLimit::absentBytesOf).sum();
    }
    return absentBytes;
  }

  private static long absentBytesOf(StoredSegment part) {
    double share =
        SegmentAccess.briefly(List.of(part.live()), read -> absentShare(read.getFirst()));
    return (long) (share * (double) part.part().lengthBytes());
  }

  private static double absentShare(LiveSegment rows) {
    Segment segment = rows.segment();
    int step = Math.ceilDiv(segment.size(), RANGES);
    var id = new BytesRefBuilder();
    long allBytes = 0;
    long absentBytes = 0;
    for (int from = 0; from < segment.size(); from += step) {
      int to = Math.min(segment.size(), from + step);
      segment.id(from, id);
      long sizeBytes =
          segment.storedBytes(from, to) + (long) (to - from) * (id.length() + ROW_OVERHEAD_BYTES);
      allBytes += sizeBytes;
      if (rows.isLive(from) && segment.rank(from) != VersionTable.NOT_DELETED) {
        absentBytes += sizeBytes;
      }
    }
    return (double) absentBytes / (double) Math.max(1, allBytes);
  }
}
