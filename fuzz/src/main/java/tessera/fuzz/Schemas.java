package tessera.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import tessera.index.Refusal;
import tessera.index.schema.Schema;

/** A schema is refused, or can be read back from the form in which the log keeps it. */
final class Schemas implements Target {
  @Override
  public List<byte[]> seeds() {
    return List.of(Shop.SCHEMA.toJson().getBytes(UTF_8));
  }

  @Override
  public boolean run(byte[] input) {
    String kept;
    try {
      kept = Schema.parse(new String(input, UTF_8)).toJson();
    } catch (Refusal refused) {
      return false;
    }
    if (!Schema.parse(new String(kept.getBytes(UTF_8), UTF_8)).toJson().equals(kept)) {
      throw new AssertionError("a schema changes on its way through the log: " + kept);
    }
    return true;
  }
}
