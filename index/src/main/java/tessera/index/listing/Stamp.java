package tessera.index.listing;

import static java.util.Comparator.comparingLong;
import static java.util.Comparator.nullsFirst;

import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A version, and the record that brought it if it came from a feed.
 *
 * <p>A stored stamp only rises, by version, time, log and offset, and is never below one that it
 * was compared with and that came in its log's order. So a record that comes again loses.
 */
public record Stamp(long version, @Nullable Origin origin) {
  static final Stamp NONE = new Stamp(Operation.UNVERSIONED, null);

  private static final Comparator<@Nullable Origin> ORIGINS =
      nullsFirst(
          comparingLong(Origin::time)
              .thenComparingLong(Origin::log)
              .thenComparingLong(Origin::offset));

  /**
   * What takes the stored stamp's place, or null if this one is not newer. A record that is known
   * to be later wins though its time is earlier, and is raised to the stored one's.
   */
  @Nullable Stamp over(Stamp stored) {
    Origin other = stored.origin;
    boolean isAbove = isAbove(stored);
    if (origin == null || other == null || (version != stored.version && !origin.overrides())) {
      return isAbove && !wasFormerlyBelow(stored) ? this : null;
    }
    if (isAbove) {
      return origin.log() == other.log() && origin.offset() < other.offset() ? null : this;
    }
    return origin.follows(other) ? raisedAbove(stored) : null;
  }

  private boolean wasFormerlyBelow(Stamp stored) {
    return stored.origin == null && formerly() >= 0 && formerly() <= stored.version;
  }

  private long formerly() {
    return origin == null ? Operation.UNVERSIONED : origin.formerly();
  }

  /** Why it would lose to the stored one though it is the later, if that can be told. */
  Optional<String> conflictWith(Stamp stored) {
    if (isBelowAnotherKind(stored)) {
      return Optional.of("the listing has a higher version of another kind");
    }
    return origin != null
            && stored.origin != null
            && origin.reusesOffsetBefore(stored.origin)
            && isAbove(stored)
            && over(stored) == null
        ? Optional.of(
            "the listing has an older record from the later offset %d, of time %d, so its log has gone back"
                .formatted(stored.origin.offset(), stored.origin.ownTime()))
        : Optional.empty();
  }

  /** Whether this is a feed's own version, and loses to one that a connector made of a time. */
  private boolean isBelowAnotherKind(Stamp stored) {
    return version < stored.version
        && origin != null
        && !origin.overrides()
        && stored.origin != null
        && stored.origin.overrides();
  }

  /** For a stamp that is known to be no older. */
  Stamp raisedAbove(Stamp older) {
    Origin other = older.origin;
    if (origin == null || other == null || isAbove(older)) {
      return this;
    }
    return new Stamp(older.version, origin.raisedAbove(other));
  }

  boolean isAbove(Stamp other) {
    return version == other.version
        ? ORIGINS.compare(origin, other.origin) > 0
        : version > other.version;
  }

  /** Whether {@code or_equal} takes the two for one write. */
  boolean equalsStored(Stamp stored) {
    Origin other = stored.origin;
    if (origin == null || other == null) {
      return stored.version == (formerly() >= 0 ? formerly() : version);
    }
    return origin.log() == other.log()
        && origin.offset() == other.offset()
        && (version == stored.version || origin.overrides());
  }

  /**
   * The stamp to store if this record is newer but changes nothing, and otherwise the stored one.
   * That is so of a producer's repeat, and of a tie with a write of no feed while the listing is
   * absent.
   */
  Stamp passing(Stamp stored, boolean listingExists) {
    if (origin == null || version != stored.version) {
      return stored;
    }
    Origin other = stored.origin;
    boolean changesNothing =
        other == null
            ? !listingExists
            : origin.checksum() != 0 && origin.checksum() == other.checksum();
    Stamp next = changesNothing ? over(stored) : null;
    return next == null ? stored : next;
  }
}
