package tessera.cli.feed;

import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/**
 * One listing's place in a file.
 *
 * @param line where it starts, from 1
 * @param members its values as they were written, under their fields' names, or throws {@link
 *     BadRow}. Any thread may ask.
 */
record Row(long line, long sizeChars, Supplier<ObjectNode> members) {
  static Row bad(long line, String cause) {
    return new Row(
        line,
        cause.length(),
        () -> {
          throw new BadRow(cause);
        });
  }
}
