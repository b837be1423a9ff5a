package tessera.index.segment;

import tessera.index.listing.Overlay;
import tessera.index.updates.Patches;

/**
 * Which overlays a listing takes in place. Otherwise it is indexed again, with the same answers.
 * The rules bound memory, and the work of an old snapshot.
 */
public final class PatchPolicy {
  /** Each patch copies its listing's whole overlay, and so does each hit. */
  private static final int MAX_OVERLAY_BYTES = 4096;

  /**
   * The most entries that an old snapshot walks to read one listing. It also moves the hottest
   * listings out of large segments, whose journals they would fill.
   */
  private static final int MAX_DEPTH = 64;

  // A journal that merges have failed to fold stops growing here.
  private static final long MAX_JOURNAL_BYTES_PER_LISTING = 256;
  private static final long SPARE_JOURNAL_BYTES = 16 << 20;

  /** About half of what its stamps can name. */
  private static final long MAX_JOURNAL_BYTES = 4L << 30;

  private PatchPolicy() {}

  /**
   * The journal that is worth a rewrite of a segment of this size: about two patches a listing. It
   * is at most half of what the journal may take, so patches stay cheap while that runs.
   */
  public static long journalBytesWorthRewrite(int segmentSize) {
    return Math.min(MAX_JOURNAL_BYTES_PER_LISTING * segmentSize, MAX_JOURNAL_BYTES) / 2;
  }

  /** Whether a live listing takes this on top of what it has. */
  public static boolean allows(LiveSegment live, int doc, Overlay overlay) {
    Patches patches = live.patches();
    long room = SPARE_JOURNAL_BYTES + 2 * journalBytesWorthRewrite(live.segment().size());
    return live.journalBytes() < room
        // The limit on a listing's size can only be checked against the whole of it.
        && !live.segment().isLarge(doc)
        && patches.depth(doc, live.patched()) < MAX_DEPTH
        && patches.overlayBytes(doc, live.patched()) + overlay.bytes().length <= MAX_OVERLAY_BYTES;
  }
}
