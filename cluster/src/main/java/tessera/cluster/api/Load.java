package tessera.cluster.api;

/**
 * How busy a node is with the asks of gatherers. It counts asks and not their waits, since a queue
 * of a few for each core keeps a node busy whatever they cost.
 *
 * @param light the short asks that it has lately held for each core, running or queued
 * @param heavy the same, of those that are heavy or have turned out to be
 * @param isQueueStanding whether short asks have waited without a break for some time
 */
public record Load(float light, float heavy, float asksPerSecond, boolean isQueueStanding) {
  public static final Load NONE = new Load(0, 0, 0, false);

  private static final float FULL_LIGHT = 16;
  private static final float FULL_HEAVY = 4;

  /** Past 1, more short asks would only wait. A queue that a brief stall left is no such sign. */
  public float lightPressure() {
    return isQueueStanding ? light / FULL_LIGHT : Math.min(1, light / FULL_LIGHT);
  }

  /** The same, for asks that may be of either kind. */
  public float pressure() {
    return Math.max(lightPressure(), heavy / FULL_HEAVY);
  }

  public Load max(Load other) {
    Load fuller = lightPressure() >= other.lightPressure() ? this : other;
    return new Load(
        fuller.light,
        Math.max(heavy, other.heavy),
        Math.max(asksPerSecond, other.asksPerSecond),
        fuller.isQueueStanding);
  }
}
