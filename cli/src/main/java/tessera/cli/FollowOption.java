package tessera.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.client.NodeClient;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Source;
import tessera.cluster.net.Address;
import tools.jackson.databind.JsonNode;

/** Makes a new cluster the follower of a running one. */
final class FollowOption {
  @Option(
      names = "--follow",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Copy the cluster that has these HTTP addresses, and follow it. It must have the same --secrets.")
  List<Address> addresses = List.of();

  /** Asks each of the addresses in turn. Null if there are none. */
  @Nullable Source findSource(@Nullable Path secrets) throws IOException {
    IOException failure = null;
    for (Address address : addresses) {
      try {
        return ask(address, secrets);
      } catch (CommandFailure | IOException unanswered) {
        failure = new IOException("cannot follow " + address, unanswered);
      }
    }
    if (failure != null) {
      throw failure;
    }
    return null;
  }

  void requireAgreement(ClusterRecord existing) {
    if (!addresses.isEmpty() && existing.source() == null) {
      throw new CommandFailure(
          "the cluster already exists, and is no follower; nothing was changed");
    }
  }

  private static Source ask(Address address, @Nullable Path secrets) throws IOException {
    JsonNode answer = nodeAt(address, secrets).ask(NodeClient::asSource);
    return new Source(
        Long.parseLong(answer.path("id").asString()),
        Long.parseLong(answer.path("cluster_id").asString()),
        answer.path("partitions").asInt(),
        answer.path("peers").valueStream().map(JsonNode::asString).toList());
  }

  /** The secrets are enough, whatever certificate the source shows its own clients. */
  private static TargetNode nodeAt(Address address, @Nullable Path secrets) throws IOException {
    var node = new TargetNode();
    node.address = secrets == null ? address : address.byIp();
    node.login = new CredentialOptions();
    node.login.secrets = secrets;
    node.login.asksAsANode = true;
    return node;
  }
}
