package tessera.index.search.answer;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Overlay;
import tessera.index.listing.Projection;
import tessera.index.segment.ColdListing;

/**
 * The hits that were left out of an answer because they are on the disk. A thread that must not
 * wait writes all the rest, and another reads these together and fills them in. The snapshot must
 * stay pinned until then.
 */
public final class DeferredHits {
  /** Many such answers may be waiting, so each is kept small. A larger one gets no gaps. */
  private static final int MAX_BYTES = 256 << 10;

  private record DeferredHit(int offset, ColdListing listing, Overlay overlay, Projection fields) {}

  private final List<DeferredHit> gaps = new ArrayList<>();
  private int listingBytes;

  public boolean isEmpty() {
    return gaps.isEmpty();
  }

  /** Whether an answer of this length, with these gaps, is small enough to wait in a queue. */
  public boolean mayWait(int answerBytes) {
    return answerBytes + listingBytes <= MAX_BYTES;
  }

  /** Waits for the disk, and appends the whole answer. */
  public void fill(BytesRef written, BytesRefBuilder json) {
    ColdListing.readAll(gaps.stream().map(DeferredHit::listing).toList());
    int done = 0;
    for (DeferredHit gap : gaps) {
      json.append(written.bytes, written.offset + done, gap.offset - done);
      gap.fields.write(gap.listing.written(), gap.overlay, json);
      done = gap.offset;
    }
    json.append(written.bytes, written.offset + done, written.length - done);
  }

  /** Notes that a hit belongs at an offset of the answer, unless that has grown too large. */
  boolean leave(int offset, ColdListing listing, Overlay overlay, Projection fields) {
    if (!mayWait(offset + listing.sizeBytes())) {
      return false;
    }
    listingBytes += listing.sizeBytes();
    return gaps.add(new DeferredHit(offset, listing, overlay, fields));
  }
}
