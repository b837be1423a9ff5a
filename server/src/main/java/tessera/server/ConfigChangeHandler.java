package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.ranking.EntryKind;
import tessera.index.ranking.ModelFiles;
import tessera.index.text.Synonyms;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.server.read.ConfigHandler;
import tessera.server.vector.CodebookKeeper;
import tessera.store.config.ConfigChange;
import tessera.store.config.Limits;
import tessera.store.config.VersionFloor;
import tessera.store.id.Token;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Passes operators' changes of the configuration to the service. */
final class ConfigChangeHandler {
  private static final long MIN_MILLIS = Limits.SHORTEST.toMillis();
  private static final long MAX_MILLIS = Limits.LONGEST.toMillis();
  private static final long MAX_PINNED_BYTES = 1L << 60;

  /** The seq that must have made the last change, and the token of the read that gave it. */
  private record IfSince(@Nullable Long seq, Optional<Token> readAt) {
    static IfSince take(Arguments arguments) {
      OptionalLong seq = arguments.takeNumber("if_since", Long.MAX_VALUE);
      return new IfSince(
          seq.isPresent() ? seq.getAsLong() : null,
          Optional.ofNullable(arguments.takeText("token")).map(Token::parse));
    }
  }

  /** The largest model takes tens of MB while it is read, so files take turns. */
  private final Executor modelReader =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("model-reader").daemon().factory());

  private final Service service;
  private final ConfigHandler configs;

  ConfigChangeHandler(Service service, ConfigHandler configs) {
    this.service = service;
    this.configs = configs;
  }

  void setLimits(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    OptionalLong floor = arguments.takeNumber("version_floor", Long.MAX_VALUE);
    var change =
        new ConfigChange.SetLimits(
            takeDuration(arguments, "max_lag_ms"),
            takeDuration(arguments, "pin_lease_ms"),
            takeDuration(arguments, "max_pin_age_ms"),
            takeBytes(
                arguments,
                "max_pinned_bytes",
                Limits.MIN_PINNED_BYTES,
                MAX_PINNED_BYTES,
                "half of the free space"),
            takeDuration(arguments, "keep_deletes_ms"),
            floor.isPresent() ? floor.getAsLong() : null,
            takeUnit(arguments),
            takeBytes(
                arguments,
                "keep_changes_bytes",
                Limits.MIN_KEPT_CHANGES_BYTES,
                Limits.MAX_KEPT_CHANGES_BYTES,
                "none"));
    boolean isForced = arguments.takeFlag("force");
    arguments.refuseRest();
    if (change.equals(new ConfigChange.SetLimits(null, null, null, null, null))) {
      throw INVALID_REQUEST.because(
          "body: needs max_lag_ms, pin_lease_ms, max_pin_age_ms, max_pinned_bytes, keep_deletes_ms, keep_changes_bytes, version_floor or version_unit");
    }
    if (floor.isEmpty() || isForced) {
      submit(exchange, change);
    } else {
      configs.judgeFloor(exchange, change, judged -> submit(exchange, judged));
    }
  }

  void setSynonyms(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    IfSince condition = IfSince.take(arguments);
    JsonNode rules = arguments.rest().path("synonyms");
    arguments.rest().remove("synonyms");
    arguments.refuseRest();
    try {
      Synonyms.check(rules);
    } catch (Refusal refusal) {
      throw refusal.at("synonyms");
    }
    submitIf(exchange, condition, new ConfigChange.SetSynonyms(rules.toString(), condition.seq));
  }

  void setRanking(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    IfSince condition = IfSince.take(arguments);
    NavigableMap<String, String> changes = EntryKind.takeChanges(arguments.rest());
    arguments.refuseRest();
    if (changes.isEmpty()) {
      throw INVALID_REQUEST.because("body: needs some presets, models or rules");
    }
    submitIf(exchange, condition, new ConfigChange.SetRanking(changes, condition.seq));
  }

  /** The body is a library's file, which may take too long to read on an event loop. */
  void setModel(Exchange exchange) {
    Arguments arguments = Arguments.ofQuery(exchange);
    IfSince condition = IfSince.take(arguments);
    String name = arguments.takeText("name");
    arguments.refuseRest();
    if (name == null) {
      throw INVALID_REQUEST.because("name: is required");
    }
    byte[] file = exchange.body();
    var _ =
        CompletableFuture.supplyAsync(() -> modelChange(name, file), modelReader)
            .thenAcceptAsync(
                changes ->
                    submitIf(
                        exchange, condition, new ConfigChange.SetRanking(changes, condition.seq)),
                exchange::onLoop)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    exchange.onLoop(() -> exchange.respond(Problem.of(failure).toResponse()));
                  }
                });
  }

  private static NavigableMap<String, String> modelChange(String name, byte[] file) {
    ObjectNode request = Json.MAPPER.createObjectNode();
    try {
      request.putObject("models").set(name, ModelFiles.read(file));
    } catch (Refusal refusal) {
      throw refusal.at("body");
    }
    return EntryKind.takeChanges(request);
  }

  /** A change that was held up must not undo a later one, so it needs a condition or a key. */
  private void submitIf(Exchange exchange, IfSince condition, ConfigChange change) {
    if (condition.seq == null) {
      IdempotencyKeyHeader.require(exchange, ", or give if_since the since that a GET returns");
    }
    if (condition.seq == null || condition.seq == 0) {
      submit(exchange, change);
    } else {
      configs.ifOwnSeq(exchange, condition.seq, condition.readAt, () -> submit(exchange, change));
    }
  }

  void addFields(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    JsonNode fields = arguments.rest().remove("fields");
    arguments.refuseRest();
    submit(exchange, new ConfigChange.AddFields(String.valueOf(fields)));
  }

  void reindex(Exchange exchange) {
    submit(exchange, new ConfigChange.Reindex(Arguments.of(exchange).rest().toString()));
  }

  void train(Exchange exchange, CodebookKeeper codebooks) {
    Arguments arguments = Arguments.of(exchange);
    String field = arguments.takeText("field");
    arguments.refuseRest();
    if (field == null) {
      throw INVALID_REQUEST.because("field: is required");
    }
    exchange.respondWhen(codebooks.trainNow(field), ConfigChangeHandler::answer);
  }

  void cancelFields(Exchange exchange) {
    Arguments.of(exchange).refuseRest();
    IdempotencyKeyHeader.require(exchange, "");
    submit(exchange, new ConfigChange.CancelFields());
  }

  private void submit(Exchange exchange, ConfigChange change) {
    String key = IdempotencyKeyHeader.of(exchange);
    exchange.change(
        AdminHandler.SETTLING,
        caller ->
            exchange.respondWhen(
                service.reconfigure(change, key, caller), ConfigChangeHandler::answer));
  }

  private static Response answer(WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Saved saved ->
          Response.json(
              Json.MAPPER
                  .createObjectNode()
                  .put("seq", saved.token().seq())
                  .put("token", saved.token().encode()));
      case WriteOutcome.Refused refused -> WriteHandler.refusal(refused);
      case WriteOutcome.Raised _ -> throw new IllegalStateException("a change raises no offsets");
    };
  }

  private static @Nullable Duration takeDuration(Arguments arguments, String name) {
    OptionalLong millis = arguments.takeNumber(name, MAX_MILLIS);
    if (millis.orElse(MIN_MILLIS) < MIN_MILLIS) {
      throw INVALID_REQUEST.because(name + ": must be at least " + MIN_MILLIS + " ms");
    }
    return millis.isPresent() ? Duration.ofMillis(millis.getAsLong()) : null;
  }

  private static @Nullable Long takeBytes(
      Arguments arguments, String name, long least, long most, String meaningOfZero) {
    OptionalLong bytes = arguments.takeNumber(name, most);
    if (bytes.orElse(0) > 0 && bytes.getAsLong() < least) {
      throw INVALID_REQUEST.because(
          "%s: must be at least %d MiB, or 0 for %s".formatted(name, least >> 20, meaningOfZero));
    }
    return bytes.isPresent() ? bytes.getAsLong() : null;
  }

  private static VersionFloor.@Nullable Unit takeUnit(Arguments arguments) {
    String label = arguments.takeText("version_unit");
    return label == null
        ? null
        : Stream.of(VersionFloor.Unit.values())
            .filter(unit -> unit.label().equals(label))
            .findFirst()
            .orElseThrow(
                () -> INVALID_REQUEST.because("version_unit: must be none, s, ms, us or ns"));
  }
}
