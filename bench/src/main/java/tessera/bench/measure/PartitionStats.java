package tessera.bench.measure;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import tessera.bench.engine.Engine.Place;
import tessera.bench.engine.Engine.Stats;

/** Adds up what the nodes of several partitions say of their segments. */
final class PartitionStats {
  private PartitionStats() {}

  /**
   * Counts one node of each partition: its builder, or another if that does not answer. The count
   * of segments and the dead share are those of the mean partition, and the merge debt is the
   * worst.
   */
  static Stats of(List<Stats> servers, List<Place> places) {
    Map<Integer, Stats> byPartition = new TreeMap<>();
    for (int i = 0; i < places.size(); i++) {
      Place place = places.get(i);
      if (place.partition().isPresent()) {
        byPartition.merge(
            place.partition().getAsInt(),
            servers.get(i),
            (chosen, next) ->
                answered(next) && (place.leads() || !answered(chosen)) ? next : chosen);
      }
    }
    Collection<Stats> all = byPartition.values();
    return new Stats(
        Double.NaN,
        Double.NaN,
        Double.NaN,
        Double.NaN,
        sum(all, Stats::segments) / all.size(),
        sum(all, Stats::listings),
        sum(all, Stats::deadShare) / all.size(),
        sum(all, Stats::indexBytes),
        sum(all, Stats::fileBytes),
        all.stream()
            .mapToDouble(Stats::mergeDebt)
            .filter(debt -> debt >= 0)
            .max()
            .orElse(Double.NaN),
        Double.NaN);
  }

  private static boolean answered(Stats server) {
    return !Double.isNaN(server.segments());
  }

  private static double sum(Collection<Stats> all, ToDoubleFunction<Stats> figure) {
    return all.stream().mapToDouble(figure).sum();
  }
}
