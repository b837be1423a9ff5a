package tessera.server;

import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Promoted;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.Refusal;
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
                    .put("cluster_id", Long.toString(source.historyId()))
                    .put("partitions", source.partitions())
                    .putPOJO("peers", source.peers())));
  }

  void promote(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    boolean acceptsLoss = arguments.takeFlag("accept_data_loss");
    boolean isSourceGone = arguments.takeFlag("source_is_gone");
    arguments.refuseRest();
    if (isSourceGone && !acceptsLoss) {
      throw Refusal.Code.INVALID_REQUEST.because("source_is_gone: it needs accept_data_loss");
    }
    PromotionTerms terms =
        isSourceGone
            ? PromotionTerms.SOURCE_IS_GONE
            : acceptsLoss ? PromotionTerms.ACCEPT_DATA_LOSS : PromotionTerms.PLANNED;
    AdminHandler.ifStillWanted(exchange, () -> service.promote(terms), FollowerHandler::answer);
  }

  private static Response answer(Promoted promoted) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("promotions", promoted.timeline())
            .put("cluster_id", Long.toString(promoted.historyId()));
    Promoted.Loss loss = promoted.loss();
    if (loss != null) {
      json.putObject("forced")
          .put("last_shared_seq", loss.sharedSeq())
          .put("behind_ms", loss.behindMillis())
          .put("source_deposed", loss.isSourceDeposed());
    }
    return Response.json(json);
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
      if (following.deposedAfterSeq() != null) {
        json.put("deposed_after_seq", following.deposedAfterSeq());
      }
    }
  }
}
