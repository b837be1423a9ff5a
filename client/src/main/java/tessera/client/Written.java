package tessera.client;

import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A batch that is durable.
 *
 * @param seq its place in the commit order
 * @param token makes any read that carries it see the batch
 * @param missing the ids that a patch or a delete did not find, in order
 * @param stale the ids of the operations whose {@linkplain Operation#version version} was newer in
 *     no field, in order
 * @param matched how many listings each {@link Operation#patchWhere} and {@link
 *     Operation#deleteWhere} selected, in order
 * @param rejected what {@link Session#writeSkippingInvalid} left out, in order
 * @param spared beside each of {@code matched}, the near matches that the filter's words did not
 *     select. It is empty unless some filter has words or a phrase.
 */
public record Written(
    long seq,
    String token,
    List<String> missing,
    List<String> stale,
    List<Long> matched,
    List<Rejected> rejected,
    List<Long> spared) {
  /**
   * An invalid operation.
   *
   * @param line its place in the batch, from 1
   * @param code {@code invalid_request} or {@code too_large}
   */
  public record Rejected(int line, String code, String detail) {
    private static Rejected of(JsonNode json) {
      return new Rejected(
          json.required("line").asInt(),
          json.required("code").asString(),
          json.required("detail").asString());
    }
  }

  public Written(
      long seq,
      String token,
      List<String> missing,
      List<String> stale,
      List<Long> matched,
      List<Rejected> rejected) {
    this(seq, token, missing, stale, matched, rejected, List.of());
  }

  public Written(
      long seq, String token, List<String> missing, List<String> stale, List<Long> matched) {
    this(seq, token, missing, stale, matched, List.of());
  }

  public Written(long seq, String token, List<String> missing, List<String> stale) {
    this(seq, token, missing, stale, List.of());
  }

  static Written of(JsonNode answer) {
    return new Written(
        answer.required("seq").asLong(),
        answer.required("token").asString(),
        ids(answer.path("missing")),
        ids(answer.path("stale")),
        counts(answer.path("matched")),
        answer.path("rejected").valueStream().map(Rejected::of).toList(),
        counts(answer.path("spared")));
  }

  private static List<Long> counts(JsonNode list) {
    return list.valueStream().map(JsonNode::asLong).toList();
  }

  private static List<String> ids(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }
}
