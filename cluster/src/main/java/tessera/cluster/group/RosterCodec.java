package tessera.cluster.group;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A roster, and the names of the cluster's nodes, as a {@code GROUP} record holds them: JSON, under
 * that record's version and checksum.
 */
public final class RosterCodec {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final String NODES = "nodes";

  private RosterCodec() {}

  public static byte[] encode(Roster roster, List<String> nodes) {
    ObjectNode json = JSON.valueToTree(roster);
    if (!nodes.isEmpty()) {
      json.set(NODES, JSON.valueToTree(nodes));
    }
    return JSON.writeValueAsBytes(json);
  }

  public static List<String> nodesIn(byte[] bytes) {
    return JSON.readTree(bytes).path(NODES).valueStream().map(JsonNode::asString).toList();
  }

  public static Roster decode(byte[] bytes) {
    return JSON.readValue(bytes, Roster.class);
  }
}
