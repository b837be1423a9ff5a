package tessera.index.updates;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import tessera.index.io.HugePages;
import tessera.index.io.NativeMemory;
import tessera.index.io.PrefetchBatch;
import tessera.index.listing.Overlay;

/**
 * Every overlay that a segment's docs have had, off the heap, in pages that are taken as it grows.
 * An entry is never written twice. It is named by its <i>stamp</i>, which is its address in words
 * of four bytes, so stamps ascend and none is 0. One thread appends.
 *
 * <pre>
 * entry = i32 stamp of the doc's entry before, or 0; i32 doc; i32 length * 256 + depth; overlay
 * </pre>
 */
final class PatchJournal {
  static final int NONE = 0;

  private static final int WORD_BYTES = Integer.BYTES;
  private static final int PREVIOUS = 0;
  private static final int DOC = 1;
  private static final int LENGTH_AND_DEPTH = 2;
  private static final int HEADER_WORDS = 3;
  private static final int MAX_DEPTH = 0xFF;
  private static final int USUAL_ENTRY_BYTES = 32;

  private static final int PAGE_WORDS_PER_DOC = 2;
  private static final int MIN_PAGE_WORDS = 1 << 10;
  private static final int MAX_PAGE_WORDS = 1 << 21;

  private final Arena arena;
  private final int pageShift;
  private volatile MemorySegment[] pages = {};
  private volatile int last = NONE;

  PatchJournal(int segmentSize, Arena arena) {
    this.arena = arena;
    int words = Math.clamp((long) PAGE_WORDS_PER_DOC * segmentSize, MIN_PAGE_WORDS, MAX_PAGE_WORDS);
    pageShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(words));
  }

  /** About how much memory the entries up to a stamp take. */
  static long bytesUpTo(int stamp) {
    return (long) stamp * WORD_BYTES;
  }

  /** The newest entry's stamp. */
  int last() {
    return last;
  }

  /** Returns the new entry's stamp. */
  int append(int doc, int previous, Overlay overlay) {
    int length = overlay.bytes().length;
    int words = wordsFor(length);
    int stamp = placeAfter(last, words);
    int page = stamp >>> pageShift;
    if (page == pages.length) {
      // An entry that is longer than a page has a larger page to itself.
      long pageWords = Math.max(1 << pageShift, offsetOf(stamp) + words);
      MemorySegment[] more = Arrays.copyOf(pages, page + 1);
      more[page] = HugePages.allocate(pageWords * WORD_BYTES, arena);
      pages = more;
    }
    MemorySegment memory = pages[page];
    int at = offsetOf(stamp);
    int depth = Math.min(MAX_DEPTH, depth(previous) + 1);
    memory.setAtIndex(JAVA_INT, at + PREVIOUS, previous);
    memory.setAtIndex(JAVA_INT, at + DOC, doc);
    memory.setAtIndex(JAVA_INT, at + LENGTH_AND_DEPTH, (length << Byte.SIZE) | depth);
    MemorySegment.copy(
        overlay.bytes(), 0, NativeMemory.of(memory), JAVA_BYTE, overlayOffset(stamp), length);
    last = stamp;
    return stamp;
  }

  /** The stamp of the entry after this one, or after {@link #NONE}. There must be one. */
  int next(int stamp) {
    int next = placeAfter(stamp, HEADER_WORDS);
    // No depth is 0, so zeros mean that the entry did not fit here.
    return read(next, LENGTH_AND_DEPTH) != 0 ? next : startOfNextPage(next);
  }

  int previous(int stamp) {
    return read(stamp, PREVIOUS);
  }

  int doc(int stamp) {
    return read(stamp, DOC);
  }

  /** How many entries of its doc lead up to this stamp, itself included. */
  int depth(int stamp) {
    return stamp == NONE ? 0 : read(stamp, LENGTH_AND_DEPTH) & MAX_DEPTH;
  }

  /** The length of the entry's overlay. */
  int length(int stamp) {
    return stamp == NONE ? 0 : read(stamp, LENGTH_AND_DEPTH) >>> Byte.SIZE;
  }

  Overlay overlay(int stamp) {
    if (stamp == NONE) {
      return Overlay.EMPTY;
    }
    byte[] bytes = new byte[length(stamp)];
    MemorySegment page = pages[stamp >>> pageShift];
    MemorySegment.copy(
        NativeMemory.of(page), JAVA_BYTE, overlayOffset(stamp), bytes, 0, bytes.length);
    return new Overlay(bytes);
  }

  /** As {@link #overlay}, with no copy on the way. */
  void copy(int stamp, int doc, PatchSet.Builder set) {
    int length = length(stamp);
    if (length > Overlay.EMPTY.bytes().length) {
      set.add(doc, pages[stamp >>> pageShift], overlayOffset(stamp), length);
    }
  }

  /** Brings some entries into the cache. Any may be {@link #NONE}, once there is a page. */
  void load(int[] stamps, int count) {
    MemorySegment[] all = pages;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      MemorySegment page = all[stamps[i] >>> pageShift];
      long start = (long) offsetOf(stamps[i]) * WORD_BYTES;
      sum += page.get(JAVA_BYTE, start);
      sum += page.get(JAVA_BYTE, Math.min(start + USUAL_ENTRY_BYTES, page.byteSize() - 1));
    }
    PrefetchBatch.keep(sum);
  }

  void addTo(PrefetchBatch prefetch, int stamp) {
    MemorySegment page = pages[stamp >>> pageShift];
    long start = (long) offsetOf(stamp) * WORD_BYTES;
    prefetch.add(page, start);
    prefetch.add(page, Math.min(start + PrefetchBatch.LINE_BYTES - 1, page.byteSize() - 1));
  }

  /** Where an entry of so many words goes, if it follows this one. */
  private int placeAfter(int stamp, int words) {
    if (stamp == NONE) {
      return 1;
    }
    int taken = wordsFor(length(stamp));
    return offsetOf(stamp) + taken + words <= 1 << pageShift
        ? stamp + taken
        : startOfNextPage(stamp);
  }

  private int startOfNextPage(int stamp) {
    return Math.addExact(stamp - offsetOf(stamp), 1 << pageShift);
  }

  private int read(int stamp, int word) {
    return pages[stamp >>> pageShift].getAtIndex(JAVA_INT, offsetOf(stamp) + word);
  }

  private long overlayOffset(int stamp) {
    return (long) (offsetOf(stamp) + HEADER_WORDS) * WORD_BYTES;
  }

  /** In words, from the start of its page. */
  private int offsetOf(int stamp) {
    return stamp & ((1 << pageShift) - 1);
  }

  private static int wordsFor(int overlayBytes) {
    return HEADER_WORDS + Math.ceilDiv(overlayBytes, WORD_BYTES);
  }
}
