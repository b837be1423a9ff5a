package tessera.client;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Which cluster a client belongs to: the first that answers it. Every later request names that one,
 * and a node of another refuses it. Answers are checked too, since a proxy may drop the header.
 */
final class ClusterIdentity {
  static final String HEADER = "Tessera-Cluster";
  static final String REFUSAL = "wrong_cluster";

  /** A token is a byte for its version, the cluster's id, and 20 bytes more, in Base64. */
  private static final int TOKEN_CHARS = 39;

  enum Origin {
    OWN,
    FOREIGN,
    UNSTATED
  }

  private final AtomicReference<@Nullable String> id = new AtomicReference<>();

  @Nullable String id() {
    return id.get();
  }

  Origin ofCluster(@Nullable String cluster) {
    if (cluster == null) {
      return Origin.UNSTATED;
    }
    String own = id.compareAndExchange(null, cluster);
    return own == null || own.equals(cluster) ? Origin.OWN : Origin.FOREIGN;
  }

  Origin ofToken(String token) {
    if (token.length() < TOKEN_CHARS) {
      return Origin.UNSTATED;
    }
    try {
      long cluster =
          ByteBuffer.wrap(Base64.getUrlDecoder().decode(token.substring(0, TOKEN_CHARS)))
              .getLong(1);
      return ofCluster(Long.toString(cluster));
    } catch (IllegalArgumentException notBase64) {
      return Origin.UNSTATED;
    }
  }

  /** Reads only as far as the member that tells, which comes early. */
  Origin of(Reply reply) {
    try (JsonParser parser = Reply.JSON.createParser(reply.body())) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        if (name.equals("cluster_id")) {
          return isDeposed(reply) ? Origin.FOREIGN : ofCluster(parser.getValueAsString());
        }
        if (name.equals("token")) {
          return ofToken(parser.getValueAsString(""));
        }
        if (name.equals("code") && REFUSAL.equals(parser.getValueAsString())) {
          return Origin.FOREIGN;
        }
        parser.skipChildren();
      }
      return Origin.UNSTATED;
    } catch (JacksonException notFromANode) {
      // A proxy's own refusal is no JSON either.
      return reply.isOk() ? Origin.FOREIGN : Origin.UNSTATED;
    }
  }

  /** An old region that another has taken over from. It serves nothing, and never will again. */
  static boolean isDeposed(Reply status) {
    return memberOf(status, "/following/deposed_after_seq").isNumber();
  }

  static boolean namesACluster(Reply status) {
    return memberOf(status, "/cluster_id").isString();
  }

  private static JsonNode memberOf(Reply reply, String pointer) {
    try {
      return reply.json().at(pointer);
    } catch (JacksonException notFromANode) {
      return MissingNode.getInstance();
    }
  }

  String describeStranger(String address, Reply reply) {
    return isDeposed(reply)
        ? address + " is of a deposed cluster; connect to the one that was promoted"
        : describeStranger(address);
  }

  String describeStranger(String address) {
    return address + " belongs to another cluster than this client's, which is " + id();
  }
}
