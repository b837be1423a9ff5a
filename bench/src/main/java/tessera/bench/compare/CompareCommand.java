package tessera.bench.compare;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import tessera.bench.compare.Rig.Contender;
import tessera.bench.engine.LuceneEngine;
import tessera.bench.engine.OpenSearchEngine;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Load;
import tessera.bench.measure.Mix;

/** {@code tessera-bench compare}. */
@Command(
    name = "compare",
    sortOptions = false,
    description = "Runs Tessera and its peers in turn, on the same cores, data and traffic.")
public final class CompareCommand implements Callable<Integer> {
  enum Peer {
    OPENSEARCH,
    LUCENE
  }

  @Option(
      names = "--against",
      split = ",",
      paramLabel = "PEER",
      description = "opensearch or lucene.")
  List<Peer> peers = new ArrayList<>();

  @Option(names = "--against-checkout", paramLabel = "DIR", description = "Another Tessera.")
  @Nullable Path checkout;

  @Option(names = "--against-java-options", description = "For the peer's servers.")
  String peerJavaOptions = "";

  @Option(
      names = "--against-prefixes",
      paramLabel = "LETTERS",
      description = "Have OpenSearch index the starts of words, up to so long.")
  int prefixLetters;

  @Option(
      names = "--against-alone",
      description = "Give OpenSearch no replica, to save disk. Its primary takes the searches.")
  boolean alone;

  @Option(names = "--runs", description = "Of each.")
  int rounds = 3;

  @Mixin LoadOptions traffic;
  @Mixin Rig rig;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Load load = traffic.load(0, 1);
    Catalogue catalogue = load.catalogue();
    if (!peers.isEmpty() && catalogue.mix().hasPages()) {
      throw new ParameterException(rig.spec.commandLine(), "Only Tessera takes shop and bazaar");
    }
    if (peers.contains(Peer.LUCENE) && catalogue.mix() == Mix.MARKET) {
      throw new ParameterException(rig.spec.commandLine(), "Lucene needs --workload reference");
    }
    List<Contender> contenders = new ArrayList<>();
    contenders.add(rig.tessera("tessera", Rig.HOME, rig.javaOptions, catalogue));
    peers.forEach(
        peer ->
            contenders.add(
                new Contender(
                    peer.name().toLowerCase(Locale.ROOT),
                    peerJavaOptions,
                    starter(peer, catalogue))));
    if (checkout != null) {
      contenders.add(rig.tessera("other", checkout, peerJavaOptions, catalogue));
    }
    if (contenders.size() == 1) {
      throw new ParameterException(rig.spec.commandLine(), "Give --against or --against-checkout");
    }
    Runs runs = rig.alternate(contenders, rounds, traffic.describe(), Rig.Trial.of(load));
    return rig.report(runs, Table.brief(runs));
  }

  private Rig.Starter starter(Peer peer, Catalogue catalogue) {
    return (http, site) ->
        switch (peer) {
          case OPENSEARCH ->
              OpenSearchEngine.start(
                  http,
                  site,
                  Rig.HOME,
                  alone ? 0 : rig.replicas,
                  prefixLetters,
                  peerJavaOptions,
                  catalogue.schema());
          case LUCENE -> LuceneEngine.start(http, site, Rig.HOME, peerJavaOptions);
        };
  }
}
