package tessera.index.listing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRef;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Schema;

/**
 * A batch without its invalid lines.
 *
 * @param ndjson has blanks in their place, so that the others keep their numbers
 * @param count how many operations are left, which may be none
 */
public record ValidLines(byte[] ndjson, int count, List<RejectedLine> rejected) {
  /**
   * Throws a {@link Refusal} only for a fault of the whole batch.
   *
   * @param beforeLine hears each line's length before it is read
   * @param check may refuse an operation for further reasons
   */
  public static ValidLines of(
      byte[] sent, Schema schema, IntConsumer beforeLine, Consumer<Operation> check) {
    OperationReader.requireSize(sent);
    byte[] kept = sent;
    List<RejectedLine> rejected = new ArrayList<>();
    int count = 0;
    for (int line = 1, from = OperationReader.textStart(sent); from < sent.length; line++) {
      int start = OperationReader.skipBlanks(sent, from);
      int end = ByteSearch.indexOf(sent, start, sent.length, '\n');
      if (start < end) {
        OperationReader.requireCount(++count);
        beforeLine.accept(end - start);
        try {
          int malformedAt = Json.firstMalformed(Arrays.copyOfRange(sent, from, end));
          OperationReader.requireUtf8(malformedAt, end - from);
          check.accept(LineReader.read(line, new BytesRef(sent, start, end - start), schema));
        } catch (Refusal refusal) {
          kept = rejected.isEmpty() ? sent.clone() : kept;
          Arrays.fill(kept, from, end, (byte) ' ');
          rejected.add(RejectedLine.of(line, refusal));
        }
      }
      from = end + 1;
    }
    OperationReader.requireCount(count);
    return new ValidLines(kept, count - rejected.size(), List.copyOf(rejected));
  }
}
