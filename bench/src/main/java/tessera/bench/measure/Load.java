package tessera.bench.measure;

import java.time.Duration;
import java.util.regex.Pattern;

/**
 * What one driver sends in a run. An infinite rate means flat out.
 *
 * @param batchSize updates in a request; 0 for the workload's own sizes
 * @param updatesInFlight when flat out; 0 for the engine's own choice
 * @param queryClass the only class of query to send, or an empty string for all
 * @param steady whether the workload's swells and rushes are left out
 * @param ramps whether the market's rates rise from nothing over two thirds of the warm-up
 * @param besides what runs beside the searches
 * @param features what is timed afterwards, while the updates go on
 * @param slice which of the drivers this is, from 0. The first loads the catalogue.
 */
public record Load(
    Catalogue catalogue,
    double updatesPerSecond,
    int batchSize,
    int updatesInFlight,
    double searchesPerSecond,
    String queryClass,
    boolean steady,
    boolean ramps,
    Besides besides,
    Features features,
    Duration warmUp,
    Duration duration,
    int slice,
    int slices) {
  /**
   * The slowest requests. Counts are of those running at once, over all replicas.
   *
   * @param exportRate the listings a second at which each export is read
   * @param checkedPerSecond searches that are sent only to be checked in full, and are not timed
   */
  public record Besides(
      int exports, double exportRate, int heavySearches, double checkedPerSecond) {}

  /** The features whose whole names match, each for so long. */
  public record Features(Pattern names, Duration each) {
    public static final Features NONE = new Features(Pattern.compile(""), Duration.ZERO);
  }

  /** The same at other rates, for other times. What runs beside the searches stops with them. */
  Load at(double updates, double searches, Duration newWarmUp, Duration newDuration) {
    return new Load(
        catalogue,
        updates,
        batchSize,
        updatesInFlight,
        searches,
        queryClass,
        steady,
        ramps,
        searches > 0 ? besides : new Besides(0, besides.exportRate, 0, 0),
        features,
        newWarmUp,
        newDuration,
        slice,
        slices);
  }
}
