package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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
    return kept;
  }

  /**
   * Takes all the hits in their order. It leaves out the shown ones, which have had the first
   * places, and gives each of the next its new index.
   */
  List<Placed> compose(List<Placed> all, List<String> shown) {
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
    for (int place = shown.size(); !left.isEmpty(); place++) {
      place = firstFree(place, byPlace);
      int allowed = firstAllowed(left, place, counted);
      byPlace.put(place, left.remove(Math.max(allowed, 0)));
      if (allowed >= 0) {
        counted.put(place, byPlace.get(place));
      }
    }
    List<Placed> composed = new ArrayList<>();
    byPlace.values().forEach(hit -> composed.add(hit.at(shown.size() + composed.size())));
    composed.addAll(hits.subList(composed.size(), hits.size()));
    return composed;
  }

  private int firstAllowed(List<Placed> left, int place, TreeMap<Integer, Placed> counted) {
    if (!request.has("spread")) {
      return 0;
    }
    int per = request.at("/spread/per").asInt(Math.max(1, request.path("limit").asInt(20)));
    int start = place / per * per;
    var groups = new Groups(Json.object().set("distinct", request.at("/spread/field")), schema);
    List<Object> shown =
        counted.subMap(start, start + per).values().stream()
            .map(hit -> groups.groupOf(hit.match().item()))
            .toList();
    for (int i = 0; i < left.size(); i++) {
      Object group = groups.groupOf(left.get(i).match().item());
      if (Collections.frequency(shown, group) < request.at("/spread/max").intValue()) {
        return i;
      }
    }
    return -1;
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
