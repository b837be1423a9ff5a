package tessera.fuzz;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.KeyRun;
import tessera.store.keys.KeyRunWriter;
import tessera.store.keys.Receipt;
import tessera.store.part.Part;
import tessera.store.part.PartId;

/** Looking up an idempotency key in a malformed run throws, or ends. */
final class KeyRunFiles implements Target {
  static final PartId ID = new PartId(PartId.Kind.KEYS, new Epoch(1), 2);

  private static final List<IdempotencyKey> KEYS =
      List.of(IdempotencyKey.of("a"), IdempotencyKey.of("b"));

  private final Scratch scratch;

  KeyRunFiles(Path directory) {
    scratch = new Scratch(directory);
  }

  static byte[] sound() throws IOException {
    var receipts = new TreeMap<IdempotencyKey, Receipt>();
    receipts.put(KEYS.getFirst(), new Receipt(1, 2, List.of(), null));
    receipts.put(KEYS.getLast(), new Receipt(3, 4, List.of("k1", "a longer id"), List.of("late")));
    return KeyRunWriter.build(receipts, 10);
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    return List.of(sound());
  }

  @Override
  public boolean run(byte[] input) {
    try (scratch) {
      Extent file = scratch.fileOf(ID.name(), input);
      var run = new KeyRun(Part.filling(ID, file), file);
      return KEYS.stream().filter(key -> run.find(key, (_, _, _) -> true).isPresent()).count()
          == KEYS.size();
    } catch (RuntimeException malformed) {
      return false;
    }
  }
}
