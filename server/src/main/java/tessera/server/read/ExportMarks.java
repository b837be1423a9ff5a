package tessera.server.read;

import java.util.function.Supplier;

/** Writes the lines of an export that are not listings. */
record ExportMarks(ParsedExport export, AnswerBuffer slice) {
  static final int LISTINGS_PER_CURSOR = 1_000;

  AnswerBuffer opening(long versionFloor) {
    boolean hasFloor = export.extras().deleted() && versionFloor > 0;
    ExportToken token = export.token();
    return slice
        .append(
            "{\"snapshot\":%d,\"token\":\"%s\"".formatted(token.snapshot().seq(), token.encode()))
        .append(hasFloor ? ",\"version_floor\":" + versionFloor + "}\n" : "}\n");
  }

  /** Call it after each listing, with how many the response has had. */
  void cursorIfDue(long count, Supplier<byte[]> place) {
    if (count % LISTINGS_PER_CURSOR == 0) {
      cursor(place.get());
    }
  }

  void cursor(byte[] place) {
    openCursor(place).append("}\n");
  }

  AnswerBuffer openCursor(byte[] place) {
    return slice.append("{\"cursor\":\"").append(export.cursors().at(place).encode()).append("\"");
  }

  void done(long count) {
    slice.append("{\"done\":true,\"count\":" + count + "}\n");
  }
}
