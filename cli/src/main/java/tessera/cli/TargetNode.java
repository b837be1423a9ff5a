package tessera.cli;

import java.io.IOException;
import java.io.InterruptedIOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.cluster.net.Address;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The node that a command talks to. */
final class TargetNode {
  interface Request {
    Reply send(NodeClient client) throws IOException;
  }

  @Option(
      names = "--to",
      required = true,
      paramLabel = "HOST:PORT",
      description = "A node's HTTP address.")
  Address address;

  @Mixin CredentialOptions login;

  private @Nullable String clusterId;

  /** The answer, if the request succeeded. */
  JsonNode ask(Request request) throws IOException {
    try (NodeClient client = connect()) {
      return require(client, request).json();
    } catch (JacksonException e) {
      throw notANode();
    }
  }

  /** All of a command's clients keep to the cluster that had the address when it began. */
  NodeClient connect() throws IOException {
    var client = new NodeClient(address.toString(), login.credentials());
    try {
      if (clusterId == null) {
        clusterId = require(client, NodeClient::status).json().path("cluster_id").stringValue(null);
      }
      client.keepTo(clusterId);
      return client;
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /** Such a node names no cluster, and refuses a client that keeps to one. */
  boolean hasNoState() throws IOException {
    try (var client = new NodeClient(address.toString(), login.credentials())) {
      return require(client, NodeClient::status).json().path("cluster_id").isNull();
    }
  }

  /** The reply, if the request succeeded. */
  Reply require(NodeClient client, Request request) throws IOException {
    try {
      Reply reply = request.send(client);
      if (!reply.isOk()) {
        throw new CommandFailure(describe(reply));
      }
      return reply;
    } catch (JacksonException e) {
      throw notANode();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (SSLException e) {
      throw new IOException(
          "no TLS with " + address + ", which must run with --secrets and be trusted by --ca", e);
    } catch (IOException e) {
      throw new IOException("no answer from " + address, e);
    }
  }

  String describe(Reply refusal) {
    return "%s answered %s %s: %s"
        .formatted(address, refusal.status(), refusal.code(), refusal.detail());
  }

  private CommandFailure notANode() {
    return new CommandFailure(address + " is not a Tessera node's HTTP address");
  }
}
