package tessera.index.ranking;

import java.util.function.IntFunction;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds the form that a {@link TreeModel} reads, and stops as soon as that is too large. */
final class ModelWriter {
  sealed interface Node {}

  record Leaf(double value) implements Node {}

  record Split(int feature, double threshold, boolean missingGoesLeft, int left, int right)
      implements Node {}

  private final ObjectNode model = Json.MAPPER.createObjectNode();
  private final ArrayNode trees;
  private int nodeCount;

  ModelWriter(int features, double base) {
    trees = model.put("features", features).put("base", base).putArray("trees");
  }

  void addTree(IntFunction<Node> nodes, int root) {
    if (trees.size() == TreeModel.MAX_TREES) {
      throw TreeModel.tooLarge();
    }
    addNodes(nodes, root, trees.addArray(), 0);
  }

  JsonNode model() {
    return model;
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
