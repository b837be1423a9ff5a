package tessera.bench.measure;

import java.util.List;
import java.util.Map;

/**
 * What one run measured.
 *
 * @param figures by name, in the order to show them
 * @param checked how many answers were compared with the oracle's
 * @param faults how those that differ do
 */
public record Result(
    long seed,
    Map<String, Double> figures,
    List<Moment> timeline,
    int checked,
    List<String> faults) {}
