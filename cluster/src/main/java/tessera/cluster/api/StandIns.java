package tessera.cluster.api;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The HTTP addresses of nodes that can answer a read in this one's place, such as the partitions'
 * nodes that serve and run the previous release.
 *
 * @param fit those that are ready and near
 * @param takeReads whether this node must pass its reads to them, as when some partition has no
 *     node of its own release
 */
public record StandIns(List<String> fit, List<String> others, boolean takeReads) {
  public static final StandIns NONE = new StandIns(List.of(), List.of(), false);

  public boolean has(String address) {
    return fit.contains(address) || others.contains(address);
  }

  /** One of the best that have not been tried. */
  public Optional<String> choose(Collection<String> tried, RandomGenerator random) {
    return Stream.of(fit, others)
        .map(tier -> tier.stream().filter(address -> !tried.contains(address)).toList())
        .filter(left -> !left.isEmpty())
        .findFirst()
        .map(left -> left.get(random.nextInt(left.size())));
  }
}
