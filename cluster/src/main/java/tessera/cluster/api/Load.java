package tessera.cluster.api;

/**
 * How busy a node is with the asks of gatherers. It counts asks and not their waits, since a queue
 * of a few for each core keeps a node busy whatever they cost.
 *
 * @param light the short asks that it has lately held for each core, running or queued
 * @param heavy the same, of those that are heavy or have turned out to be
 */
public record Load(float light, float heavy, float asksPerSecond) {
  public static final Load NONE = new Load(0, 0, 0);

  private static final float FULL_LIGHT = 16;
  private static final float FULL_HEAVY = 4;

  /** Past 1, more short asks would only wait. */
  public float lightPressure() {
    return light / FULL_LIGHT;
  }

  /** The same, for asks that may be of either kind. */
  public float pressure() {
    return Math.max(lightPressure(), heavy / FULL_HEAVY);
  }

  public Load max(Load other) {
    return new Load(
        Math.max(light, other.light),
        Math.max(heavy, other.heavy),
        Math.max(asksPerSecond, other.asksPerSecond));
  }
}
