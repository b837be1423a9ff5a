package tessera.store.write.version;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.time.Instant;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.config.Limits;
import tessera.store.config.VersionFloor;
import tessera.store.context.StoreContext;
import tessera.store.manifest.Manifest;

/**
 * Says when the version floor should rise, if versions are times, and asks the operator to raise it
 * if they take much room.
 *
 * <p>A floor never falls, so it goes no further than the newest version that it forgets. A clock
 * that is years ahead then refuses late operations for a while, and not new listings for years.
 */
public final class VersionFloorKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(VersionFloorKeeper.class);

  /** Each rise is a record of the whole configuration, so there are only so many in a distance. */
  private static final int STEPS_PER_DISTANCE = 16;

  /** A version that reads as an earlier time is a counter, or is in another unit. */
  private static final Instant EARLIEST_TIME = Instant.parse("2000-01-01T00:00:00Z");

  private final StoreContext context;
  private final VersionSweeper sweeper;

  private boolean hasWarned;

  public VersionFloorKeeper(StoreContext context, VersionSweeper sweeper) {
    this.context = context;
    this.sweeper = sweeper;
  }

  /** Refuses a rise into the future, which would keep every new listing out until then. */
  public static void requireNotAhead(VersionFloor old, VersionFloor next, long wallMillis) {
    long now = next.unit().versionAt(wallMillis);
    if (next.unit() != VersionFloor.Unit.NONE && next.value() > Math.max(old.value(), now)) {
      throw INVALID_REQUEST.because(
          "version_floor: is ahead of the clock, which reads %d in the version_unit %s, so it would refuse new listings"
              .formatted(now, next.unit().label()));
    }
  }

  /** Whether a floor that a builder wants is due by the primary's clock and limits too. */
  public static boolean isDue(long wanted, Limits limits, long wallMillis) {
    VersionFloor floor = limits.floor();
    return floor.value() < wanted
        && wanted <= floor.unit().versionAt(wallMillis - limits.keepDeletes().toMillis());
  }

  /** Gives the floor that is due, if a higher one is. */
  public OptionalLong review(Manifest staged) {
    long sizeBytes = staged.versionBytes();
    boolean takesMuch = sizeBytes > context.space().sharedCapacityBytes() / (hasWarned ? 5 : 4);
    if (takesMuch && !hasWarned) {
      LOG.warn(
          "Versions take {} MiB, over a quarter of the disk. Those of deleted listings stay until the version floor passes them: see --version-floor and --version-unit of `tessera set`",
          sizeBytes >> 20);
    }
    hasWarned = takesMuch;
    return objectsToClock(staged) ? OptionalLong.empty() : followClock(staged.config().limits());
  }

  /**
   * Whether a rise by the clock could pass this group's usual versions. Under a wrong unit only odd
   * ones read as times, and a floor that forgot those would refuse every new listing.
   */
  public boolean objectsToClock(Manifest state) {
    VersionFloor floor = state.config().limits().floor();
    long earliest = earliestTimeIn(floor.unit());
    long now = floor.unit().versionAt(context.jobs().wallMillis());
    return state.versions().stream().anyMatch(part -> part.live().liveCount() > 0)
        && (floor.unit() == VersionFloor.Unit.NONE
            || (floor.value() <= earliest && !sweeper.isUsual(earliest, now)));
  }

  private static long earliestTimeIn(VersionFloor.Unit unit) {
    return unit.versionAt(EARLIEST_TIME.toEpochMilli());
  }

  private OptionalLong followClock(Limits limits) {
    VersionFloor floor = limits.floor();
    if (floor.unit() == VersionFloor.Unit.NONE) {
      return OptionalLong.empty();
    }
    long distanceMillis = limits.keepDeletes().toMillis();
    long dueMillis = context.jobs().wallMillis() - distanceMillis;
    long overdue = floor.unit().versionAt(dueMillis - distanceMillis / STEPS_PER_DISTANCE);
    if (sweeper.rememberedFrom(floor.value()).anyMatch(sample -> sample.least() < overdue)) {
      long due = floor.unit().versionAt(dueMillis);
      long next = newestBelow(due, floor) + 1;
      if (next > earliestTimeIn(floor.unit())) {
        return OptionalLong.of(next);
      }
    }
    return OptionalLong.empty();
  }

  /** Those that the samples miss are left to a later rise. */
  private long newestBelow(long due, VersionFloor floor) {
    return sweeper
        .rememberedFrom(floor.value())
        .flatMapToLong(VersionSample::versions)
        .filter(version -> version < due)
        .max()
        .orElseThrow();
  }
}
