package tessera.verify.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.verify.oracle.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * One export response, at eight bytes a listing. One thread feeds it each whole line, and then
 * calls {@link #endedWhole} unless the response was cut or abandoned.
 */
public final class ExportTrace {
  private static final int MAX_LISTINGS_PER_CURSOR = 1000;

  /** A cursor, and how many listings came before it in this response. */
  public record Cursor(String text, int listingsBefore) {}

  private final List<Cursor> cursors = new ArrayList<>();
  private Answer opening = Answer.NONE;
  private long[] listingHashes = new long[16];
  private int listingCount;
  private int listingsSinceCursor;
  private boolean done;
  private String ending = "its reader left";
  private @Nullable Answer error;
  private @Nullable String malformation;

  /** An export that the node would not start. */
  public static ExportTrace refused(Answer refusal) {
    ExportTrace trace = new ExportTrace();
    trace.opening = refusal;
    return trace;
  }

  public void add(String line) {
    if (done || error != null) {
      malformed("a line follows the last: " + line);
    } else if (opening.status() == 0) {
      opening = Answer.of(200, line.getBytes(UTF_8));
    } else {
      try {
        add(Json.parse(line));
      } catch (JacksonException e) {
        malformed("a line cannot be read: " + line);
      }
    }
  }

  /** The response ended in the way that tells an HTTP client that it has all of it. */
  public void endedWhole() {
    ending = "the response ended whole";
    if (!done) {
      malformed("the response ended as if whole, without a done line");
    }
  }

  /** The connection was cut, reset or silent. */
  public void failed(IOException failure) {
    ending = failure + (failure.getCause() == null ? "" : ", by " + failure.getCause());
  }

  @Override
  public String toString() {
    return "an export of %d listings with %s, after which %s"
        .formatted(
            listingCount, done ? "its last line" : error == null ? "no last line" : error, ending);
  }

  /** The refusal or the first line, or {@link Answer#NONE} if neither came. */
  public Answer opening() {
    return opening;
  }

  public int listingCount() {
    return listingCount;
  }

  /** The {@link Json#hash} of a listing. */
  public long listingHash(int index) {
    return listingHashes[Objects.checkIndex(index, listingCount)];
  }

  public List<Cursor> cursors() {
    return List.copyOf(cursors);
  }

  public boolean isDone() {
    return done;
  }

  /** The error line, if there was one. */
  public Optional<Answer> error() {
    return Optional.ofNullable(error);
  }

  /** The first way in which the lines broke the format of an export. */
  public Optional<String> malformation() {
    return Optional.ofNullable(malformation);
  }

  private void add(JsonNode line) {
    if (line.has("listing")) {
      addListing(line.path("listing"));
    } else if (line.has("cursor")) {
      cursors.add(new Cursor(line.path("cursor").stringValue(), listingCount));
      listingsSinceCursor = 0;
    } else if (line.has("error")) {
      JsonNode problem = line.path("error");
      error = Answer.of(problem.path("status").asInt(-1), Json.bytes(problem));
    } else if (line.path("done").asBoolean(false)) {
      done = true;
      if (line.path("count").asLong(-1) != listingCount) {
        malformed(line + " follows " + listingCount + " listings");
      }
    } else {
      malformed("a line is of no known kind: " + line);
    }
  }

  private void addListing(JsonNode listing) {
    if (listingCount == listingHashes.length) {
      listingHashes = Arrays.copyOf(listingHashes, 2 * listingCount);
    }
    listingHashes[listingCount++] = Json.hash(listing);
    if (++listingsSinceCursor > MAX_LISTINGS_PER_CURSOR) {
      malformed("over " + MAX_LISTINGS_PER_CURSOR + " listings came without a cursor");
    }
  }

  private void malformed(String how) {
    malformation = Objects.requireNonNullElse(malformation, how);
  }
}
