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
    List<Contender> contenders = new ArrayList<>();
    contenders.add(rig.tessera("tessera", Rig.HOME, rig.javaOptions));
    peers.forEach(
        peer ->
            contenders.add(
                new Contender(
                    peer.name().toLowerCase(Locale.ROOT), peerJavaOptions, starter(peer))));
    if (checkout != null) {
      contenders.add(rig.tessera("other", checkout, peerJavaOptions));
    }
    if (contenders.size() == 1) {
      throw new ParameterException(rig.spec.commandLine(), "Give --against or --against-checkout");
    }
    return rig.alternate(contenders, rounds, traffic);
  }

  private Rig.Starter starter(Peer peer) {
    return (http, site) ->
        switch (peer) {
          case OPENSEARCH ->
              OpenSearchEngine.start(
                  http, site, Rig.HOME, alone ? 0 : rig.replicas, prefixLetters, peerJavaOptions);
          case LUCENE -> LuceneEngine.start(http, site, Rig.HOME, peerJavaOptions);
        };
  }
}
