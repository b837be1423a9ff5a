package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.io.DiskRead;
import tessera.index.io.Paging;

/**
 * A stored listing that is not in memory. It needs nothing of its segment but the file, so any
 * thread may read it for as long as a snapshot keeps that open.
 */
public final class ColdListing {
  /** Thrown in place of a wait for the disk, within {@link #withoutWaiting}. */
  public static final class WouldWait extends RuntimeException {
    private static final long serialVersionUID = 1;

    WouldWait() {
      super(null, null, false, false);
    }
  }

  private static final ScopedValue<Boolean> MAY_WAIT = ScopedValue.newInstance();

  private final String segmentName;
  private final Paging paging;
  private final int doc;
  private final long offset;

  private final int sizeBytes;

  /** The listing and its checksum. It takes no room until it is to be read. */
  private byte[] bytes = BytesRef.EMPTY_BYTES;

  private boolean isRead;

  ColdListing(String segmentName, Paging paging, int doc, long offset, int sizeBytes) {
    this.segmentName = segmentName;
    this.paging = paging;
    this.doc = doc;
    this.offset = offset;
    this.sizeBytes = sizeBytes;
  }

  /** Does some work, for a thread that others depend on. It may throw {@link WouldWait}. */
  public static void withoutWaiting(Runnable work) {
    ScopedValue.where(MAY_WAIT, false).run(work);
  }

  /** Waits while the disk reads them together, verifies them, and caches them for later readers. */
  public static void readAll(List<ColdListing> listings) {
    if (!MAY_WAIT.orElse(true)) {
      throw new WouldWait();
    }
    listings.forEach(each -> each.bytes = new byte[each.sizeBytes]);
    DiskRead.all(
        listings.stream()
            .map(each -> each.paging.read(each.offset, MemorySegment.ofArray(each.bytes)))
            .toList());
    for (ColdListing each : listings) {
      StoredListings.verify(each.segmentName, each.doc, each.bytes, each.bytes.length);
      each.isRead = true;
      each.paging.cache().put(each.paging.keyOf(each.doc), new BytesRef(each.bytes));
    }
  }

  public int sizeBytes() {
    return sizeBytes;
  }

  boolean isRead() {
    return isRead;
  }

  /** The listing as its segment has it, once it has been {@linkplain #readAll read}. */
  public BytesRef written() {
    if (!isRead) {
      throw new IllegalStateException("listing " + doc + " has not been read");
    }
    return new BytesRef(bytes, 0, bytes.length - Integer.BYTES);
  }
}
