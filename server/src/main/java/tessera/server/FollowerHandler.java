package tessera.server;

import java.util.OptionalLong;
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
    OptionalLong givenUpId = takeClusterId(arguments, "give_up");
    arguments.refuseRest();
    if (!acceptsLoss && (isSourceGone || givenUpId.isPresent())) {
      throw Refusal.Code.INVALID_REQUEST.because(
          (isSourceGone ? "source_is_gone" : "give_up") + ": it needs accept_data_loss");
    }
    PromotionTerms terms =
        isSourceGone
            ? PromotionTerms.SOURCE_IS_GONE
            : acceptsLoss ? PromotionTerms.ACCEPT_DATA_LOSS : PromotionTerms.PLANNED;
    AdminHandler.ifStillWanted(
        exchange, () -> service.promote(terms, givenUpId), FollowerHandler::answer);
  }

  /** It is a string, since JavaScript would round the number. */
  static OptionalLong takeClusterId(Arguments arguments, String member) {
    String id = arguments.takeText(member);
    try {
      return id == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(id));
    } catch (NumberFormatException notAnId) {
      throw Refusal.Code.INVALID_REQUEST.because(
          member + ": must be a cluster's id, as the status gives it");
    }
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
          .put("source_deposed", loss.isSourceDeposed())
          .putPOJO("undeposed", loss.rivalIds().stream().map(String::valueOf).toList());
    }
    return Response.json(json);
  }

  /** Adds to a status what the node knows of other clusters, if it knows any. */
  static void describe(NodeStatus node, ObjectNode status) {
    for (NodeStatus.OtherCluster other : node.otherClusters()) {
      status
          .withArrayProperty("other_clusters")
          .addObject()
          .put("id", Long.toString(other.clusterId()))
          .put("answers", other.isAnswering())
          .putPOJO("peers", other.peers());
    }
    NodeStatus.Following following = node.following();
    if (following != null) {
      ObjectNode json =
          status
              .putObject("following")
              .put("copying", following.isCopying())
              .put("source_primary", following.sourcePrimary())
              .putNull("lag_ms");
      node.lagMillis().ifPresent(lag -> json.put("lag_ms", lag));
      if (following.heirId() != null) {
        json.put("heir", following.heirId().toString());
      }
      if (following.deposedAfterSeq() != null) {
        json.put("deposed_after_seq", following.deposedAfterSeq());
      }
    }
  }
}
