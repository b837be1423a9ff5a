package tessera.bench.measure;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Update;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a driver must remember to go on, in another run, with a cluster that it has loaded.
 *
 * @param savedBatches how many it has heard of, which is {@code lastSeq} if that is all
 * @param watched the saved batches' lines for watched listings
 */
record Ledger(
    Feed.Position position,
    long savedBatches,
    long lastSeq,
    List<Saved> watched,
    WriteHistory.@Nullable Saved history) {
  record Saved(long seq, List<Update> updates) {}

  static Ledger read(Path file) {
    return JsonMapper.shared().readValue(file, Ledger.class);
  }

  void write(Path file) {
    JsonMapper.shared().writeValue(file, this);
  }
}
