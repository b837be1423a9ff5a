package tessera.server;

import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Answers operators about following another cluster. */
final class FollowerHandler {
  private final Service service;

  FollowerHandler(Service service) {
    this.service = service;
  }

  void asSource(Exchange exchange) {
    Arguments.of(exchange).refuseRest();
    exchange.respondWhen(
        service.asSource(),
        source ->
            Response.json(
                Json.MAPPER
                    .createObjectNode()
                    .put("id", Long.toString(source.clusterId()))
                    .put("partitions", source.partitions())
                    .putPOJO("peers", source.peers())));
  }

  void promote(Exchange exchange) {
    Arguments.of(exchange).refuseRest();
    AdminHandler.ifStillWanted(
        exchange,
        service::promote,
        timeline -> Response.json(Json.MAPPER.createObjectNode().put("promotions", timeline)));
  }

  /** Adds {@code following} to a status, if the node's cluster is a follower. */
  static void describe(NodeStatus node, ObjectNode status) {
    NodeStatus.Following following = node.following();
    if (following != null) {
      ObjectNode json =
          status
              .putObject("following")
              .put("copying", following.isCopying())
              .put("source_primary", following.sourcePrimary())
              .putNull("lag_ms");
      node.lagMillis().ifPresent(lag -> json.put("lag_ms", lag));
    }
  }
}
