package tessera.verify.check;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import tessera.verify.history.Answer;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.Read;
import tessera.verify.history.Write;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** What the opaque tokens and cursors stand for, judged only by the answers that gave them out. */
final class Handles {
  /** The read that first gave a cursor, and for an export how many listings came before it. */
  record Origin(Read read, int listingsBefore) {}

  private final Map<String, Long> seqByToken = new HashMap<>();
  private final Map<String, Origin> pageCursors = new HashMap<>();
  private final Map<String, Origin> exportCursors = new HashMap<>();
  private final Set<Long> namedSnapshots = new HashSet<>();

  Handles(List<Write> writes, List<Read> reads) {
    writes.forEach(write -> noteToken(write.answer()));
    // Taking the earliest origin means that following cursors backwards always ends.
    reads.stream()
        .filter(read -> read.answer().isServed())
        .sorted(Comparator.comparingLong(read -> read.call().receivedNanos()))
        .forEachOrdered(this::note);
  }

  Terms terms(Read read) {
    JsonNode request = Json.parse(read.request());
    boolean keepsSnapshot = request.has("after") && !request.path("newest").asBoolean(false);
    OptionalLong exactly = OptionalLong.empty();
    if (request.has("at")) {
      JsonNode at = request.path("at");
      exactly = OptionalLong.of(at.isString() ? known(seqByToken, at) : at.asLong());
    } else if (keepsSnapshot) {
      exactly = OptionalLong.of(origin(read, request).read().answer().seq());
    }
    // Beside a cursor that keeps its snapshot, it has done its work by choosing that.
    boolean fresh = request.path("fresh").asBoolean(false) && !keepsSnapshot;
    return new Terms(
        request.has("token") ? known(seqByToken, request.path("token")) : 0,
        exactly,
        fresh,
        exactly.isPresent() && !namedSnapshots.contains(exactly.getAsLong()),
        fresh || request.has("token") || request.has("at") || request.has("after"));
  }

  /** Where the read's {@code after} came from. */
  Origin origin(Read read, JsonNode request) {
    return known(read instanceof Read.Export ? exportCursors : pageCursors, request.path("after"));
  }

  private void note(Read read) {
    Answer answer = read.answer();
    noteToken(answer);
    namedSnapshots.add(answer.seq());
    String next = answer.next();
    if (next != null) {
      pageCursors.putIfAbsent(next, new Origin(read, 0));
    }
    if (read instanceof Read.Export export) {
      for (ExportTrace.Cursor cursor : export.trace().cursors()) {
        exportCursors.putIfAbsent(cursor.text(), new Origin(read, cursor.listingsBefore()));
      }
    }
  }

  private void noteToken(Answer answer) {
    String token = answer.token();
    if (token != null) {
      seqByToken.merge(token, answer.seq(), Math::max);
    }
  }

  private static <T> T known(Map<String, T> meanings, JsonNode handle) {
    T meaning = meanings.get(handle.stringValue());
    if (meaning == null) {
      throw new IllegalArgumentException("no recorded answer gave out " + handle);
    }
    return meaning;
  }
}
