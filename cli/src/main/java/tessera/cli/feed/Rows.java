package tessera.cli.feed;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file's rows, in order. */
interface Rows {
  /**
   * The next row that is not blank, or null after the last.
   *
   * @throws IOException if it is not known where the next row starts or ends
   */
  @Nullable Row next() throws IOException;
}
