package tessera.verify.check;

import tessera.verify.history.History;
import tessera.verify.history.Read;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Which reads the previous release may have answered. The oracle has only this one's matching. */
record Releases(History history, Handles handles) {
  /** Whether it has words, and the previous release may have answered it. */
  boolean mayMatchOtherwise(Read read) {
    if (!(read instanceof Read.Search || read instanceof Read.Export) || !mayBeOfPrevious(read)) {
      return false;
    }
    JsonNode request = Json.parse(read.request());
    return !request.path("q").asString("").isBlank()
        || request.findValue("words") != null
        || request.findValue("phrase") != null;
  }

  boolean refusedCursorOfTheOther(Read read) {
    if (!read.answer()
        .json()
        .path("detail")
        .asString("")
        .matches("after: is the cursor of an.* release.*")) {
      return false;
    }
    JsonNode request = Json.parse(read.request());
    return request.has("after")
        && (mayBeOfPrevious(read) || mayBeOfPrevious(handles.origin(read, request).read()));
  }

  private boolean mayBeOfPrevious(Read read) {
    return history.ranPreviousRelease(read.call().node(), read.call().sentNanos());
  }
}
