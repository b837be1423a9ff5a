package tessera.store.round;

import tessera.store.id.Epoch;
import java.util.stream.Stream;
import java.util.List;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Config;

/** What every group of a partitioned cluster has alike, at the end of one round. */
public record SharedState(
    long round,
    long seq,
    long servedMillis,
    List<InheritedTerm> inherited,
    List<RoundTerm> terms,
    List<AncestorCluster> ancestors,
    Config config) {
  /**
   * The next state, in which no earlier seq has an epoch, so that no token of one is honoured.
   */
  public SharedState afterSalvage(long firstSeq) {
    Epoch last = terms.getLast().epoch();
    Stream<RoundTerm> added = Stream.of(new RoundTerm(Epoch.NONE, 1), new RoundTerm(last, firstSeq));
    return new SharedState(round, firstSeq, servedMillis, inherited, Stream.concat(terms.stream(), added).toList(),
        ancestors.stream().map(each -> new AncestorCluster(each.clusterId(), 0)).toList(), config);
  }

  public List<Long> ancestorIds() {
    return ancestors.stream().map(AncestorCluster::clusterId).toList();
  }
}
