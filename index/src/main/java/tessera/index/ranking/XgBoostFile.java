package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.ranking.ModelFiles.NO_CATEGORIES;
import static tessera.index.ranking.ModelFiles.NO_MODEL;
import static tessera.index.ranking.ModelFiles.ONE_OUTPUT;
import static tessera.index.ranking.ModelFiles.names;
import static tessera.index.ranking.TreeModel.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.ranking.ModelWriter.Leaf;
import tessera.index.ranking.ModelWriter.Node;
import tessera.index.ranking.ModelWriter.Split;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * XGBoost's JSON. It is read as a stream, since most of it is of no use here, and as a tree it
 * would take twenty times its bytes.
 */
final class XgBoostFile {
  private enum Kind {
    OBJECT,
    TEXT,
    NUMBERS,
    TREES,
    /** It makes no difference to a raw score. */
    HARMLESS
  }

  private static final String ATTRIBUTES = "learner.attributes";
  private static final String PARAMETERS = "learner.learner_model_param";
  private static final String OBJECTIVE = "learner.objective";
  private static final String BOOSTER = "learner.gradient_booster";
  private static final String MODEL = BOOSTER + ".model";
  private static final String TREE = MODEL + ".trees";

  /** Before 3.3, a model with dropout has its trees one level further down, in this. */
  private static final String INNER_BOOSTER = BOOSTER + ".gbtree";

  /** By path. */
  private static final Map<String, Kind> MEMBERS = members();

  private static final int COLUMNS_OF_A_TREE = 6;

  /** With room for pruned nodes, and for the trees after the best. */
  private static final int MAX_NUMBERS = 2 * COLUMNS_OF_A_TREE * TreeModel.MAX_NODES;

  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              // A split that parts only the missing values may be at -Infinity.
              .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxStringLength(1_000)
                      .maxNestingDepth(20)
                      .build())
              .build());

  private final JsonParser json;
  private final Map<String, String> texts = new HashMap<>();

  /** A float holds every index within the limits exactly. */
  private final Map<String, float[]> lists = new HashMap<>();

  private final List<Map<String, float[]>> trees = new ArrayList<>();
  private int numberCount;
  private @Nullable String firstUnknown;

  private XgBoostFile(JsonParser json) {
    this.json = json;
  }

  static JsonNode read(byte[] bytes) {
    try (JsonParser json = MAPPER.createParser(bytes)) {
      XgBoostFile file = new XgBoostFile(json);
      json.nextToken();
      file.readObject("", file.lists);
      require(json.nextToken() == null, NO_MODEL);
      return file.model();
    }
  }

  private static Map<String, Kind> members() {
    Map<String, Kind> all = new HashMap<>();
    add(all, "", Kind.OBJECT, "learner");
    add(all, "", Kind.HARMLESS, "version");
    add(all, "learner", Kind.OBJECT, "attributes gradient_booster learner_model_param objective");
    add(all, "learner", Kind.HARMLESS, "feature_names feature_types");
    add(all, ATTRIBUTES, Kind.TEXT, "best_iteration best_ntree_limit");
    add(all, PARAMETERS, Kind.TEXT, "base_score num_class num_feature num_target");
    add(all, PARAMETERS, Kind.HARMLESS, "boost_from_average");
    add(all, OBJECTIVE, Kind.TEXT, "name");
    add(all, OBJECTIVE, Kind.HARMLESS, "reg_loss_param lambdarank_param lambda_rank_param ti+ tj-");
    add(all, BOOSTER, Kind.OBJECT, "model gbtree");
    add(all, BOOSTER, Kind.TEXT, "name");
    add(all, BOOSTER, Kind.NUMBERS, "weight_drop");
    add(all, MODEL, Kind.OBJECT, "gbtree_model_param");
    add(all, MODEL, Kind.TREES, "trees");
    add(all, MODEL, Kind.NUMBERS, "weight_drop iteration_indptr");
    add(all, MODEL, Kind.HARMLESS, "cats tree_info");
    add(
        all,
        MODEL + ".gbtree_model_param",
        Kind.HARMLESS,
        "num_parallel_tree num_trees size_leaf_vector");
    add(all, TREE, Kind.OBJECT, "tree_param");
    add(all, TREE, Kind.NUMBERS, "left_children right_children split_indices");
    add(all, TREE, Kind.NUMBERS, "split_conditions split_type default_left");
    add(all, TREE, Kind.HARMLESS, "id parents base_weights loss_changes sum_hessian categories");
    add(all, TREE, Kind.HARMLESS, "categories_nodes categories_segments categories_sizes");
    add(
        all,
        TREE + ".tree_param",
        Kind.HARMLESS,
        "num_deleted num_feature num_nodes size_leaf_vector");
    return all;
  }

  private static void add(Map<String, Kind> all, String object, Kind kind, String spacedNames) {
    names(spacedNames).forEach(name -> all.put(pathOf(object, name), kind));
  }

  private static String pathOf(String object, String name) {
    return object.isEmpty() ? name : object + "." + name;
  }

  /** Its lists of numbers are kept by their names. */
  private void readObject(String object, Map<String, float[]> into) {
    require(json.hasToken(JsonToken.START_OBJECT), NO_MODEL);
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      String path = pathOf(object, name);
      json.nextToken();
      switch (MEMBERS.get(path)) {
        case OBJECT -> readObject(path.equals(INNER_BOOSTER) ? BOOSTER : path, into);
        case TEXT -> texts.put(path, json.getString());
        case NUMBERS -> into.put(name, readNumbers());
        case TREES -> readTrees();
        case HARMLESS -> json.skipChildren();
        case null -> {
          // The other attributes are notes, which a program may make up.
          if (firstUnknown == null && !object.equals(ATTRIBUTES)) {
            firstUnknown = path;
          }
          json.skipChildren();
        }
      }
    }
  }

  private void readTrees() {
    require(json.hasToken(JsonToken.START_ARRAY) && trees.isEmpty(), NO_MODEL);
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (trees.size() == 2 * TreeModel.MAX_TREES) {
        throw TreeModel.tooLarge();
      }
      trees.add(new HashMap<>());
      readObject(TREE, trees.getLast());
    }
  }

  private float[] readNumbers() {
    require(json.hasToken(JsonToken.START_ARRAY), NO_MODEL);
    float[] numbers = {};
    int count = 0;
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (++numberCount > MAX_NUMBERS || count > 2 * TreeModel.MAX_NODES) {
        throw TreeModel.tooLarge();
      }
      numbers = count < numbers.length ? numbers : Arrays.copyOf(numbers, 2 * count + 64);
      numbers[count++] = json.getFloatValue();
    }
    return Arrays.copyOf(numbers, count);
  }

  private JsonNode model() {
    require(Set.of("gbtree", "dart").contains(text(BOOSTER, "name")), NO_MODEL);
    require(
        Integer.parseInt(text(PARAMETERS, "num_class")) <= 1
            && Set.of("", "1").contains(text(PARAMETERS, "num_target")),
        ONE_OUTPUT);
    float score = Float.parseFloat(text(PARAMETERS, "base_score").replaceAll("[\\[\\]]", ""));
    var model =
        new ModelWriter(
            Integer.parseInt(text(PARAMETERS, "num_feature")),
            marginOf(score, text(OBJECTIVE, "name")));
    if (firstUnknown != null) {
      throw ModelFiles.notUnderstood(firstUnknown);
    }
    float[] weights = lists.get("weight_drop");
    require(weights == null || weights.length == trees.size(), NO_MODEL);
    for (int i = 0, count = countUpToBest(); i < count; i++) {
      Map<String, float[]> tree = trees.get(i);
      float weight = weights == null ? 1 : weights[i];
      model.addTree(at -> nodeOf(tree, at, weight), 0);
    }
    return model.model();
  }

  /** A model that stopped early has the trees of some further rounds, which do not count. */
  private int countUpToBest() {
    if (text(ATTRIBUTES, "best_iteration").isEmpty()) {
      return trees.size();
    }
    // Before 2.0 a file does not say where its rounds start, but has their trees counted.
    float[] starts = lists.get("iteration_indptr");
    int count =
        starts == null
            ? Integer.parseInt(text(ATTRIBUTES, "best_ntree_limit"))
            : (int) starts[1 + Integer.parseUnsignedInt(text(ATTRIBUTES, "best_iteration"))];
    require(count > 0, NO_MODEL);
    return count;
  }

  private String text(String object, String name) {
    return texts.getOrDefault(pathOf(object, name), "");
  }

  /** The file has the base as a prediction, which some objectives do not add as it is. */
  private static double marginOf(double score, String objective) {
    return switch (objective) {
      case "rank:ndcg", "rank:pairwise", "rank:map", "reg:squarederror", "reg:absoluteerror" ->
          score;
      case "binary:logistic", "reg:logistic" -> StrictMath.log(score / (1 - score));
      default ->
          throw INVALID_REQUEST.because(
              "the objective " + Json.excerpt(objective) + " is not supported");
    };
  }

  private static Node nodeOf(Map<String, float[]> tree, int at, float weight) {
    float condition = valueOf(tree, "split_conditions", at);
    int left = (int) valueOf(tree, "left_children", at);
    if (left < 0) {
      return new Leaf(shortest(weight * condition));
    }
    require(valueOf(tree, "split_type", at) == 0, NO_CATEGORIES);
    return new Split(
        (int) valueOf(tree, "split_indices", at),
        greatestBelow(condition),
        valueOf(tree, "default_left", at) != 0,
        left,
        (int) valueOf(tree, "right_children", at));
  }

  private static float valueOf(Map<String, float[]> tree, String column, int at) {
    float[] values = tree.get(column);
    if (values == null) {
      throw INVALID_REQUEST.because(NO_MODEL);
    }
    return values[at];
  }

  /** XGBoost rounds a value to a float, which goes left if it is less than the condition. */
  private static double greatestBelow(float condition) {
    double middle = ((double) Math.nextDown(condition) + condition) / 2;
    return (float) middle < condition ? middle : Math.nextDown(middle);
  }

  /** It takes half the room of the float's exact value. */
  private static double shortest(float value) {
    return Double.parseDouble(Float.toString(value));
  }
}
