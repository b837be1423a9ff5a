package tessera.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.cluster.net.Address;
import tessera.cluster.net.PeerTls;
import tessera.cluster.secrets.SecretsFile;

/** Keeps a cluster on loopback unless its operator says otherwise. */
final class InsecureOption {
  // Keeps strangers out, for about a tenth of the searches and 6% of the primary's CPU. Off, since
  // it
  // needs a file that the operator makes, and loopback is safe enough for a trial. Turn it on for
  // any
  // other address. See journal/security.md.
  @Option(
      names = "--secrets",
      paramLabel = "FILE",
      description = "From 'secrets create': use TLS on every connection, and require API keys.")
  @Nullable Path secrets;

  // Saves that cost on a network. Off, since it opens the catalogue to all who reach it. Turn it on
  // only where nobody else can, as in a benchmark. See journal/security.md.
  @Option(
      names = "--insecure",
      description =
          "Allow addresses other than loopback without --secrets. Whoever reaches them can read and change everything.")
  boolean insecure;

  /** Call it before listening on or connecting to the addresses. */
  void permit(List<Address> addresses) throws IOException {
    if (secrets != null) {
      if (insecure) {
        throw new CommandFailure("give --secrets or --insecure, not both");
      }
      // ZooKeeper reads the file too, and would only say that it found no quorum.
      SecretsFile.read(secrets);
      return;
    }
    for (Address address : addresses) {
      if (!insecure && !address.resolve().getAddress().isLoopbackAddress()) {
        throw new CommandFailure(
            address
                + " is not a loopback address, and nothing here is encrypted or authenticated;"
                + " add --secrets FILE; or, on a network that you trust, add --insecure");
      }
    }
  }

  PeerTls peerTls() throws IOException {
    return secrets == null ? PeerTls.NONE : PeerTls.of(SecretsFile.read(secrets).authority());
  }
}
