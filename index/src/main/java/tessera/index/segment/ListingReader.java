package tessera.index.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.io.MappedReads;
import tessera.index.io.PrefetchBatch;
import tessera.index.listing.Overlay;
import tessera.index.listing.Projection;

/**
 * Reads stored listings that lie anywhere in any segments, in the order in which they were added.
 * One thread reuses it.
 *
 * <p>A listing is two cache misses away, one for its address and one for its bytes, and so is its
 * overlay. Taking each step for a group of listings at a time lets those misses overlap. So do the
 * reads of those that are on the disk.
 */
public final class ListingReader {
  /** Few enough that what is fetched for them stays in the processor's first cache. */
  public static final int GROUP = 32;

  /** A wait for the disk takes far longer than fetching them into that cache again. */
  private static final int GROUP_FROM_DISK = 512;

  /** More might push each other out of a small cache of listings. */
  private static final long MAX_BYTES_AHEAD = 1 << 20;

  /** The processor fetches the rest of a longer listing by itself. */
  private static final int LINES_PER_LISTING = 8;

  private final PrefetchBatch prefetch = new PrefetchBatch();
  private final BytesRefBuilder written = new BytesRefBuilder();
  private @Nullable LiveSegment[] segments = new LiveSegment[GROUP];
  private int[] docs = new int[GROUP];

  /** For each listing of the present group, null if it is in memory. */
  private final @Nullable ColdListing[] cold = new ColdListing[GROUP];

  private boolean hasUnread;
  private int count;
  private int current = -1;

  /** How many listings of these segments are best {@linkplain #fetchAhead fetched} at a time. */
  public static int groupFor(List<LiveSegment> segments) {
    return areInMemory(segments) ? GROUP : GROUP_FROM_DISK;
  }

  /** False if reading one of their stored listings may have to wait for the disk. */
  public static boolean areInMemory(List<LiveSegment> segments) {
    for (int i = 0; i < segments.size(); i++) {
      if (segments.get(i).segment().bytes().paging().hasMissedLately()) {
        return false;
      }
    }
    return true;
  }

  public void add(LiveSegment live, int doc) {
    if (count == docs.length) {
      docs = Arrays.copyOf(docs, 2 * count);
      segments = Arrays.copyOf(segments, 2 * count);
    }
    segments[count] = live;
    docs[count++] = doc;
  }

  /** Moves to the next listing, and says whether there was one. */
  public boolean next() {
    if (++current >= count) {
      return false;
    }
    if (current % GROUP == 0) {
      fetchOrThrow(current, Math.min(count, current + GROUP), true);
    }
    return true;
  }

  /**
   * Null if the present listing is in memory. Otherwise a caller that must not wait can have it
   * read later, in place of asking for it as {@link #written}.
   */
  public @Nullable ColdListing cold() {
    return cold[current % GROUP];
  }

  /**
   * Only brings them into the cache, for a caller that reads them in its own way, and forgets them.
   * There should be no more than {@link #groupFor} gives.
   *
   * @param whole false if only their overlays will be read
   */
  public void fetchAhead(boolean whole) {
    List<ColdListing> unread = new ArrayList<>();
    long unreadBytes = 0;
    for (int from = 0; from < count && unreadBytes < MAX_BYTES_AHEAD; from += GROUP) {
      fetchOrThrow(from, Math.min(count, from + GROUP), whole);
      for (int i = 0; hasUnread && i < GROUP; i++) {
        ColdListing listing = cold[i];
        if (listing != null && unreadBytes < MAX_BYTES_AHEAD) {
          unread.add(listing);
          unreadBytes += listing.sizeBytes();
        }
      }
    }
    if (!unread.isEmpty()) {
      ColdListing.readAll(unread);
    }
    clear();
  }

  /** The present listing as its segment has it, until the next call. It may wait for the disk. */
  public BytesRef written() {
    ColdListing own = cold();
    if (own != null) {
      if (!own.isRead()) {
        readColdFrom(current % GROUP);
      }
      return own.written();
    }
    segment(current).segment().stored(docs[current], written);
    return written.get();
  }

  /** What its snapshot lays over the present listing. */
  public Overlay overlay() {
    return segment(current).overlay(docs[current]);
  }

  /** The same, with the listing's vectors if they are to be written. */
  public Overlay overlayFor(Projection fields) {
    return fields.hasVector()
        ? overlay().then(segment(current).segment().vectorsOf(docs[current]))
        : overlay();
  }

  /** Forgets the listings, and lets go of their segments. */
  public void clear() {
    Arrays.fill(segments, 0, count, null);
    Arrays.fill(cold, null);
    prefetch.clear();
    count = 0;
    current = -1;
  }

  /** Reads the group's next cold listings together, and lets go of the earlier ones. */
  private void readColdFrom(int first) {
    Arrays.fill(cold, 0, first, null);
    List<ColdListing> unread = new ArrayList<>();
    long unreadBytes = 0;
    for (int i = first; i < GROUP && unreadBytes < MAX_BYTES_AHEAD; i++) {
      ColdListing listing = cold[i];
      if (listing != null) {
        unread.add(listing);
        unreadBytes += listing.sizeBytes();
      }
    }
    ColdListing.readAll(unread);
  }

  private void fetchOrThrow(int from, int to, boolean whole) {
    Arrays.fill(cold, null);
    hasUnread = false;
    try {
      fetch(from, to, whole);
    } catch (InternalError fault) {
      throw damageAmong(from, to, fault);
    }
  }

  private void fetch(int from, int to, boolean whole) {
    for (int i = from; i < to; i++) {
      if (whole) {
        segment(i).segment().listings().addStart(docs[i], prefetch);
      }
      segment(i).patches().addHead(docs[i], prefetch);
    }
    prefetch.fetch();
    for (int i = from; i < to; i++) {
      // The first line of each comes first, since it also misses the page tables.
      if (whole) {
        StoredListings listings = segment(i).segment().listings();
        cold[i - from] = listings.cold(docs[i]);
        hasUnread |= cold[i - from] != null;
        listings.addLines(docs[i], 0, 1, prefetch);
      }
      segment(i).patches().addOverlay(docs[i], prefetch);
    }
    prefetch.fetch();
    for (int i = from; whole && i < to; i++) {
      segment(i).segment().listings().addLines(docs[i], 1, LINES_PER_LISTING, prefetch);
    }
    prefetch.fetch();
  }

  /** A fault does not say where it was, but reading each listing will. */
  private CorruptDataException damageAmong(int from, int to, InternalError fault) {
    CorruptDataException unplaced = MappedReads.damage(CorruptDataException.SOME_FILE, fault);
    try {
      for (int i = from; i < to; i++) {
        segment(i).segment().stored(docs[i], written);
      }
      return unplaced;
    } catch (CorruptDataException placed) {
      return placed;
    }
  }

  private LiveSegment segment(int index) {
    return Objects.requireNonNull(segments[index]);
  }
}
