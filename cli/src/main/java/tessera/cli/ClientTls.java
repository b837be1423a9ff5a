package tessera.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.cluster.net.Address;
import tessera.cluster.secrets.SecretsFile;
import tessera.server.SecretsReloader;
import tessera.server.ServerCertificate;

/** The options that choose the certificate which a node shows its clients. */
final class ClientTls {
  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Show clients this PEM chain. Default: one signed by the secrets' authority.")
  @Nullable Path chain;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its private key, in PEM.")
  @Nullable Path key;

  @Option(
      names = "--tls-name",
      split = ",",
      paramLabel = "HOST",
      description = "Further names for the default certificate, such as a load balancer's.")
  List<String> names = new ArrayList<>();

  /** Null without secrets. The node listens at one address, and is advertised at the others. */
  @Nullable SecretsReloader start(
      @Nullable Path secrets, Address listening, List<Address> advertised) throws IOException {
    if (secrets == null) {
      if (chain != null || key != null || !names.isEmpty()) {
        throw new CommandFailure("--tls-cert, --tls-key and --tls-name need --secrets");
      }
      return null;
    }
    if (chain != null && key != null) {
      return new SecretsReloader(secrets, new ServerCertificate.Given(chain, key));
    }
    if (chain != null || key != null) {
      throw new CommandFailure("give both --tls-cert and --tls-key");
    }
    var authority = SecretsFile.read(secrets).authority();
    return new SecretsReloader(
        secrets, new ServerCertificate.Own(authority, hosts(listening, advertised)));
  }

  private Set<String> hosts(Address listening, List<Address> advertised) throws IOException {
    Set<String> hosts = new LinkedHashSet<>();
    advertised.forEach(address -> hosts.add(address.host()));
    hosts.add("localhost");
    names.forEach(name -> hosts.add(name.strip()));
    InetAddress bound = listening.resolve().getAddress();
    if (bound.isAnyLocalAddress()) {
      NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .forEach(address -> hosts.add(address.getHostAddress()));
    } else {
      hosts.addAll(List.of(listening.host(), bound.getHostAddress()));
    }
    return hosts;
  }
}
