package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.bench.engine.Update;
import tessera.bench.workload.Market;
import tessera.index.schema.Schema;
import tessera.verify.oracle.HitRules;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Unheld;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks the hits of any read of a market in one snapshot. It cannot tell what has been left out.
 *
 * @param history one that knows the snapshot. Without it, only what never changes is known.
 */
record HitCheck(Schema schema, Market market, Optional<WriteHistory> history, long snapshot) {
  /** Each hit is a listing of the snapshot, is as it is there, and keeps the {@link HitRules}. */
  Optional<String> fault(JsonNode request, List<JsonNode> hits) {
    Set<String> fields =
        request.path("fields").valueStream().map(JsonNode::asString).collect(toSet());
    Predicate<String> isShown =
        name -> !request.has("fields") || name.equals("id") || fields.contains(name);
    Predicate<String> isForeseen = name -> history.isPresent() || Market.LASTING.contains(name);
    var rules = new HitRules(schema, request, isShown.or(isForeseen));
    Market source = market.withOnly(isShown.or(rules::needs).and(isForeseen));
    List<ObjectNode> listings = new ArrayList<>();
    for (JsonNode hit : hits) {
      ObjectNode listing = listing(id(hit), source).orElse(null);
      if (listing == null) {
        return Optional.of(hit + " is deleted, or was never listed");
      }
      if (!agree(listing, hit, isShown.and(isForeseen)) || !agree(hit, listing, isForeseen)) {
        return Optional.of(hit + " should be as in " + listing);
      }
      if (history.isEmpty()) {
        listing.retain(Market.LASTING).setAll(hit.asObject());
      }
      listings.add(listing);
    }
    return rules.brokenBy(listings);
  }

  /**
   * Each hit has the words, and they are in the order that the words give. An oracle of the hits
   * alone is at least as lenient as one of the catalogue. It needs the history.
   */
  Optional<String> faultInWords(JsonNode request, List<JsonNode> hits) {
    List<String> ids = hits.stream().map(HitCheck::id).toList();
    var oracle = new Oracle(schema);
    List<Update> puts =
        ids.stream()
            .flatMap(id -> listing(id, market).stream())
            .map(listing -> Update.put(listing.toString()))
            .toList();
    oracle.apply(Update.ndjson(puts).getBytes(UTF_8));
    ObjectNode search =
        request.deepCopy().asObject().retain("q", "typos", "prefix", "match", "sort", "pinned");
    search.put("limit", ids.size()).putArray("fields");
    // A score depends on the whole window, and a word that was given up may here match by a typo.
    boolean isOrdered =
        !search.has("match") && !search.path("sort").toString().contains("relevance");
    Unheld hasEachWord = new Unheld(0, Set.copyOf(oracle.unknownWords(oracle.seq(), search)));
    List<String> uncommon = oracle.uncommonWords(oracle.seq(), search);
    boolean isPossible =
        Stream.of(Unheld.NONE, hasEachWord, Unheld.ONE_MATCH, Unheld.PLENTY)
            .flatMap(others -> others.withAnyCommon(uncommon))
            .map(others -> oracle.search(oracle.seq(), search, null, others).answer().path("hits"))
            .map(own -> own.valueStream().map(HitCheck::id).toList())
            .anyMatch(own -> isOrdered ? own.equals(ids) : own.containsAll(ids));
    return isPossible
        ? Optional.empty()
        : Optional.of("the words do not give these hits in this order: " + Update.ndjson(puts));
  }

  private Optional<ObjectNode> listing(String id, Market source) {
    if (Probe.isOne(id)) {
      return Optional.of(Json.parse(new Probe(id).put().object()).asObject());
    }
    if (history.isPresent()) {
      return history.get().listing(id, snapshot, source);
    }
    return market.productOf(id) < 0
        ? Optional.empty()
        : Optional.of(Json.parse(source.firstListing(id)).asObject());
  }

  /** Whether the other has each of the chosen members that the one has. */
  private static boolean agree(JsonNode one, JsonNode other, Predicate<String> isChosen) {
    for (var member : one.properties()) {
      if (isChosen.test(member.getKey())
          && !Json.same(member.getValue(), other.path(member.getKey()))) {
        return false;
      }
    }
    return true;
  }

  private static String id(JsonNode hit) {
    return hit.path("id").asString();
  }
}
