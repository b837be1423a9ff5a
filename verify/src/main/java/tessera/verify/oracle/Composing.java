package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** What {@code spread} and positions make of the first hits. */
record Composing(JsonNode request, Schema schema) {
  /** The ids of {@code pinned}, each once. */
  static List<String> pinnedIds(JsonNode request) {
    return request.path("pinned").valueStream().map(Composing::idOf).distinct().toList();
  }

  boolean movesHits() {
    return request.has("spread") || positions().stream().anyMatch(position -> position > 0);
  }

  static List<Placed> less(List<String> shown, List<Placed> hits) {
    Set<String> ids = Set.copyOf(shown);
    return hits.stream().filter(hit -> !ids.contains(hit.id())).toList();
  }

  /** What {@link Place#shown} is after a page, which was taken from some hits in their order. */
  static List<String> shownAfter(List<String> shown, List<Placed> page, List<Placed> from) {
    if (page.isEmpty() || page.getLast().index() != Placed.UNMOVED) {
      return Stream.concat(shown.stream(), page.stream().map(Placed::id)).toList();
    }
    List<String> ids = from.stream().map(Placed::id).toList();
    List<String> kept = new ArrayList<>(shown);
    for (Placed passed : from.subList(0, ids.indexOf(page.getLast().id()) + 1)) {
      if (passed.pin() == Placed.UNPINNED) {
        kept.remove(passed.id());
      } else if (!kept.contains(passed.id())) {
        kept.add(passed.id());
      }
    }
    List<String> ahead = ids.subList(ids.indexOf(page.getLast().id()) + 1, ids.size());
    page.stream().map(Placed::id).filter(Set.copyOf(ahead)::contains).forEach(kept::add);
    return kept;
  }

  /**
   * Takes all the hits in their order. It leaves out the shown ones, which have had the first
   * places, and gives each of the next its new index.
   *
   * @param leads only such a hit moves up from far down
   */
  List<Placed> compose(List<Placed> all, List<String> shown, Predicate<Match> leads) {
    List<Placed> hits = less(shown, all);
    List<Integer> positions = positions();
    int depth =
        Math.max(
            request.has("spread") ? request.at("/spread/depth").asInt(200) : 0,
            positions.stream().reduce(0, Math::max) + positions.size());
    List<Placed> left = new ArrayList<>(hits.stream().limit(depth - shown.size()).toList());
    List<Placed> pinned = all.stream().filter(hit -> hit.pin() != Placed.UNPINNED).toList();
    TreeMap<Integer, Placed> asked = new TreeMap<>();
    Stream.concat(
            pinned.stream().filter(hit -> positions.get(hit.pin()) > 0),
            pinned.stream().filter(hit -> positions.get(hit.pin()) == 0))
        .forEach(hit -> asked.put(firstFree(positions.get(hit.pin()) - 1, asked), hit));
    TreeMap<Integer, Placed> byPlace = new TreeMap<>();
    asked.forEach(
        (place, hit) -> {
          if (left.removeIf(other -> other.id().equals(hit.id()))) {
            byPlace.put(firstFree(Math.max(place, shown.size()), byPlace), hit);
          }
        });
    // Those that came in though the cap was reached do not count.
    TreeMap<Integer, Placed> counted = new TreeMap<>(byPlace);
    all.stream()
        .limit(depth)
        .filter(hit -> shown.contains(hit.id()))
        .forEach(hit -> counted.put(shown.indexOf(hit.id()), hit));
    int count = left.size();
    List<Placed> offered = offered(all, depth, leads);
    Set<String> placed = new HashSet<>();
    byPlace.values().forEach(hit -> placed.add(hit.id()));
    for (int place = shown.size(); count-- > 0; place++) {
      place = firstFree(place, byPlace);
      Optional<Placed> allowed = firstAllowed(offered, placed, shown, place, counted);
      Placed hit =
          allowed.orElseGet(
              () ->
                  hits.stream().filter(it -> !placed.contains(it.id())).findFirst().orElseThrow());
      byPlace.put(place, hit);
      placed.add(hit.id());
      if (allowed.isPresent()) {
        counted.put(place, hit);
      }
    }
    List<Placed> composed = new ArrayList<>();
    byPlace.values().forEach(hit -> composed.add(hit.at(shown.size() + composed.size())));
    hits.stream().filter(hit -> !placed.contains(hit.id())).forEach(composed::add);
    return composed;
  }

  /**
   * All as far as the depth, or as the first that has no pin and no score, and then the leaders.
   */
  private static List<Placed> offered(List<Placed> all, int depth, Predicate<Match> leads) {
    List<Placed> offered = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      if (i < depth
          || all.get(i - 1).pin() != Placed.UNPINNED
          || all.get(i - 1).score() != null
          || leads.test(all.get(i).match())) {
        offered.add(all.get(i));
      }
    }
    return offered;
  }

  /** A hit of this run that an earlier page took from far down counts against the later ones. */
  private Optional<Placed> firstAllowed(
      List<Placed> offered,
      Set<String> placed,
      List<String> shown,
      int place,
      TreeMap<Integer, Placed> counted) {
    if (!request.has("spread")) {
      return Optional.empty();
    }
    int per = request.at("/spread/per").asInt(Math.max(1, request.path("limit").asInt(20)));
    int start = place / per * per;
    var groups = new Groups(Json.object().set("distinct", request.at("/spread/field")), schema);
    List<Object> ofRun = new ArrayList<>();
    counted
        .subMap(start, start + per)
        .values()
        .forEach(hit -> ofRun.add(groups.groupOf(hit.match().item())));
    for (Placed hit : offered) {
      Object group = groups.groupOf(hit.match().item());
      int shownAt = shown.indexOf(hit.id());
      if (shownAt >= start && !counted.containsKey(shownAt)) {
        ofRun.add(group);
      } else if (shownAt < 0
          && !placed.contains(hit.id())
          && Collections.frequency(ofRun, group) < request.at("/spread/max").intValue()) {
        return Optional.of(hit);
      }
    }
    return Optional.empty();
  }

  private static int firstFree(int from, TreeMap<Integer, Placed> byPlace) {
    return Stream.iterate(Math.max(from, 0), place -> place + 1)
        .filter(place -> !byPlace.containsKey(place))
        .findFirst()
        .orElseThrow();
  }

  /** By {@link Placed#pin}. It is 0 for a pin that names none. */
  List<Integer> positions() {
    List<Integer> positions = new ArrayList<>();
    for (String id : pinnedIds(request)) {
      request
          .path("pinned")
          .valueStream()
          .filter(pin -> Objects.equals(idOf(pin), id))
          .limit(1)
          .forEach(pin -> positions.add(pin.path("position").asInt(0)));
    }
    for (JsonNode list : request.path("candidates")) {
      list.path("positions").forEach(position -> positions.add(position.intValue()));
    }
    return positions;
  }

  private static String idOf(JsonNode pin) {
    return (pin.isObject() ? pin.path("id") : pin).asString();
  }
}
