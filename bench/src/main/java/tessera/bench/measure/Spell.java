package tessera.bench.measure;

import java.util.List;
import java.util.Map;

/** What one stretch of unchanging traffic measured. */
record Spell(Map<String, Double> figures, List<Moment> timeline) {
  /** NaN for one that it does not have. */
  double figure(String name) {
    return figures.getOrDefault(name, Double.NaN);
  }
}
