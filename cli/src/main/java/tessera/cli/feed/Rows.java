package tessera.cli.feed;

import java.io.IOException;

/** A file's rows, in order. */
interface Rows {
  /** Takes rows as they are read. */
  interface Sink {
    void accept(Row row) throws IOException;
  }

  /**
   * Passes on each row that is not blank.
   *
   * @throws IOException if it is not known where a row starts or ends
   */
  void readInto(Sink sink) throws IOException;
}
