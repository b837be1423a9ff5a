package tessera.verify.random;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Draws a shop's own ranking: what it stores, and what its searches add. */
public final class RandomRankings {
  private static final int FEATURES = 3;
  private static final List<String> PRESETS = List.of("a", "b-2");
  private static final List<String> NAMES =
      List.of(
          ("relevance words headline whole_word exact_form adjacent title_share rank boosts similar"
                  + " price stock `stock` created popularity params.x params.now")
              .split(" ", -1));
  private static final List<String> FORMS =
      List.of(
          ("# + #;# - #;# * #;# / #;(# + #) * #;-#;!#;# < #;# >= #;# == # || #;# != # && # <= #;"
                  + "#>#;log(2 + #);log10(#);exp(-#);sqrt(#);abs(#);floor(#);pow(#, #);min(#, #);"
                  + "max(#,#);if(#, #, #);# + 2 * exists(price);# - exists(popularity)")
              .split(";", -1));

  private final RandomGenerator random;
  private final Values values;
  private final RandomRequests requests;

  /** Give the {@code idCount} that the batches were drawn with. */
  public RandomRankings(RandomGenerator random, int idCount) {
    this.random = random;
    values = new Values(random, idCount);
    requests = new RandomRequests(random, idCount);
  }

  /** Presets, models and rules. They have the same names each time, and so replace the last. */
  public ObjectNode stored() {
    ObjectNode stored = Json.object();
    ObjectNode model = stored.putObject("models").putObject("m");
    model.put("features", FEATURES).put("base", random.nextInt(8) / 4.0).putArray("trees");
    for (int i = random.nextInt(12); i > 0; i--) {
      addNodes(model.withArrayProperty("trees").addArray(), random.nextInt(6));
    }
    for (String name : PRESETS) {
      ObjectNode preset = stored.withObjectProperty("presets").putObject(name);
      addScoring(values.oneIn(2) ? preset.put("preset", "shopper") : preset.put("typos", true));
      preset.put("sort", "relevance").put("scores", true);
      if (values.oneIn(3)) {
        addSpread(preset);
      }
    }
    for (String name : List.of("r2", "r1", "r3")) {
      addRule(stored.withObjectProperty("rules").putObject(name), name.equals("r1"));
    }
    return stored;
  }

  /** Adds to a search what may need {@link #stored} to be in force. */
  public ObjectNode vary(ObjectNode search) {
    boolean isScored = search.path("sort").asString("").equals("relevance");
    if (values.oneIn(2) && !search.has("scores") && !search.has("boosts")) {
      isScored = true;
      search.put("sort", "relevance").put("scores", true).put("window", 1 + random.nextInt(40));
    }
    if (isScored) {
      addScoring(search);
    }
    if (values.oneIn(4)) {
      search.put("preset", values.pick(PRESETS));
      search.withObjectProperty("params").put("x", random.nextInt(9));
    }
    if (values.oneIn(3)) {
      addSpread(search);
    }
    if (values.oneIn(4)) {
      addPins(search);
    }
    if (values.oneIn(4)) {
      search.put("distinct", values.oneIn(5) ? "stock" : values.pick(Values.KEYWORD_FIELDS));
    }
    return values.oneIn(8) ? search.put("rules", false) : search;
  }

  private void addScoring(ObjectNode search) {
    if (!values.oneIn(4)) {
      String features =
          Stream.generate(() -> formula(1)).limit(FEATURES).collect(Collectors.joining(", "));
      search.put(
          "score", formula(3) + (values.oneIn(3) ? " + 100 * models.m(" + features + ")" : ""));
      ObjectNode params = search.putObject("params").put("now", "2031-05-06T07:08:09.5Z");
      params.set("x", Json.parse(values.pick(List.of("0", "true", "-2.5", "1e308", "7"))));
    }
    if (values.oneIn(2)) {
      search.withArrayProperty("boosts").add(boost());
    }
    if (values.oneIn(4)) {
      addSlots(search);
    }
  }

  private String formula(int depth) {
    if (depth == 0 || values.oneIn(4)) {
      return values.oneIn(4) ? values.pick(List.of("0", "2", "0.5", "1e3")) : values.pick(NAMES);
    }
    StringBuilder text = new StringBuilder();
    values.pick(FORMS).chars().forEach(c -> text.append(c == '#' ? formula(depth - 1) : (char) c));
    return text.toString();
  }

  private JsonNode boost() {
    ObjectNode boost = Json.object();
    switch (random.nextInt(4)) {
      case 0 -> boost.put("points", random.nextInt(-50, 300)).set("filter", requests.filter(0));
      case 1 -> {
        boost.put("field", values.pick(List.of("price", "popularity"))).put("from", 20);
        boost.put("to", values.oneIn(2) ? 0 : 35).put("points", random.nextInt(-200, 300));
      }
      default -> {
        boost.put("field", values.pick(Values.KEYWORD_FIELDS)).putObject("values");
        for (int i = random.nextInt(8); i > 0; i--) {
          boost
              .withObjectProperty("values")
              .put(values.keyword().stringValue(), random.nextInt(-100, 300));
        }
      }
    }
    return values.oneIn(2) ? boost.put("candidates", 1 + random.nextInt(12)) : boost;
  }

  private void addSpread(ObjectNode search) {
    ObjectNode spread = search.putObject("spread").put("max", 1 + random.nextInt(3));
    spread.put("field", values.oneIn(5) ? "stock" : values.pick(Values.KEYWORD_FIELDS));
    if (values.oneIn(2)) {
      spread.put("per", 1 + random.nextInt(12));
    }
    if (values.oneIn(2)) {
      spread.put("depth", 1 + random.nextInt(values.oneIn(6) ? 1_000 : 20));
    }
  }

  private void addPins(ObjectNode search) {
    for (int i = random.nextInt(4); i >= 0; i--) {
      ObjectNode pin = search.withArrayProperty("pinned").addObject().set("id", values.idValue());
      if (!values.oneIn(4)) {
        pin.put("position", position());
      }
    }
  }

  private void addSlots(ObjectNode search) {
    ObjectNode list = search.withArrayProperty("candidates").addObject();
    for (int i = random.nextInt(4); i >= 0; i--) {
      list.withArrayProperty("positions").add(position());
    }
    if (values.oneIn(2)) {
      list.put("sort", values.pick(Values.NUMERIC_FIELDS) + ":desc");
    }
    if (values.oneIn(3)) {
      list.set("filter", requests.filter(0));
    }
    if (values.oneIn(3)) {
      list.put("limit", 1 + random.nextInt(9));
    }
  }

  private int position() {
    return 1 + random.nextInt(values.oneIn(10) ? 1_000 : 10);
  }

  private void addRule(ObjectNode rule, boolean scores) {
    rule.putArray(values.oneIn(3) ? "q" : "contains")
        .add(values.words(1))
        .add(values.words(1 + random.nextInt(2)));
    if (values.oneIn(2)) {
      addPins(rule);
    }
    if (values.oneIn(3)) {
      rule.putObject("filter").set("$not", requests.filter(0));
    }
    if (scores) {
      rule.putArray("boosts").add(boost());
      addSlots(rule);
    }
  }

  private void addNodes(ArrayNode tree, int depth) {
    if (depth == 0 || values.oneIn(6)) {
      tree.add(random.nextDouble(-1, 1));
      return;
    }
    tree.addArray()
        .add(random.nextInt(FEATURES))
        .add(values.pick(List.of(-1.0, 0.0, 0.25, 0.5, 1.0, 5.0, 10.0, 19.99, 1e9)))
        .add(values.oneIn(2));
    addNodes(tree, depth - 1);
    addNodes(tree, depth - 1);
  }
}
