package tessera.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a request line asks for, still percent-encoded, with one character for each byte.
 *
 * @param host given only by a target that is a whole URL
 */
public record RequestTarget(@Nullable String host, String path, String query) {
  private static final Pattern URL = Pattern.compile("(?is)https?://([^/]+)(/.*)?");

  static RequestTarget of(String uri) {
    int mark = uri.indexOf('?');
    String path = mark < 0 ? uri : uri.substring(0, mark);
    String query = mark < 0 ? "" : uri.substring(mark + 1);
    if (!path.startsWith("/")) {
      Matcher url = URL.matcher(path);
      if (url.matches()) {
        return new RequestTarget(
            url.group(1), Objects.requireNonNullElse(url.group(2), "/"), query);
      }
    }
    return new RequestTarget(null, path, query);
  }

  /** The rest of the path, decoded. In a path, a plus sign stands for itself. */
  public String pathAfter(String prefix) {
    return decode(path.substring(prefix.length()).replace("+", "%2B"));
  }

  /** The query's parameters, decoded. Each may be given once. */
  public Map<String, String> parameters() {
    if (query.isEmpty()) {
      return Map.of();
    }
    var parameters = new LinkedHashMap<String, String>();
    for (String pair : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = decode(parts[0]);
      String value = parts.length == 2 ? decode(parts[1]) : "";
      if (!pair.isEmpty() && parameters.put(name, value) != null) {
        throw INVALID_REQUEST.because(name + ": given twice");
      }
    }
    return parameters;
  }

  // The usual decoders turn bad UTF-8 into U+FFFD, which would make two ids one.
  private static String decode(String encoded) {
    try {
      byte[] bytes = URLDecoder.decode(encoded, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw INVALID_REQUEST.because("the URL is not percent-encoded UTF-8 at: " + encoded);
    }
  }
}
