package tessera.cluster.secrets;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What narrows a key within its role. Null stands for no limit.
 *
 * @param scope a filter that stands for the whole catalogue; not to be changed
 * @param rate requests a second, on each node
 * @param origins those of the web pages that may use it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record KeyLimits(
    @Nullable ObjectNode scope,
    @Nullable List<String> fields,
    @Nullable Integer rate,
    @Nullable List<String> origins) {
  /** As a browser sends one. */
  private static final Pattern ORIGIN =
      Pattern.compile(
          "(?!http:.*:80$|https:.*:443$)https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:[0-9]+)?");

  /** ZooKeeper reads the secrets file as ASCII. A misspelt limit must not pass for none. */
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  public static final KeyLimits NONE = new KeyLimits(null, null, null, null);

  public KeyLimits {
    if (rate != null && rate < 1) {
      throw new IllegalArgumentException("a key's rate must be at least 1");
    }
    if (origins != null && !origins.stream().allMatch(ORIGIN.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "an origin is like https://shop.example, in lower case and with no path or default port");
    }
  }

  static KeyLimits parse(String json) {
    try {
      return JSON.readValue(json, KeyLimits.class);
    } catch (JacksonException invalid) {
      // Its message might quote a key.
    }
    throw new IllegalArgumentException(
        "a key's limits are a JSON object with a valid scope, fields, rate or origins");
  }

  /** Whether the key is fit to be published, and so may do nothing but search. */
  public boolean onlySearches() {
    return scope != null || fields != null || origins != null;
  }

  @Override
  public String toString() {
    return JSON.writeValueAsString(this);
  }
}
