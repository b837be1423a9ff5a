package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The lines of one export response. The node sends them at the pace at which they are read. */
public final class Export implements AutoCloseable {
  private final PacedBody body;
  private final BufferedReader lines;
  private final @Nullable Reply refusal;

  private Export(PacedBody body, @Nullable Reply refusal) {
    this.body = body;
    this.lines = new BufferedReader(new InputStreamReader(body, UTF_8));
    this.refusal = refusal;
  }

  static Export of(int status, PacedBody body) throws IOException {
    if (status == 200) {
      return new Export(body, null);
    }
    try (body) {
      return new Export(body, new Reply(status, body.readAllBytes()));
    }
  }

  /** The node's answer, if it would not start the export. There are then no lines. */
  public Optional<Reply> refusal() {
    return Optional.ofNullable(refusal);
  }

  /**
   * The next line, or null after the last of a whole response.
   *
   * @throws IOException once every whole line of a cut response, its error line included, has been
   *     read; or if the node is silent for the client's timeout
   */
  public @Nullable String nextLine() throws IOException {
    return lines.readLine();
  }

  /** As {@link #nextLine}, parsed. */
  public @Nullable JsonNode next() throws IOException {
    String line = nextLine();
    return line == null ? null : Reply.JSON.readTree(line);
  }

  /** Abandons whatever is unread, which lets the node release its snapshot. */
  @Override
  public void close() {
    body.close();
  }
}
