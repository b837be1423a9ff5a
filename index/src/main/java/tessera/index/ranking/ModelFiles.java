package tessera.index.ranking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.ranking.TreeModel.require;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns what LightGBM or XGBoost saved into the form of a {@link TreeModel}, which gives their raw
 * scores. A model that it would not predict as its library does is refused.
 */
public final class ModelFiles {
  // The bits of LightGBM's decision_type.
  private static final int CATEGORICAL = 1;
  private static final int DEFAULT_LEFT = 2;
  private static final int ZERO_IS_MISSING = 4;
  private static final int NAN_IS_MISSING = 8;

  private static final String ONE_OUTPUT = "only a model with one output is supported";
  private static final String NO_CATEGORIES = "categorical splits are not supported";

  private static final String NO_MODEL =
      "must be a whole file of save_model: LightGBM's text, or XGBoost's JSON for gbtree";

  /** Most of such a file is of no use here, and as a tree it would take twenty times its bytes. */
  private static final JsonMapper XGBOOST =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(_ -> JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  private record XgBoostFile(Learner learner) {}

  private record Learner(Booster gradientBooster, JsonNode learnerModelParam, JsonNode objective) {}

  private record Booster(Forest model) {}

  private record Forest(List<Tree> trees) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Tree(
      int[] leftChildren,
      int[] rightChildren,
      int[] splitIndices,
      float[] splitConditions,
      int[] splitType,
      int[] defaultLeft) {}

  private sealed interface Node {}

  private record Leaf(double value) implements Node {}

  private record Split(int feature, double threshold, boolean missingGoesLeft, int left, int right)
      implements Node {}

  private final ObjectNode model = Json.MAPPER.createObjectNode();
  private final ArrayNode trees;
  private int nodeCount;

  private ModelFiles(int features, double base) {
    trees = model.put("features", features).put("base", base).putArray("trees");
  }

  /**
   * Takes what the library's {@code save_model} wrote: LightGBM's text, or XGBoost's JSON.
   *
   * @throws Refusal if it is neither
   */
  public static JsonNode read(byte[] file) {
    try {
      return file.length > 0 && file[0] == '{'
          ? ofXgBoost(XGBOOST.readValue(file, XgBoostFile.class).learner)
          : ofLightGbm(new String(file, UTF_8));
    } catch (NumberFormatException | IndexOutOfBoundsException | JacksonException malformed) {
      throw INVALID_REQUEST.because(NO_MODEL);
    }
  }

  /** The file has a header and then a section for each tree, all of KEY=VALUE lines. */
  private static JsonNode ofLightGbm(String text) {
    int end = text.indexOf("end of trees");
    require(text.startsWith("tree") && end > 0, NO_MODEL);
    List<Map<String, String>> sections = new ArrayList<>(List.of(new HashMap<>()));
    for (String line : text.substring(0, end).lines().toList()) {
      if (line.startsWith("Tree=")) {
        sections.add(new HashMap<>());
      }
      String[] pair = line.split("=", 2);
      sections.getLast().put(pair[0], pair.length == 2 ? pair[1] : "");
    }
    Map<String, String> header = sections.getFirst();
    require("1".equals(header.get("num_tree_per_iteration")), ONE_OUTPUT);
    require(!header.containsKey("average_output"), "random forests are not supported");
    var file = new ModelFiles(1 + Integer.parseInt(header.get("max_feature_idx")), 0);
    sections.subList(1, sections.size()).forEach(file::addLightGbmTree);
    return file.model;
  }

  /** A child below 0 is the complement of a leaf's index. */
  private void addLightGbmTree(Map<String, String> tree) {
    require(!"1".equals(tree.get("is_linear")), "linear trees are not supported");
    double[] leaves = numbers(tree, "leaf_value");
    double[] features = numbers(tree, "split_feature");
    double[] thresholds = numbers(tree, "threshold");
    double[] types = numbers(tree, "decision_type");
    double[] left = numbers(tree, "left_child");
    double[] right = numbers(tree, "right_child");
    IntFunction<Node> nodes =
        at -> {
          if (at < 0) {
            return new Leaf(leaves[~at]);
          }
          int type = (int) types[at];
          require((type & CATEGORICAL) == 0, NO_CATEGORIES);
          require((type & ZERO_IS_MISSING) == 0, "zero_as_missing is not supported");
          // Where training met no missing value, one counts as 0.
          boolean missingGoesLeft =
              (type & NAN_IS_MISSING) == 0 ? thresholds[at] >= 0 : (type & DEFAULT_LEFT) != 0;
          return new Split(
              (int) features[at], thresholds[at], missingGoesLeft, (int) left[at], (int) right[at]);
        };
    addNodes(nodes, leaves.length == 1 ? ~0 : 0, trees.addArray(), 0);
  }

  private static double[] numbers(Map<String, String> tree, String key) {
    return Stream.of(tree.getOrDefault(key, "").split(" ", -1))
        .filter(number -> !number.isEmpty())
        .mapToDouble(number -> Double.parseDouble(number.replace("inf", "Infinity")))
        .toArray();
  }

  private static JsonNode ofXgBoost(Learner learner) {
    JsonNode parameters = learner.learnerModelParam;
    require(
        Integer.parseInt(textAt(parameters, "num_class")) <= 1
            && List.of("", "1").contains(textAt(parameters, "num_target")),
        ONE_OUTPUT);
    float score = Float.parseFloat(textAt(parameters, "base_score").replaceAll("[\\[\\]]", ""));
    var file =
        new ModelFiles(
            Integer.parseInt(textAt(parameters, "num_feature")),
            marginOf(score, textAt(learner.objective, "name")));
    for (Tree tree : learner.gradientBooster.model.trees) {
      file.addNodes(at -> xgBoostNode(tree, at), 0, file.trees.addArray(), 0);
    }
    return file.model;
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

  private static Node xgBoostNode(Tree tree, int at) {
    if (tree.leftChildren[at] < 0) {
      return new Leaf(shortest(tree.splitConditions[at]));
    }
    require(tree.splitType[at] == 0, NO_CATEGORIES);
    return new Split(
        tree.splitIndices[at],
        greatestBelow(tree.splitConditions[at]),
        tree.defaultLeft[at] != 0,
        tree.leftChildren[at],
        tree.rightChildren[at]);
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

  private static String textAt(JsonNode object, String name) {
    return object.path(name).stringValue("");
  }

  private void addNodes(IntFunction<Node> nodes, int at, ArrayNode into, int depth) {
    if (depth > TreeModel.MAX_DEPTH || ++nodeCount > TreeModel.MAX_NODES) {
      throw TreeModel.tooLarge();
    }
    switch (nodes.apply(at)) {
      case Leaf(double value) -> into.add(value);
      case Split split -> {
        into.addArray()
            .add(split.feature)
            .add(Math.clamp(split.threshold, -Double.MAX_VALUE, Double.MAX_VALUE))
            .add(split.missingGoesLeft);
        addNodes(nodes, split.left, into, depth + 1);
        addNodes(nodes, split.right, into, depth + 1);
      }
    }
  }
}
