package tessera.server;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import tessera.server.http.Response;

/** The files that are built into the server. */
final class Resources {
  private Resources() {}

  static Response read(String name, String contentType) {
    try (InputStream in = Resources.class.getResourceAsStream(name)) {
      byte[] bytes = Objects.requireNonNull(in, name).readAllBytes();
      return Response.of(contentType, bytes, bytes.length)
          .withHeader("X-Content-Type-Options", "nosniff")
          .withHeader("Cache-Control", "no-cache");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
