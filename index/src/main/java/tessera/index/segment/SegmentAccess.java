package tessera.index.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.GracePeriods;
import tessera.index.io.Paging;
import tessera.index.io.SegmentStorage;

/**
 * One thread's use of some segments, whose result counts only once it is {@linkplain #confirm
 * confirmed}. Of segments that are all {@linkplain CheckedBytes#load loaded} it costs nothing.
 *
 * <p>It also keeps their copies from being {@linkplain CheckedBytes#unload freed} meanwhile: long
 * work holds each of them, and short work counts as one of the store's {@link GracePeriods}.
 */
public final class SegmentAccess {
  private static final SegmentCache.Key<Segment> SHARED_READER = new SegmentCache.Key<>();

  /** Nothing is ever unloaded of segments that are in no store. */
  private static final GracePeriods UNWATCHED = new GracePeriods();

  /** What is done with the segments. */
  @FunctionalInterface
  public interface Work<T, E extends Exception> {
    T apply(List<LiveSegment> segments) throws E;
  }

  private final List<LiveSegment> segments;
  private final boolean inPlace;
  private final GracePeriods visits;
  private long lastMark;

  /** Use it only during a {@link #visit}, and in a later one only unless it {@link #isStale}. */
  public SegmentAccess(List<LiveSegment> of) {
    this(of, CheckedBytes::isLoaded);
  }

  private SegmentAccess(List<LiveSegment> of, Predicate<CheckedBytes> readsCopy) {
    of.forEach(live -> live.patches().require());
    visits = visitsOf(of);
    lastMark = visits.lastMark();
    segments = of.stream().map(live -> readerUnless(readsCopy, live)).toList();
    inPlace = segments.stream().anyMatch(live -> bytesOf(live).isReader());
  }

  /** Does the work and confirms it. */
  public static <T, E extends Exception> T of(List<LiveSegment> segments, Work<T, E> work)
      throws E {
    List<CheckedBytes> held =
        segments.stream().map(SegmentAccess::bytesOf).filter(CheckedBytes::hold).toList();
    try {
      return new SegmentAccess(segments, held::contains).confirmed(work);
    } finally {
      held.forEach(CheckedBytes::release);
    }
  }

  /**
   * As {@link #of}, for work that is short enough to use the {@link tessera.index.io.BlockCache}.
   * Nothing that it is given may be used afterwards.
   */
  public static <T, E extends Exception> T briefly(List<LiveSegment> segments, Work<T, E> work)
      throws E {
    GracePeriods.Visit visit = visit(segments);
    try {
      return areLoaded(segments) ? work.apply(segments) : throughCache(segments, work);
    } finally {
      visit.end();
    }
  }

  /** Begins a short time during which no copy that is loaded now is freed, in their whole store. */
  public static GracePeriods.Visit visit(List<LiveSegment> segments) {
    for (LiveSegment live : segments) {
      live.patches().require();
    }
    return visitsOf(segments).begin();
  }

  /** The segments to read, in the order given. */
  public List<LiveSegment> segments() {
    return segments;
  }

  /** Whether any is read from its file, so that confirming costs more the more has been read. */
  public boolean isInPlace() {
    return inPlace;
  }

  /** Whether a segment has been unloaded under it, so that it must be replaced. Cheap. */
  public boolean isStale() {
    long mark = visits.lastMark();
    if (mark != lastMark && segments.stream().anyMatch(live -> bytesOf(live).wasUnloaded())) {
      return true;
    }
    lastMark = mark;
    return false;
  }

  /**
   * Throws {@link tessera.index.io.CorruptDataException} unless all that has been read so far was
   * sound.
   */
  public void confirm() {
    if (inPlace) {
      segments.forEach(live -> bytesOf(live).confirm());
    }
  }

  private <T, E extends Exception> T confirmed(Work<T, E> work) throws E {
    try {
      return work.apply(segments);
    } finally {
      // Damaged bytes can make the work throw anything, and the damage is then the true cause.
      confirm();
    }
  }

  private static <T, E extends Exception> T throughCache(
      List<LiveSegment> segments, Work<T, E> work) throws E {
    List<CheckedBytes> begun = new ArrayList<>();
    try {
      List<LiveSegment> readers = segments.stream().map(live -> briefReader(live, begun)).toList();
      return new SegmentAccess(readers, _ -> true).confirmed(work);
    } finally {
      begun.forEach(CheckedBytes::end);
    }
  }

  private static LiveSegment briefReader(LiveSegment live, List<CheckedBytes> begun) {
    CheckedBytes bytes = bytesOf(live);
    if (bytes.isLoaded() || bytes.isReader()) {
      return live;
    }
    CheckedBytes reader = bytes.briefReader();
    begun.add(reader);
    Segment shared = reader.isVisiting() ? sharedReader(live.segment()) : null;
    return live.through(shared != null ? shared : live.segment().through(reader));
  }

  /**
   * A segment that is to stay in the cache gets one reader for all searches, so that it has the
   * same derived tables as a loaded one. Null for any other, which would soon have to drop them.
   */
  private static @Nullable Segment sharedReader(Segment segment) {
    Paging paging = segment.bytes().paging();
    SegmentStorage storage = paging.storage();
    if (storage == null || paging.onDisk() != Paging.OnDisk.EVERYTHING) {
      return null;
    }
    return segment
        .cache()
        .get(SHARED_READER, () -> segment.through(segment.bytes().sharedReader(storage.tables())));
  }

  private static LiveSegment readerUnless(Predicate<CheckedBytes> readsCopy, LiveSegment live) {
    CheckedBytes bytes = bytesOf(live);
    return bytes.isReader() || readsCopy.test(bytes) ? live : live.through(live.segment().reader());
  }

  private static boolean areLoaded(List<LiveSegment> segments) {
    for (LiveSegment live : segments) {
      if (!bytesOf(live).isLoaded()) {
        return false;
      }
    }
    return true;
  }

  private static GracePeriods visitsOf(List<LiveSegment> segments) {
    SegmentStorage storage =
        segments.isEmpty() ? null : bytesOf(segments.getFirst()).paging().storage();
    return storage == null ? UNWATCHED : storage.visits();
  }

  private static CheckedBytes bytesOf(LiveSegment live) {
    return live.segment().bytes();
  }
}
