package tessera.verify.check;

import tessera.verify.history.History;
import tessera.verify.history.Read;
import tessera.verify.oracle.Json;

/** Which searches went to the previous release, and which took a cursor from one to the other. */
record Releases(History history, Handles handles) {
  boolean wentToPrevious(Read read) {
    return history.ranPreviousRelease(read.call().node(), read.call().sentNanos());
  }

  boolean hasCursorOfTheOther(Read read) {
    var request = Json.parse(read.request());
    return read instanceof Read.Search
        && request.has("after")
        && wentToPrevious(read) != wentToPrevious(handles.origin(read, request).read());
  }

  /** Whether such a refusal is right depends on the listings, so {@link Contents} judges it. */
  boolean refusedCursorOfTheOther(Read read) {
    return read.answer().code().equals("invalid_request")
        && read.answer().json().path("detail").asString("").startsWith("after: is the cursor of an")
        && hasCursorOfTheOther(read);
  }
}
