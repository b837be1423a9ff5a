package tessera.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.net.Address;
import tessera.cluster.runtime.RunningNode;
import tessera.cluster.zookeeper.CoordinatorTls;
import tessera.index.io.HeapPages;
import tessera.index.text.Analysis;
import tessera.server.HttpServer;
import tessera.server.ListenerSettings;
import tessera.server.SecretsReloader;
import tessera.server.read.SearchLog;
import tessera.store.config.Formats;
import tessera.store.env.ThreadLoop;
import tessera.store.id.GroupId;

@Command(
    name = "node",
    sortOptions = false,
    description = "Run one node. The cluster chooses its role.")
final class NodeCommand implements Callable<Integer> {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.-]{0,63}");

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Unique in the cluster.")
  String name;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "Where it keeps its index.")
  Path data;

  @Mixin CoordinatorOptions coordinators;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where it listens for clients. Default: ${DEFAULT-VALUE}.")
  Address http = Address.loopback(7400);

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      description = "Where it listens for other nodes. Default: ${DEFAULT-VALUE}.")
  Address peer = Address.loopback(7401);

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The host at which others reach those two ports.")
  @Nullable String advertisedHost;

  @Option(
      names = "--advertise-peer",
      paramLabel = "HOST:PORT",
      description = "Where other nodes reach it, if through a proxy or NAT.")
  @Nullable Address advertisedPeer;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Standbys are placed so that any one zone can be lost.")
  String zone = "";

  @Option(
      names = "--partition",
      paramLabel = "N|primary",
      description =
          "Its partition, from 0, or the primary's group. Default: where it was, or is needed most.")
  @Nullable String partition;

  @Option(
      names = "--index-memory",
      paramLabel = "SIZE",
      description =
          "For the index, outside the heap. What does not fit stays on the disk, stored listings"
              + " first. Default: about 7/8 of the memory that the heap leaves.")
  Units.Size indexMemory = new Units.Size(ThreadLoop.usualIndexMemoryBytes());

  @Option(
      names = "--drain-delay",
      paramLabel = "DURATION",
      description =
          "How long it goes on taking requests after SIGTERM has made it unready. Default: 1s.")
  Duration drainDelay = Duration.ofSeconds(1);

  @Option(
      names = "--transient",
      description = "On SIGTERM it leaves the cluster's list, as by 'tessera remove'.")
  boolean isTransient;

  @Option(
      names = "--slow-request",
      paramLabel = "DURATION",
      description = "Log the searches that take this long to answer. Default: 250ms.")
  Duration slowRequest = SearchLog.USUAL_THRESHOLD;

  @Mixin InsecureOption insecureOption;
  @Mixin ClientTls clientTls;

  @Override
  public Integer call() throws IOException {
    Analysis.requireItsUnicode();
    insecureOption.permit(List.of(http, peer));
    insecureOption.permit(coordinators.addresses);
    CoordinatorTls tls = coordinators.tls(insecureOption.secrets);
    var options =
        new RunningNode.Options(
            settings(),
            data,
            indexMemory.bytes(),
            peer,
            insecureOption.peerTls(),
            coordinators.addresses,
            tls);
    // The HTTP server starts last, and a node that cannot have it must not join first.
    http.requireFree();
    try (SecretsReloader reloader =
            clientTls.start(
                insecureOption.secrets, http, List.of(advertised(http), advertisedHttp()));
        var node = RunningNode.start(options);
        var server = HttpServer.start(listenerSettings(reloader), node.service(), node::io)) {
      LoggerFactory.getLogger(NodeCommand.class)
          .info("{} listens for clients on {} and for nodes on {}", name, http, peer);
      server.setSlowThreshold(slowRequest);
      HeapPages.keepBacked();
      coordinators.secureOwnership(tls, insecureOption.secrets, data);
      awaitSignal();
      server.drain(drainDelay);
      if (isTransient) {
        node.delistOnClose();
      }
    } catch (InterruptedException signal) { // While it was starting, or again.
    }
    LoggerFactory.getLogger(NodeCommand.class).info("{} has stopped", name);
    return 0;
  }

  private void awaitSignal() {
    try {
      Thread.currentThread().join();
    } catch (InterruptedException signal) {
      LoggerFactory.getLogger(NodeCommand.class).info("{} is draining", name);
    }
  }

  private ListenerSettings listenerSettings(@Nullable SecretsReloader reloader)
      throws UnknownHostException {
    return reloader == null
        ? ListenerSettings.open(http.resolve())
        : reloader.listenerSettings(http.resolve());
  }

  static void requireName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new CommandFailure(
          "a node's name is 1 to 64 letters, digits, dots, hyphens and underscores");
    }
  }

  NodeSettings settings() throws UnknownHostException {
    requireName(name);
    if (drainDelay.compareTo(HttpServer.LONGEST_DRAIN_DELAY) > 0) {
      throw new CommandFailure(
          "--drain-delay may be up to " + Units.format(HttpServer.LONGEST_DRAIN_DELAY));
    }
    if (http.equals(peer)) {
      throw new CommandFailure("--http and --peer must differ");
    }
    return new NodeSettings(
        name,
        (advertisedPeer != null ? advertisedPeer : advertised(peer)).toString(),
        advertisedHttp().toString(),
        zone,
        TuningProperties.read(System.getProperties()),
        Formats.Range.THIS_RELEASE,
        chosenPartition());
  }

  private OptionalInt chosenPartition() {
    if (partition == null) {
      return OptionalInt.empty();
    }
    if (partition.equals("primary")) {
      return OptionalInt.of(GroupId.NO_PARTITION);
    }
    if (!partition.matches("[0-9]{1,3}")) {
      throw new CommandFailure("--partition is a partition's number, from 0, or 'primary'");
    }
    return OptionalInt.of(Integer.parseInt(partition));
  }

  /** Every client learns this from the cluster, so it must be one that every client can use. */
  private Address advertisedHttp() throws UnknownHostException {
    Address named = advertised(http);
    if (named.fitsInUrl()) {
      return named;
    }
    InetAddress ip = named.resolve().getAddress();
    if (ip.isLoopbackAddress() && !http.resolve().getAddress().isLoopbackAddress()) {
      throw new CommandFailure(
          named.host()
              + " cannot be the host of a URL, and here it stands for loopback; --advertise an IP address or another name");
    }
    return new Address(ip, http.port());
  }

  private Address advertised(Address bound) throws UnknownHostException {
    if (advertisedHost == null && bound.resolve().getAddress().isAnyLocalAddress()) {
      throw new CommandFailure("others cannot connect to " + bound + "; add --advertise HOST");
    }
    return new Address(requireNonNullElse(advertisedHost, bound.host()), bound.port());
  }
}
