package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;

/**
 * A sum of regression trees. The configuration holds it as:
 *
 * <pre>
 * {"features": COUNT, "base": NUMBER, "trees": [TREE, ...]}
 * TREE = [NODE, ...]     each split is followed by its left subtree, and then by its right
 * NODE = NUMBER          a leaf
 *      | [FEATURE, THRESHOLD, MISSING_GOES_LEFT]     a value up to the threshold goes left
 * </pre>
 *
 * <p>Which way a listing goes cannot be predicted, so nothing here branches on it. All rows take a
 * step in one tree together, and a leaf leads to itself. See journal/own-ranking.md.
 */
public final class TreeModel {
  static final int MAX_DEPTH = 64;
  static final int MAX_NODES = 200_000;

  private static final int MAX_FEATURES = 200;

  /** The depths of all its trees together. */
  private static final int MAX_STEPS = 10_000;

  // A packed node has its left child, which its right one follows, a threshold's rank and a column.
  private static final int FIELD_BITS = 20;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final int featureCount;
  private final double base;
  private final long fingerprint;
  private final int[] roots;
  private final int[] depths;
  private final long[] nodes;
  private final double[] leaves;

  /** For each feature, ascending. Values are compared by how many of them they exceed. */
  private final double[][] thresholds;

  private int placed;

  private TreeModel(JsonNode model) {
    JsonNode trees = model.path("trees");
    require(
        model.size() == 3 && model.path("features").isInt() && trees.isArray(),
        "must have features, base and trees; send a library's file to /v1/config/models");
    featureCount = model.path("features").intValue();
    require(
        featureCount >= 1 && featureCount <= MAX_FEATURES,
        "may have 1 to " + MAX_FEATURES + " features");
    base = finite(model.path("base"));
    int nodeCount = trees.valueStream().mapToInt(JsonNode::size).sum();
    if (nodeCount > MAX_NODES) {
      throw tooLarge();
    }
    thresholds = thresholdsIn(trees);
    nodes = new long[nodeCount];
    leaves = new double[nodeCount];
    roots = new int[trees.size()];
    depths = new int[trees.size()];
    for (int tree = 0; tree < roots.length; tree++) {
      require(trees.get(tree).isArray() && !trees.get(tree).isEmpty(), "a tree lists its nodes");
      roots[tree] = placed++;
      int end = place(trees.get(tree), 0, roots[tree], tree, 0);
      require(end == trees.get(tree).size(), "a tree has nodes left over");
    }
    if (steps() > MAX_STEPS) {
      throw tooLarge();
    }
    fingerprint = StringHelper.murmurhash3_x64_128(new BytesRef(model.toString()))[0];
  }

  /**
   * Reads the form that the configuration holds.
   *
   * @throws Refusal if it is no such model, or too large
   */
  public static TreeModel of(JsonNode model) {
    return new TreeModel(model);
  }

  /** How many steps it takes for each listing. */
  public int steps() {
    return IntStream.of(depths).map(depth -> Math.max(depth, 1)).sum();
  }

  public long fingerprint() {
    return fingerprint;
  }

  TreeModel taking(int features, String name) {
    require(
        features == featureCount,
        "the model %s takes %d features, not %d"
            .formatted(Json.excerpt(name), featureCount, features));
    return this;
  }

  /**
   * For each row, the base and then each tree's leaf, added in that order.
   *
   * @param features a column for each, with NaN for a missing value
   */
  public double[] predict(double[][] features, int rows) {
    int[] ranks = ranksOf(features, rows);
    int width = 2 * featureCount;
    double[] sums = new double[rows];
    Arrays.fill(sums, base);
    int[] reached = new int[rows];
    for (int tree = 0; tree < roots.length; tree++) {
      Arrays.fill(reached, roots[tree]);
      for (int step = 0; step < depths[tree]; step++) {
        for (int row = 0; row < rows; row++) {
          long node = nodes[reached[row]];
          int rank = ranks[row * width + (int) (node >>> (2 * FIELD_BITS))];
          int lead = ((int) (node >>> FIELD_BITS) & FIELD_MASK) - rank;
          reached[row] = ((int) node & FIELD_MASK) + (lead >>> (Integer.SIZE - 1));
        }
      }
      for (int row = 0; row < rows; row++) {
        sums[row] += leaves[reached[row]];
      }
    }
    return sums;
  }

  /** Each feature has two columns: a missing value is the least in one, and then the greatest. */
  private int[] ranksOf(double[][] features, int rows) {
    int[] ranks = new int[rows * 2 * featureCount];
    for (int feature = 0; feature < featureCount; feature++) {
      for (int row = 0; row < rows; row++) {
        double value = features[feature][row];
        int at = 2 * (row * featureCount + feature);
        ranks[at] = Double.isNaN(value) ? 0 : rankOf(value, feature);
        ranks[at + 1] = Double.isNaN(value) ? FIELD_MASK : ranks[at];
      }
    }
    return ranks;
  }

  private int rankOf(double value, int feature) {
    int found = Arrays.binarySearch(thresholds[feature], value + 0.0);
    return found < 0 ? ~found : found;
  }

  private double[][] thresholdsIn(JsonNode trees) {
    List<List<Double>> all = new ArrayList<>();
    IntStream.range(0, featureCount).forEach(_ -> all.add(new ArrayList<>()));
    for (JsonNode tree : trees) {
      tree.valueStream()
          .filter(JsonNode::isArray)
          .forEach(split -> all.get(featureOf(split)).add(finite(split.get(1)) + 0.0));
    }
    return all.stream()
        .map(own -> own.stream().mapToDouble(Double::doubleValue).sorted().distinct().toArray())
        .toArray(double[][]::new);
  }

  private int featureOf(JsonNode split) {
    int feature = split.path(0).isInt() ? split.get(0).intValue() : -1;
    require(
        split.size() == 3 && feature >= 0 && feature < featureCount && split.get(2).isBoolean(),
        "a split has a feature, a threshold and whether a missing value goes left");
    return feature;
  }

  /** Packs the subtree that is listed from an index on, and returns the index after it. */
  private int place(JsonNode listed, int from, int slot, int tree, int depth) {
    if (depth > MAX_DEPTH) {
      throw tooLarge();
    }
    JsonNode node = listed.path(from);
    depths[tree] = Math.max(depths[tree], depth);
    if (!node.isArray()) {
      leaves[slot] = finite(node);
      nodes[slot] = pack(0, FIELD_MASK, slot);
      return from + 1;
    }
    int left = placed;
    placed += 2;
    require(placed <= roots[tree] + listed.size(), "a tree lacks leaves");
    int feature = featureOf(node);
    int column = 2 * feature + (node.get(2).booleanValue() ? 0 : 1);
    nodes[slot] = pack(column, rankOf(finite(node.get(1)), feature), left);
    return place(listed, place(listed, from + 1, left, tree, depth + 1), left + 1, tree, depth + 1);
  }

  private static long pack(int column, int rank, int left) {
    return ((long) column << (2 * FIELD_BITS)) | ((long) rank << FIELD_BITS) | left;
  }

  private static double finite(JsonNode number) {
    double value = number.isNumber() ? number.numberValue().doubleValue() : Double.NaN;
    require(Double.isFinite(value), "bases, thresholds and leaves must be finite numbers");
    return value;
  }

  static Refusal tooLarge() {
    return TOO_LARGE.because(
        "may have up to %d nodes, in trees of depths up to %d that add up to %d"
            .formatted(MAX_NODES, MAX_DEPTH, MAX_STEPS));
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because(otherwise);
    }
  }
}
