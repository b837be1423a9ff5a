package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import tessera.index.Json;
import tessera.index.listing.Projection;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes up searches such as shoppers send, from a catalogue's own listings, and runs them. */
final class Rehearsal {
  private static final String SAMPLE = "{\"limit\":200}";
  private static final int MOST_WORDS = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Field> fields;
  private final List<JsonNode> listings;

  /** The catalogue must not be empty. */
  Rehearsal(IndexView view) {
    fields = view.schema().fields();
    try (Workspace workspace = Workspace.ofThisThread()) {
      Answer answer = workspace.answer().append("{");
      search(view, SAMPLE.getBytes(UTF_8), workspace);
      byte[] json = Arrays.copyOf(answer.append("}").json().bytes(), answer.length());
      listings = Json.read(json).required("hits").valueStream().toList();
    }
  }

  /** Runs one search and one get, and discards their answers. */
  void runOne(IndexView view) {
    JsonNode wanted = oneOf(listings);
    try (Workspace workspace = Workspace.ofThisThread()) {
      search(view, Json.MAPPER.writeValueAsBytes(searchFor(wanted)), workspace);
      byte[] id = wanted.required("id").asString().getBytes(UTF_8);
      workspace.searcher().get(view, id, Projection.all(view.schema()), workspace.answer().json());
    }
  }

  private static void search(IndexView view, byte[] body, Workspace workspace) {
    SearchRequest request = SearchRequest.parse(Json.read(body), view.schema());
    workspace
        .searcher()
        .search(view, request, null, () -> {}, workspace.answer().json())
        .ifPresent(SearchAfter::encode);
  }

  private ObjectNode searchFor(JsonNode wanted) {
    ObjectNode search = Json.MAPPER.createObjectNode();
    if (random.nextInt(10) > 0) {
      search.put("q", words(wanted));
      search.put("prefix", random.nextInt(6) == 0);
      search.put("typos", random.nextInt(6) == 0);
    }
    ObjectNode conditions = search.putObject(random.nextInt(10) > 0 ? "filter" : "exclude");
    for (Field field : someFields(6, f -> f.type() == FieldType.KEYWORD || f.type().isNumeric())) {
      JsonNode value = wanted.get(field.name());
      if (value != null && field.type().isNumeric() && field.type() != FieldType.BOOLEAN) {
        conditions.putObject(field.name()).set(random.nextBoolean() ? "gte" : "lte", value);
      } else if (value != null) {
        conditions.set(field.name(), value);
      }
    }
    for (Field field : someFields(12, f -> f.type().isNumeric())) {
      search.put("sort", field.name() + (random.nextBoolean() ? ":asc" : ":desc"));
    }
    for (Field field : someFields(20, f -> f.type() == FieldType.KEYWORD)) {
      search.withArray("facets").add(field.name());
    }
    if (random.nextInt(4) > 0) {
      ArrayNode shown = search.putArray("fields");
      someFields(3, _ -> true).forEach(field -> shown.add(field.name()));
    }
    return search;
  }

  private String words(JsonNode wanted) {
    List<String> known = new ArrayList<>();
    for (Field field : fields) {
      JsonNode value = wanted.path(field.name());
      if (field.searched() && (field.headline() || random.nextInt(4) == 0)) {
        known.addAll(
            List.of((value.isArray() ? value.path(0) : value).asString("").split(" ", -1)));
      }
    }
    List<String> words = new ArrayList<>();
    for (int left = random.nextInt(MOST_WORDS); left >= 0 && !known.isEmpty(); left--) {
      words.add(oneOf(known));
    }
    return String.join(" ", words);
  }

  /** Of the fields that suit, one in so many. */
  private List<Field> someFields(int oneIn, Predicate<Field> suits) {
    return fields.stream().filter(suits).filter(_ -> random.nextInt(oneIn) == 0).toList();
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
