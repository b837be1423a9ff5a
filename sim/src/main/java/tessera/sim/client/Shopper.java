package tessera.sim.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.store.read.Snapshot;
import tessera.verify.history.Answer;
import tessera.verify.history.Call;
import tessera.verify.history.Read;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Gets and searches on any node, on any terms, without waiting for earlier answers. */
final class Shopper {
  private final Market market;
  private final Reader reader = new Reader();

  Shopper(Market market) {
    this.market = market;
  }

  void start() {
    if (market.open) {
      market.visitAny().ifPresent(market.dice.chance(0.5) ? this::get : this::search);
      market.world.after(market.dice.millis(10, 200), this::start);
    }
  }

  private void get(Visit visit) {
    String id = market.requests.id();
    ObjectNode request = Json.object();
    read(
        visit,
        market.drawTerms(request),
        (snapshot, catalogue) ->
            catalogue.get(id).thenApply(found -> Answers.ofGet(snapshot.token(), found)),
        (call, answer) -> new Read.Get(call, id, request.toString(), answer));
  }

  private void search(Visit visit) {
    ObjectNode query = market.requests.page();
    ObjectNode request = Json.object();
    read(
        visit,
        market.drawTerms(request),
        (snapshot, catalogue) -> {
          Schema schema = snapshot.index().schema();
          ObjectNode asked = withNote(Market.suit(query, schema), schema);
          if (!market.vectors.isEmpty() && market.dice.chance(0.6)) {
            market.dice.pick(market.vectors).addTo(asked, () -> Json.tree(market.requests.id()));
            market.world.coverage().count("searches by vector");
          }
          CompletableFuture<ObjectNode> page = catalogue.search(asked);
          request.setAll(asked);
          return page.thenApply(found -> Answers.ofSearch(snapshot.token(), found));
        },
        (call, answer) -> new Read.Search(call, request.toString(), answer));
  }

  /** Notes are of every kind, so as a field they have values that do not fit. */
  private ObjectNode withNote(ObjectNode query, Schema schema) {
    Optional<FieldType> type = schema.field("note").map(Field::type);
    if (type.isEmpty() || type.get() == FieldType.TEXT || market.dice.chance(0.5)) {
      return query;
    }
    ObjectNode other = Json.object();
    return type.get().isNumeric()
        ? other.put("sort", "note:desc")
        : other.set("facets", other.arrayNode().add("note"));
  }

  private void read(
      Visit visit,
      ReadConsistency terms,
      BiFunction<Snapshot, CatalogueReader, CompletableFuture<Answer>> work,
      BiFunction<Call, Answer, Read> entry) {
    Consumer<Answer> record =
        answer -> {
          market.history.add(entry.apply(visit.call(), answer));
          market.world.coverage().count("reads: " + (answer.isServed() ? "served" : answer.code()));
        };
    Consumer<Refusal> refused = refusal -> record.accept(Answers.of(refusal));
    Consumer<Snapshot> answer =
        snapshot ->
            visit.after(
                work.apply(snapshot, visit.catalogue(reader, snapshot, terms)),
                snapshot,
                served -> {
                  record.accept(served);
                  market.snapshotsRead.add(snapshot.token());
                  snapshot.close();
                },
                refused);
    visit.ask(
        service -> service.read(terms),
        pinned -> visit.use(pinned, terms, answer, refused),
        refused);
  }
}
