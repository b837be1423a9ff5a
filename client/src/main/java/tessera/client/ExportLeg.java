package tessera.client;

import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/** The part of an export that one node sends, as typed lines. */
final class ExportLeg implements AutoCloseable {
  private static final String LISTING = "{\"listing\":";
  private static final String VERSIONS = "{\"versions\":";

  private static final String DELETED = "{\"deleted\":";
  private static final String EARLY = ",\"early\":";

  sealed interface Line {}

  record Item(Listing listing) implements Line {}

  record Cursor(String text) implements Line {}

  record Done() implements Line {}

  final NodeState node;
  final long snapshot;
  final String token;
  private final Export response;
  private String upcoming = "";
  private boolean closed;

  /** Takes over the response, and the node's count of exports. */
  private ExportLeg(NodeState node, Export response) throws IOException {
    this.node = node;
    this.response = response;
    JsonNode opening = parse(readLine());
    this.snapshot = opening.required("snapshot").asLong();
    this.token = opening.required("token").asString();
  }

  static ExportLeg open(Transport transport, NodeState node, Query query, Duration silence)
      throws IOException {
    // It is taken as whole only at its done line.
    Request request = Request.export(query.toString()).safeBehindProxies("exports");
    Export response = transport.stream(node.address, request, silence);
    try {
      Optional<Reply> refusal = response.refusal();
      if (refusal.isPresent()
          && transport.identity.of(refusal.get()) == ClusterIdentity.Origin.FOREIGN) {
        throw new IOException(transport.identity.describeStranger(node.address));
      }
      if (refusal.isPresent()) {
        throw new RefusedException(node.address, refusal.get());
      }
      var leg = new ExportLeg(node, response);
      if (transport.identity.ofToken(leg.token) == ClusterIdentity.Origin.FOREIGN) {
        throw new IOException(transport.identity.describeStranger(node.address));
      }
      return leg;
    } catch (IOException | RuntimeException e) {
      response.close();
      throw e;
    }
  }

  /** Throws an error line as a {@link RefusedException}. */
  Line next() throws IOException {
    String line = upcoming.isEmpty() ? readLine() : upcoming;
    upcoming = "";
    if (line.startsWith(LISTING) || line.startsWith(VERSIONS) || line.startsWith(DELETED)) {
      // A proxy may end a cut response as if it were whole. Another line proves that this one is.
      upcoming = readLine();
      return new Item(listing(line));
    }
    JsonNode json = parse(line);
    if (json.has("error")) {
      JsonNode problem = json.path("error");
      throw new RefusedException(node.address, problem.path("status").asInt(), problem);
    }
    if (json.has("early")) {
      // An absent listing, and before it on the line the cursor that follows it.
      int cursorEnd = line.indexOf(EARLY);
      upcoming = line.substring(0, cursorEnd) + "}";
      return new Item(listing(line.substring(cursorEnd + EARLY.length(), line.length() - 1)));
    }
    if (json.has("deleted_filter")) {
      upcoming = Reply.JSON.createObjectNode().set("cursor", json.path("cursor")).toString();
      String id = json.path("deleted_filter").toString();
      return new Item(
          new Listing(
              Reply.JSON.createObjectNode().put("id", id).toString(),
              Versions.ofFilter(json.required("version").asLong())));
    }
    if (json.has("cursor")) {
      return new Cursor(json.path("cursor").asString());
    }
    if (!json.path("done").asBoolean(false)) {
      throw new IOException(node.address + " sent a line that is no part of an export");
    }
    return new Done();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      node.exports.decrementAndGet();
      response.close();
    }
  }

  /** The listing keeps its own text, and so every value as it was written. */
  private static Listing listing(String line) {
    if (line.startsWith(LISTING)) {
      return new Listing(line.substring(LISTING.length(), line.length() - 1), null);
    }
    if (line.startsWith(DELETED)) {
      return new Listing("{\"id\":" + line.substring(DELETED.length()), null, /* deleted= */ true);
    }
    try (JsonParser parser = Reply.JSON.createParser(line)) {
      parser.nextToken();
      parser.nextValue();
      parser.skipChildren();
      int end = (int) parser.currentLocation().getCharOffset();
      parser.nextValue();
      int start = (int) parser.currentTokenLocation().getCharOffset();
      Versions versions = Versions.parse(line.substring(VERSIONS.length(), end));
      return new Listing(line.substring(start, line.length() - 1), versions);
    }
  }

  private String readLine() throws IOException {
    String line = response.nextLine();
    if (line == null) {
      throw new EOFException(node.address + " ended an export without its last line");
    }
    return line;
  }

  private JsonNode parse(String line) throws IOException {
    try {
      return Reply.JSON.readTree(line);
    } catch (JacksonException e) {
      throw new IOException(node.address + " sent a broken line", e);
    }
  }
}
