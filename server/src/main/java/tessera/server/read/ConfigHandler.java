package tessera.server.read;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.ranking.EntryKind;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Response;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.ConfigChange.SetLimits;
import tessera.store.config.Limits;
import tessera.store.config.PendingLag;
import tessera.store.config.StoredRanking;
import tessera.store.config.SynonymRules;
import tessera.store.config.VersionFloor;
import tessera.store.id.Token;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Answers with a snapshot's configuration, on the event loop. */
public final class ConfigHandler {
  private static final Duration FLOOR_PATIENCE = Duration.ofSeconds(4);

  private final Service service;
  private final Supplier<Layout> layout;

  ConfigHandler(Service service, Supplier<Layout> layout) {
    this.layout = layout;
    this.service = service;
  }

  public void get(Exchange exchange) {
    pin(
        exchange,
        ReadConsistency::withChanges,
        read ->
            layout
                .get()
                .census(
                    read,
                    Census.NO_VERSION,
                    census ->
                        answer(read, json -> describe(read.config().abridged(), census, json))));
  }

  public void synonyms(Exchange exchange) {
    pin(
        exchange,
        UnaryOperator.identity(),
        read ->
            answer(
                read,
                json -> {
                  SynonymRules rules = read.config().synonyms();
                  json.put("since", rules.since())
                      .putRawValue("synonyms", new RawValue(rules.json()));
                }));
  }

  public void ranking(Exchange exchange) {
    pin(
        exchange,
        UnaryOperator.identity(),
        read ->
            answer(
                read,
                json -> {
                  StoredRanking stored = read.config().storedRanking();
                  EntryKind.describe(stored.entries(), json.put("since", stored.since()));
                }));
  }

  /**
   * Runs the change if the {@code since} of its condition is a seq of this cluster's history, and
   * otherwise answers why not.
   *
   * @param readAt the token of the read that gave that seq, if the client has sent it
   */
  public void ifOwnSeq(Exchange exchange, long since, Optional<Token> readAt, Runnable change) {
    var terms =
        new ReadConsistency(
            readAt.stream().toList(),
            OptionalLong.empty(),
            false,
            Duration.ofMillis(ConsistencyParser.DEFAULT_WAIT_MILLIS));
    PinnedRead.start(
        service,
        exchange,
        terms,
        read -> {
          if (read.hasAncestors() && since > readAt.map(Token::seq).orElse(0L)) {
            throw Refusal.Code.INVALID_REQUEST.because(
                "if_since: needs beside it the token that the same GET returned. This cluster was made from another, in which that seq may have set other rules");
          }
          read.release();
          change.run();
        });
  }

  /**
   * Goes on with a change of the floor, or with its refusal if that would pass the feed's versions,
   * as a mistyped one would.
   */
  public void judgeFloor(Exchange exchange, SetLimits change, Consumer<ConfigChange> then) {
    long floor = Objects.requireNonNull(change.versionFloor());
    var terms =
        new ReadConsistency(List.of(), OptionalLong.empty(), /* fresh= */ true, FLOOR_PATIENCE);
    PinnedRead.start(
        service,
        exchange,
        terms.withChanges(),
        read ->
            layout
                .get()
                .census(
                    read,
                    floor - 1,
                    census -> {
                      ConfigChange judged = judge(change, floor, read.config(), census.versions());
                      read.release();
                      then.accept(judged);
                    }));
  }

  /** With a unit, the primary's clock says how far the feed can have got. */
  private static ConfigChange judge(
      SetLimits change, long floor, Config config, VersionTally versions) {
    VersionFloor old = config.limits().floor();
    boolean isUnreached =
        Objects.requireNonNullElse(change.versionUnit(), old.unit()) == VersionFloor.Unit.NONE
            && !versions.reaches(floor - 1);
    if (floor <= old.value() || !(isUnreached || versions.areMostFarBelow())) {
      return change;
    }
    String doubt =
        isUnreached
            ? "above the newest version found (%s), odd ones apart"
                .formatted(versions.newest() < 0 ? "none" : versions.newest())
            : "far above the usual versions";
    String detail =
        "version_floor: is %s, so it may refuse new listings, and it can never be lowered. If it is meant, add force"
            .formatted(doubt);

    return new ConfigChange.RefuseLimits(change, detail);
  }

  private void pin(
      Exchange exchange, UnaryOperator<ReadConsistency> widen, Consumer<PinnedRead> work) {
    Arguments arguments = Arguments.of(exchange);
    ReadConsistency terms =
        widen.apply(ConsistencyParser.take(arguments, null, /* newest= */ false));
    arguments.refuseRest();
    PinnedRead.start(service, exchange, terms, work);
  }

  private static void answer(PinnedRead read, Consumer<ObjectNode> members) {
    Token snapshot = read.token();
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("snapshot", snapshot.seq())
            .put("token", snapshot.encode());
    members.accept(json);
    read.answer(Response.json(json));
  }

  private static void describe(Config config, Census census, ObjectNode json) {
    Limits limits = config.limits();
    json.putObject("limits")
        .put("max_lag_ms", limits.maxLag().toMillis())
        .put("pin_lease_ms", limits.pinLease().toMillis())
        .put("max_pin_age_ms", limits.maxPinAge().toMillis())
        .put("max_pinned_bytes", limits.maxPinnedBytes())
        .put("keep_deletes_ms", limits.keepDeletes().toMillis())
        .put("keep_changes_bytes", limits.keptChangesBytes())
        .put("version_floor", limits.floor().value())
        .put("version_unit", limits.floor().unit().label());
    PendingLag pending = config.pendingLag();
    if (pending == null) {
      json.putNull("pending_limits");
    } else {
      json.putObject("pending_limits").put("max_lag_ms", pending.maxLag().toMillis());
    }
    json.set("schema", Json.MAPPER.readTree(config.schema()));
    json.put("schema_since", config.schemaSince());
    json.put("has_versions", limits.floor().value() > 0 || census.versionRows() > 0);
    json.putNull("adding").putNull("reindex");
    if (config.nextSchema() != null) {
      describeNextSchema(Json.MAPPER.readTree(config.nextSchema()), census, json);
    }
  }

  private static void describeNextSchema(JsonNode next, Census census, ObjectNode json) {

    json.putObject("reindex")
        .put("listings", census.listings())
        .put("listings_left", census.listingsToIndex())
        .set("schema", next);
    ObjectNode added = next.withObjectProperty("fields").deepCopy();
    added.remove(json.path("schema").path("fields").propertyNames());
    if (!added.isEmpty()) {
      json.putObject("adding").put("listings_left", census.listingsToIndex()).set("fields", added);
    }
  }
}
