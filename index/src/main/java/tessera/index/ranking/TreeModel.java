package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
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
 * <p>Which way a listing goes cannot be predicted, so no split branches on it. A long stands for 64
 * rows, and a split divides them all with one mask. See journal/own-ranking.md.
 */
public final class TreeModel {
  static final int MAX_DEPTH = 256;
  static final int MAX_NODES = 200_000;

  static final int MAX_TREES = 5_000;
  private static final int MAX_FEATURES = 200;

  /** So many nodes cost a row about as much as adding one leaf does. */
  private static final int NODES_PER_STEP = 16;

  private final int featureCount;
  private final double base;
  private final long fingerprint;

  /** For each feature, ascending. */
  private final double[][] thresholds;

  /**
   * Where each feature's masks begin. A threshold has two, for the rows that go left: without those
   * that lack the value, and with them. A spare pair follows the last.
   */
  private final int[] firstMasks;

  // A tree's root has slot 0, and its nth split's children have the slots 2n + 1 and 2n + 2.
  private final int[] splitCounts;
  private final int[] splitSlots;
  private final int[] splitMasks;
  private final int[] leafSlots;
  private final double[] leaves;

  // How many have been read.
  private int splitCount;
  private int leafCount;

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
    if (nodeCount > MAX_NODES || trees.size() > MAX_TREES) {
      throw tooLarge();
    }
    thresholds = thresholdsIn(trees);
    firstMasks = new int[featureCount + 1];
    for (int feature = 0; feature < featureCount; feature++) {
      firstMasks[feature + 1] = firstMasks[feature] + 2 * (thresholds[feature].length + 1);
    }
    splitCounts = new int[trees.size()];
    splitSlots = new int[nodeCount];
    splitMasks = new int[nodeCount];
    leafSlots = new int[nodeCount];
    leaves = new double[nodeCount];
    for (int tree = 0; tree < splitCounts.length; tree++) {
      require(trees.get(tree).isArray(), "a tree must list its nodes");
      Iterator<JsonNode> nodes = trees.get(tree).iterator();
      readSubtree(nodes, 0, tree, 0);
      require(!nodes.hasNext(), "a tree has nodes left over");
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

  /** About how many nanoseconds it takes for each listing. */
  public int steps() {
    return splitCounts.length + (splitCount + leafCount) / NODES_PER_STEP;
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
    double[] sums = new double[rows];
    Arrays.fill(sums, base);
    long[] masks = new long[firstMasks[featureCount]];
    long[] reached = new long[1 + 2 * IntStream.of(splitCounts).max().orElse(0)];
    for (int from = 0; from < rows; from += Long.SIZE) {
      int count = Math.min(Long.SIZE, rows - from);
      Arrays.fill(masks, 0);
      for (int feature = 0; feature < featureCount; feature++) {
        fillMasks(feature, features[feature], from, count, masks);
      }
      reached[0] = -1L >>> (Long.SIZE - count);
      addTrees(masks, reached, sums, from);
    }
    return sums;
  }

  private void fillMasks(int feature, double[] values, int from, int count, long[] masks) {
    long missing = 0;
    for (int row = 0; row < count; row++) {
      if (Double.isNaN(values[from + row])) {
        missing |= 1L << row;
      } else {
        masks[maskOf(feature, values[from + row])] |= 1L << row;
      }
    }
    long left = 0;
    for (int at = firstMasks[feature]; at < firstMasks[feature + 1]; at += 2) {
      left |= masks[at];
      masks[at] = left;
      masks[at + 1] = left | missing;
    }
  }

  /** That of the least threshold which a value does not exceed. The bisection has no branch. */
  private int maskOf(int feature, double value) {
    double[] own = thresholds[feature];
    int below = 0;
    for (int length = own.length + 1; length > 1; length -= length >>> 1) {
      long lead = Double.doubleToRawLongBits(own[below + (length >>> 1) - 1] - value);
      below += (length >>> 1) & (int) (lead >> (Long.SIZE - 1));
    }
    return firstMasks[feature] + 2 * below;
  }

  private void addTrees(long[] masks, long[] reached, double[] sums, int firstRow) {
    int split = 0;
    int leaf = 0;
    for (int count : splitCounts) {
      for (int n = 0; n < count; n++, split++) {
        long rows = reached[splitSlots[split]];
        long left = rows & masks[splitMasks[split]];
        reached[2 * n + 1] = left;
        reached[2 * n + 2] = rows ^ left;
      }
      for (int n = 0; n <= count; n++, leaf++) {
        double value = leaves[leaf];
        for (long rows = reached[leafSlots[leaf]]; rows != 0; rows &= rows - 1) {
          sums[firstRow + Long.numberOfTrailingZeros(rows)] += value;
        }
      }
    }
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

  private void readSubtree(Iterator<JsonNode> nodes, int slot, int tree, int depth) {
    if (depth > MAX_DEPTH) {
      throw tooLarge();
    }
    require(nodes.hasNext(), "a tree lacks leaves");
    JsonNode node = nodes.next();
    if (!node.isArray()) {
      leafSlots[leafCount] = slot;
      leaves[leafCount++] = finite(node);
      return;
    }
    splitSlots[splitCount] = slot;
    splitMasks[splitCount++] =
        maskOf(featureOf(node), finite(node.get(1))) + (node.get(2).booleanValue() ? 1 : 0);
    int left = 2 * splitCounts[tree]++ + 1;
    readSubtree(nodes, left, tree, depth + 1);
    readSubtree(nodes, left + 1, tree, depth + 1);
  }

  private static double finite(JsonNode number) {
    double value = number.isNumber() ? number.numberValue().doubleValue() : Double.NaN;
    require(Double.isFinite(value), "bases, thresholds and leaves must be finite numbers");
    return value;
  }

  static Refusal tooLarge() {
    return TOO_LARGE.because(
        "may have up to %d nodes, in %d trees that are up to %d deep"
            .formatted(MAX_NODES, MAX_TREES, MAX_DEPTH));
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because(otherwise);
    }
  }
}
