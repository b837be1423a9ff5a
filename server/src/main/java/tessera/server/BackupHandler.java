package tessera.server;

import static tessera.cluster.api.BackupService.MAX_READ_BYTES;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.cluster.api.BackupService;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Response;
import tessera.store.checkpoint.Backup;
import tessera.store.config.AncestorCluster;
import tessera.store.id.LogId;
import tessera.store.part.Blob;
import tessera.store.round.RoundTerm;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Answers {@code tessera backup}. */
final class BackupHandler {
  private static final Pattern ID = Pattern.compile("([0-9a-f]{1,16})-([0-9a-f]{1,16})");

  private final Service service;

  BackupHandler(Service service) {
    this.service = service;
  }

  void start(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    boolean isBestEffort = arguments.takeFlag("best_effort");
    arguments.refuseRest();
    exchange.respondWhen(
        isBestEffort ? service.backups().startBestEffort() : service.backups().start(),
        BackupHandler::describe);
  }

  void read(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    BackupService.Id id = takeId(arguments);
    String file = arguments.takeText("file");
    long offset = arguments.takeNumber("offset", Long.MAX_VALUE).orElse(0);
    int length = (int) arguments.takeNumber("length", MAX_READ_BYTES).orElse(MAX_READ_BYTES);
    boolean digest = arguments.takeFlag("digest");
    arguments.refuseRest();
    if (file == null) {
      throw INVALID_REQUEST.because("file: must name one of the backup's files");
    }
    exchange.respondWhen(
        service.backups().read(id, file, offset, length, digest),
        bytes -> Response.of("application/octet-stream", bytes, bytes.length));
  }

  void end(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    BackupService.Id id = takeId(arguments);
    arguments.refuseRest();
    service.backups().end(id);
    exchange.respond(Response.json(Json.MAPPER.createObjectNode()));
  }

  private static BackupService.Id takeId(Arguments arguments) {
    Matcher id = ID.matcher(String.valueOf(arguments.takeText("id")));
    if (!id.matches()) {
      throw INVALID_REQUEST.because("id: must be the one that the start of a backup gave");
    }
    return new BackupService.Id(
        Long.parseUnsignedLong(id.group(1), 16), Long.parseUnsignedLong(id.group(2), 16));
  }

  private static Response describe(BackupService.Started started) {
    Backup.Contents contents = started.contents();
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("id", "%x-%x".formatted(started.id().holder(), started.id().number()))
            .put("digests", true)
            .put("snapshot", contents.snapshot().seq())
            .put("token", contents.snapshot().encode())
            .put("listings", contents.listings())
            .put("epoch", contents.image().at().epoch().value())
            .put("position", contents.image().at().position().value());
    if (contents.logFormat() != null) {
      json.put("log_format", contents.logFormat());
    }
    Backup.BestEffort bestEffort = contents.bestEffort();
    if (bestEffort != null) {
      json.put("best_effort", true).put("first_torn_seq", bestEffort.firstTornSeq());
    }
    BackupService.Survey survey = started.survey();
    if (survey != null) {
      survey.silent().forEach(json.putArray("silent")::add);
      ArrayNode ends = json.putArray("log_ends");
      for (LogId end : survey.logEnds()) {
        ends.addObject().put("epoch", end.epoch().value()).put("position", end.position().value());
      }
    }
    ArrayNode ancestors = json.putArray("ancestors");
    for (AncestorCluster ancestor : contents.history().ancestors()) {
      ancestors
          .addObject()
          .put("cluster_id", Long.toString(ancestor.clusterId()))
          .put("last_seq", ancestor.lastSeq());
    }
    ArrayNode givenUp = json.putArray("given_up");
    contents
        .history()
        .givenUp()
        .forEach(
            seqs ->
                givenUp
                    .addObject()
                    .put("first_seq", seqs.firstSeq())
                    .put("last_seq", seqs.lastSeq()));
    ArrayNode epochs = json.putArray("epochs");
    for (RoundTerm term : contents.history().epochsBySeq()) {
      epochs.addObject().put("epoch", term.epoch().value()).put("first_seq", term.firstSeq());
    }
    ArrayNode files = json.putArray("files");
    for (Blob blob : contents.image().blobs()) {
      files
          .addObject()
          .put("name", blob.name())
          .put("bytes", blob.lengthBytes())
          .put("crc32c", blob.checksum());
    }
    return Response.json(json);
  }
}
