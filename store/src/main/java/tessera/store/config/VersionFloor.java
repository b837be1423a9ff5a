package tessera.store.config;

import java.util.Locale;

/**
 * The version below which absent listings are forgotten, and what cannot be judged is refused.
 *
 * @param value it starts at 0 and only rises, since nothing brings back what it has forgotten
 * @param since the seq that its last rise took
 * @param unit unless it is {@link Unit#NONE}, the primary raises the floor by its clock
 */
public record VersionFloor(long value, long since, Unit unit) {
  public static final VersionFloor INITIAL = new VersionFloor(0, 0, Unit.NONE);

  /** So many versions of one size are not odd, however many others there are. */
  public static final int MANY_VERSIONS = 100;

  /** What versions count since 1970, if they are times. The log holds a unit's place here. */
  public enum Unit {
    NONE,
    S,
    MS,
    US,
    NS;

    /** As the API and the commands write it. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** The version of a time. It is 0 if versions are not times. */
    public long versionAt(long wallMillis) {
      return switch (this) {
        case NONE -> 0;
        case S -> wallMillis / 1_000;
        case MS -> wallMillis;
        case US -> wallMillis * 1_000;
        case NS -> wallMillis * 1_000_000;
      };
    }
  }
}
