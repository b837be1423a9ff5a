package tessera.bench.measure;

import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.bench.workload.Market;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** A workload as the driver sends it. All is a pure function of the seed and a number. */
public abstract sealed class Scenario implements Watch permits MarketScenario, ReferenceScenario {
  /** Puts the catalogue's n-th listing. */
  public abstract Update load(long n);

  boolean holdsLoaded(long n) {
    return holds(load(n).line());
  }

  public abstract Update update(long n);

  /** The n-th read of the mix. */
  public abstract Query query(long n);

  /** A read of one of the {@link #classes}. */
  public abstract Query query(long n, String kind);

  public abstract List<String> classes();

  /** False if a {@link QuerySource} is to give no query twice. */
  public boolean repeats() {
    return true;
  }

  /** The rules that are set with the first load. */
  public JsonNode synonyms() {
    return Json.object().arrayNode();
  }

  /** Present if every listing can be made again from its id and its updates' numbers. */
  Optional<Market> market() {
    return Optional.empty();
  }

  /**
   * The n-th search whose answer the watched listings settle. The classes take turns.
   *
   * @param watchedIds some of them, for shoppers to be after
   */
  Optional<Query> checkable(long n, List<String> watchedIds) {
    return Optional.empty();
  }

  /** How many updates the n-th batch holds, unless the run says otherwise. */
  abstract int batchSize(long n, boolean flatOut);

  /** Whether requests arrive at random, or evenly. */
  abstract boolean arrivesAtRandom();

  /** From the seconds since the start to a multiple of the usual rate. */
  abstract DoubleUnaryOperator updateSwell();

  abstract DoubleUnaryOperator searchSwell();

  /** The ids of listings to be watched though no search is confined to them. */
  abstract List<String> alsoWatched();

  /** The words that most listings have, the commonest first. */
  abstract List<String> commonWords();

  /** A listing with every field and one category, and chance to make a search for it from. */
  abstract Draw draw(long n);

  /** By turns: facets and a count of every listing in stock, and a page of 1,000 whole listings. */
  final Query heavyQuery(long n) {
    String members =
        n % 2 == 0
            ? "\"facets\":[\"brand\",\"category\"],\"count_up_to\":\"all\""
            : "\"sort\":\"price:asc\",\"limit\":1000";
    String filter = "{\"stock\":{\"gt\":0},\"price\":{\"gt\":" + n % 1_000 / 100.0 + "}}";
    return new Query("heavy", "{\"filter\":" + filter + "," + members + "}");
  }
}
