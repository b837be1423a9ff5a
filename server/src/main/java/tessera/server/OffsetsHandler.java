package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Response;
import tessera.store.id.SourceOffset;
import tessera.store.id.SourceOffsets;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Raises and gives the offsets that the cluster keeps for feeds. */
final class OffsetsHandler {
  private final Service service;

  OffsetsHandler(Service service) {
    this.service = service;
  }

  void raise(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    List<Arguments> offsets = arguments.takeObjects("offsets");
    arguments.refuseRest();
    if (offsets.size() > SourceOffsets.MAX_LOGS) {
      throw TOO_LARGE.because("offsets: may name at most " + SourceOffsets.MAX_LOGS + " logs");
    }
    var reached = new SourceOffsets(offsets.stream().map(OffsetsHandler::offsetIn).toList());
    exchange
        .refusalIfShutOut()
        .ifPresent(
            refusal -> {
              throw refusal;
            });
    exchange.respondWhen(service.raiseOffsets(reached), OffsetsHandler::answer);
  }

  private static SourceOffset offsetIn(Arguments members) {
    var offset =
        new SourceOffset(
            take(members, "log"), take(members, "offset"), take(members, "leader_epoch"));
    members.refuseRest();
    return offset;
  }

  private static long take(Arguments members, String name) {
    return members
        .takeNumber(name, Long.MAX_VALUE)
        .orElseThrow(() -> INVALID_REQUEST.because("offsets: each needs " + name));
  }

  private static Response answer(WriteOutcome outcome) {
    if (!(outcome instanceof WriteOutcome.Raised(SourceOffsets offsets))) {
      return WriteHandler.refusal((WriteOutcome.Refused) outcome);
    }
    ObjectNode json = Json.MAPPER.createObjectNode();
    ArrayNode list = json.putArray("offsets");
    for (SourceOffset each : offsets.all()) {
      list.addObject()
          .put("log", each.log())
          .put("offset", each.offset())
          .put("leader_epoch", each.leaderEpoch());
    }
    return Response.json(json);
  }
}
