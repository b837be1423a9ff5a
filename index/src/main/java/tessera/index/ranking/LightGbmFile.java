package tessera.index.ranking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.ranking.ModelFiles.NO_CATEGORIES;
import static tessera.index.ranking.ModelFiles.NO_MODEL;
import static tessera.index.ranking.ModelFiles.ONE_OUTPUT;
import static tessera.index.ranking.ModelFiles.names;
import static tessera.index.ranking.TreeModel.require;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tessera.index.ranking.ModelWriter.Leaf;
import tessera.index.ranking.ModelWriter.Split;
import tools.jackson.databind.JsonNode;

/** LightGBM's text, which has a header and then a section for each tree, all of KEY=VALUE lines. */
final class LightGbmFile {
  // The bits of decision_type.
  private static final int CATEGORICAL = 1;
  private static final int DEFAULT_LEFT = 2;
  private static final int ZERO_IS_MISSING = 4;
  private static final int NAN_IS_MISSING = 8;

  private static final String TREE = "Tree";
  private static final String END = "end of trees";

  private static final Set<String> READ_IN_HEADER =
      names("version num_tree_per_iteration max_feature_idx average_output");

  /** The objective only turns a raw score into a prediction. */
  private static final Set<String> HARMLESS_IN_HEADER =
      names(
          "num_class label_index objective feature_names feature_infos monotone_constraints tree_sizes");

  private static final Set<String> READ_IN_TREE =
      names("is_linear split_feature threshold decision_type left_child right_child leaf_value");

  /** Records of the training, and what only the splits and leaves that are refused use. */
  private static final Set<String> HARMLESS_IN_TREE =
      names(
          "num_leaves split_gain leaf_weight leaf_count internal_value internal_weight internal_count shrinkage"
              + " num_cat cat_boundaries cat_threshold leaf_const num_features leaf_features leaf_coeff");

  private static final int MAX_KEY_BYTES = 100;

  /** A tree's line has a number for at most half of its nodes, each of under 30 characters. */
  private static final int MAX_VALUE_BYTES = 15 * TreeModel.MAX_NODES;

  private static final Pattern SPACE = Pattern.compile(" ");

  private final byte[] file;

  // The present line: its key, where its value starts, and where the next line does.
  private String key = "";
  private int valueStart;
  private int next;

  private LightGbmFile(byte[] file) {
    this.file = file;
  }

  static JsonNode read(byte[] file) {
    return new LightGbmFile(file).read();
  }

  private JsonNode read() {
    nextLine();
    require(key.equals("tree"), NO_MODEL);
    Map<String, String> header = section(READ_IN_HEADER, HARMLESS_IN_HEADER);
    require(
        names("v2 v3 v4").contains(header.getOrDefault("version", "")),
        "only the versions v2 to v4 of LightGBM's text are supported");
    require("1".equals(header.get("num_tree_per_iteration")), ONE_OUTPUT);
    require(!header.containsKey("average_output"), "random forests are not supported");
    var model = new ModelWriter(1 + Integer.parseInt(header.get("max_feature_idx")), 0);
    while (key.equals(TREE)) {
      addTree(section(READ_IN_TREE, HARMLESS_IN_TREE), model);
    }
    return model.model();
  }

  /** The lines up to the next tree, or the end of them all. */
  private Map<String, String> section(Set<String> read, Set<String> harmless) {
    Map<String, String> values = new HashMap<>();
    for (nextLine(); !key.equals(TREE) && !key.equals(END); nextLine()) {
      if (read.contains(key)) {
        if (next - valueStart > MAX_VALUE_BYTES) {
          throw TreeModel.tooLarge();
        }
        values.put(key, new String(file, valueStart, next - valueStart, UTF_8).strip());
      } else if (!key.isEmpty() && !harmless.contains(key)) {
        throw ModelFiles.notUnderstood(key);
      }
    }
    return values;
  }

  private void nextLine() {
    require(next < file.length, NO_MODEL);
    int start = next;
    while (next < file.length && file[next] != '=' && file[next] != '\n') {
      next++;
    }
    key = new String(file, start, Math.min(next - start, MAX_KEY_BYTES), UTF_8).strip();
    valueStart = Math.min(next + 1, file.length);
    while (next < file.length && file[next] != '\n') {
      next++;
    }
    next = Math.min(next + 1, file.length);
  }

  /** A child below 0 is the complement of a leaf's index. */
  private static void addTree(Map<String, String> tree, ModelWriter model) {
    require(tree.getOrDefault("is_linear", "0").equals("0"), "linear trees are not supported");
    double[] leaves = numbers(tree, "leaf_value");
    double[] features = numbers(tree, "split_feature");
    double[] thresholds = numbers(tree, "threshold");
    double[] types = numbers(tree, "decision_type");
    double[] left = numbers(tree, "left_child");
    double[] right = numbers(tree, "right_child");
    model.addTree(
        at -> {
          if (at < 0) {
            return new Leaf(leaves[~at]);
          }
          int type = (int) types[at];
          require((type & CATEGORICAL) == 0, NO_CATEGORIES);
          require((type & ZERO_IS_MISSING) == 0, "zero_as_missing is not supported");
          if ((type & ~(DEFAULT_LEFT | NAN_IS_MISSING)) != 0) {
            throw ModelFiles.notUnderstood("decision_type=" + type);
          }
          // Where training met no missing value, one counts as 0.
          boolean missingGoesLeft =
              (type & NAN_IS_MISSING) == 0 ? thresholds[at] >= 0 : (type & DEFAULT_LEFT) != 0;
          return new Split(
              (int) features[at], thresholds[at], missingGoesLeft, (int) left[at], (int) right[at]);
        },
        leaves.length == 1 ? ~0 : 0);
  }

  private static double[] numbers(Map<String, String> tree, String key) {
    double[] numbers =
        SPACE
            .splitAsStream(tree.getOrDefault(key, ""))
            .filter(number -> !number.isEmpty())
            .limit(TreeModel.MAX_NODES)
            .mapToDouble(number -> Double.parseDouble(number.replace("inf", "Infinity")))
            .toArray();
    if (numbers.length == TreeModel.MAX_NODES) {
      throw TreeModel.tooLarge();
    }
    return numbers;
  }
}
