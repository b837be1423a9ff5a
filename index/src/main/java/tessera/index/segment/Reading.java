package tessera.index.segment;

import java.util.ArrayList;
import java.util.List;
import tessera.index.io.CheckedBytes;

/**
 * One thread's use of some segments, whose result counts only once it is {@linkplain #confirm
 * confirmed}. Of segments that are all {@linkplain CheckedBytes#load loaded} it costs nothing.
 */
public final class Reading {
  /** What is done with the segments. */
  @FunctionalInterface
  public interface Work<T, E extends Exception> {
    T apply(List<LiveSegment> segments) throws E;
  }

  private final List<LiveSegment> segments;
  private final boolean inPlace;

  public Reading(List<LiveSegment> of) {
    inPlace = !areLoaded(of);
    segments = inPlace ? of.stream().map(LiveSegment::reader).toList() : of;
  }

  /** Does the work and confirms it. */
  public static <T, E extends Exception> T of(List<LiveSegment> segments, Work<T, E> work)
      throws E {
    Reading reading = new Reading(segments);
    try {
      return work.apply(reading.segments);
    } finally {
      // Damaged bytes can make the work throw anything, and the damage is then the true cause.
      reading.confirm();
    }
  }

  /**
   * As {@link #of}, for work that is short enough to use the {@link tessera.index.io.BlockCache}.
   */
  public static <T, E extends Exception> T briefly(List<LiveSegment> segments, Work<T, E> work)
      throws E {
    if (areLoaded(segments)) {
      return work.apply(segments);
    }
    List<CheckedBytes> begun = new ArrayList<>();
    try {
      return of(segments.stream().map(live -> briefReader(live, begun)).toList(), work);
    } finally {
      begun.forEach(CheckedBytes::end);
    }
  }

  /** The segments to read, in the order given. */
  public List<LiveSegment> segments() {
    return segments;
  }

  /** Whether any is read from its file, so that confirming costs more the more has been read. */
  public boolean isInPlace() {
    return inPlace;
  }

  /**
   * Throws {@link tessera.index.io.CorruptDataException} unless all that has been read so far was
   * sound.
   */
  public void confirm() {
    if (inPlace) {
      segments.forEach(live -> live.segment().bytes().confirm());
    }
  }

  private static LiveSegment briefReader(LiveSegment live, List<CheckedBytes> begun) {
    CheckedBytes bytes = live.segment().bytes();
    if (bytes.isLoaded() || bytes.isReader()) {
      return live;
    }
    begun.add(bytes.briefReader());
    Segment reader = Segment.open(begun.getLast(), live.segment().schema());
    return new LiveSegment(reader, live.deletes(), live.deleted(), live.patches(), live.patched());
  }

  private static boolean areLoaded(List<LiveSegment> segments) {
    for (LiveSegment live : segments) {
      if (!live.segment().bytes().isLoaded()) {
        return false;
      }
    }
    return true;
  }
}
