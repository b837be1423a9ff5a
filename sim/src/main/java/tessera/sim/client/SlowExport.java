package tessera.sim.client;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal;
import tessera.index.search.request.SearchAfter;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.verify.history.Call;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.Read;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One response to an export, read a few listings at a time while its snapshot grows old. */
final class SlowExport {
  private static final int LISTINGS_PER_STEP = 3;

  /** Where an export can go on, on any node. */
  record Cursor(String text, Token snapshot, SearchAfter place) {}

  private final Market market;
  private final Visit visit;
  private final ObjectNode query;
  private final ObjectNode request;
  private final Duration pause;
  private ExportTrace trace = new ExportTrace();
  private @Nullable Snapshot pin;
  private CatalogueReader.@Nullable Export export;
  private @Nullable Cursor cursor;
  private @Nullable Call opened;
  private boolean over;
  private boolean resumable = true;

  private SlowExport(
      Market market, Visit visit, ObjectNode query, Duration pause, @Nullable Cursor cursor) {
    this.market = market;
    this.visit = visit;
    this.query = query;
    this.request = query.deepCopy();
    this.pause = pause;
    this.cursor = cursor;
  }

  static SlowExport random(Market market, Visit visit) {
    ObjectNode query =
        market.dice.chance(0.7)
            ? Json.object()
            : Market.suit(market.requests.export(), market.cluster.layout().schema());
    SlowExport export = new SlowExport(market, visit, query, market.dice.millis(50, 2_500), null);
    export.open(market.drawTerms(export.request));
    return export;
  }

  /** Of everything that has been acknowledged, at full speed. */
  static SlowExport complete(Market market, Visit visit) {
    SlowExport export = new SlowExport(market, visit, Json.object(), Duration.ZERO, null);
    export.open(Market.fresh(export.request));
    return export;
  }

  /** Whether it ended, or its process did. */
  boolean isOver() {
    if (!over && visit.isBroken()) {
      end();
    }
    return over;
  }

  boolean isDone() {
    return trace.isDone();
  }

  boolean canResume() {
    return cursor != null && resumable;
  }

  SlowExport resume(Visit next) {
    Cursor from = Objects.requireNonNull(cursor);
    SlowExport export = new SlowExport(market, next, query, pause, from);
    export.request.put("after", from.text());
    export.open(Market.within(from.snapshot()));
    return export;
  }

  private void open(ReadConsistency terms) {
    visit.ask(
        service -> service.read(terms),
        snapshot -> {
          opened = visit.call();
          trace.add(Answers.opening(snapshot.token()).toString());
          market.world.coverage().add("exports resumed", cursor == null ? 0 : 1);
          proceed(snapshot);
        },
        refusal -> {
          trace = ExportTrace.refused(Answers.of(refusal));
          resumable = refusal.code().retryable();
          end();
        });
  }

  private void proceed(Snapshot snapshot) {
    visit.use(snapshot, Market.within(snapshot.token()), this::advance, this::cut);
  }

  private void cut(Refusal refusal) {
    trace.add(Json.object().set("error", Answers.problem(refusal)).toString());
    market.world.coverage().count("exports cut: " + refusal.code().wireName());
    resumable = refusal.code().retryable();
    end();
  }

  private void advance(Snapshot snapshot) {
    if (export == null || !snapshot.equals(pin)) {
      export =
          visit
              .catalogue(new Reader(), snapshot, Market.within(snapshot.token()))
              .export(query, cursor == null ? null : cursor.place());
      pin = snapshot;
    }
    visit.after(export.take(LISTINGS_PER_STEP), snapshot, step -> send(step, snapshot), this::cut);
  }

  private void send(CatalogueReader.Step step, Snapshot snapshot) {
    List<JsonNode> listings = step.listings();
    listings.forEach(listing -> trace.add(Json.object().set("listing", listing).toString()));
    if (listings.size() < LISTINGS_PER_STEP) {
      trace.add(Json.object().put("done", true).put("count", trace.listingCount()).toString());
      market.world.coverage().count("exports done");
      resumable = false;
    } else {
      String text = "%s-%d".formatted(visit.call(), trace.listingCount());
      cursor = new Cursor(text, snapshot.token(), step.place().orElseThrow());
      trace.add(Json.object().put("cursor", text).toString());
    }
    if (isDone() || (market.open && market.dice.chance(0.05))) {
      snapshot.close();
      end();
    } else {
      Duration wait = market.open ? pause : Duration.ZERO;
      visit.later(wait, () -> proceed(snapshot));
    }
  }

  private void end() {
    over = true;
    Call call = opened == null ? visit.call() : opened;
    market.history.add(new Read.Export(call, request.toString(), trace, market.world.nanos()));
  }
}
