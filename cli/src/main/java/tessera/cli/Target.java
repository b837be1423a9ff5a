package tessera.cli;

import java.io.IOException;
import java.io.InterruptedIOException;
import picocli.CommandLine.Option;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.cluster.net.Address;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The node that a command talks to. */
final class Target {
  interface Request {
    Reply send(NodeClient client) throws IOException;
  }

  @Option(
      names = "--to",
      required = true,
      paramLabel = "HOST:PORT",
      description = "A node's HTTP address.")
  Address address;

  /** The answer, if the request succeeded. */
  JsonNode ask(Request request) throws IOException {
    try (var client = new NodeClient(address.toString())) {
      Reply reply = request.send(client);
      if (!reply.isOk()) {
        throw new Failure(
            "%s answered %s %s: %s"
                .formatted(address, reply.status(), reply.code(), reply.detail()));
      }
      return reply.json();
    } catch (JacksonException e) {
      throw new Failure(address + " is not a Tessera node's HTTP address");
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("no answer from " + address, e);
    }
  }
}
