package tessera.sim.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.index.schema.Schema;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.write.Batch;

/**
 * A leader's log: eight flushes, deletes that reach them before and while they are merged, the
 * merge, and the reclaim that frees its inputs.
 *
 * @param output the merge's file, or no bytes if it rides in its record
 * @param batches what the oracle needs
 */
record Recording(List<byte[]> records, byte[] output, List<byte[]> batches)
    implements Serializable {
  static final int INPUTS = 8;
  static final Schema SCHEMA = Schema.listings();

  /** Each input has a log file of its own, so that freeing it deletes a file. */
  static Tuning tuning(boolean inline) {
    return new Tuning(Duration.ofMillis(1), 2 << 10, inline ? 1 << 20 : 1 << 10, INPUTS, 1 << 10);
  }

  static Recording make(boolean inline) {
    try (World world = new World(1)) {
      return new Recorder(world, tuning(inline)).record();
    }
  }

  /** The last record of the old state. The merge and its reclaim follow. */
  LogPosition beforeMerge() {
    return new LogPosition(records.size() - 2);
  }

  LogRecord record(LogPosition position) {
    return LogRecord.decode(records.get((int) position.value() - 1));
  }

  private static final class Recorder {
    private final World world;
    private final StoreProcess process;
    private final Store store;
    private final Leader leader;
    private final List<byte[]> batches = new ArrayList<>();
    private final List<byte[]> records = new ArrayList<>();

    Recorder(World world, Tuning tuning) {
      this.world = world;
      process = new StoreProcess(world, "leader", new SimulatedDisk(world), tuning);
      store = process.store();
      // Runs of changed ids would have a merge of their own.
      Config config = new Config(SCHEMA.toJson(), Limits.DEFAULT.keepingChanges(0));
      leader = new Leader(process, config, Epoch.NONE.next(), world.dice());
    }

    Recording record() {
      await(leader::isLeading);
      process.loop().stall(Lane.MERGE);
      for (int segment = 0; segment < INPUTS; segment++) {
        write(listings(segment) + (segment > 0 ? delete(segment - 1, 0) : ""));
      }
      write(delete(0, 1) + delete(INPUTS - 1, 1));
      assertThat(store.stats().segments()).isEqualTo(INPUTS);

      process.loop().unstall(Lane.MERGE);
      await(() -> store.stats().merges() > 0 || !leader.writer().offers().isEmpty());
      byte[] output =
          leader.writer().offers().stream().findAny().map(this::log).orElse(new byte[0]);
      await(() -> store.stats().segments() == 1);
      LogPosition merge = store.log().committed().position();
      leader.writer().reclaim(merge);
      await(() -> store.log().committed().position().isAfter(merge));
      return new Recording(records, output, batches);
    }

    private byte[] log(Blob offer) {
      CompletableFuture<byte[]> bytes = new CompletableFuture<>();
      store.blobs().read(offer, 0, (int) offer.lengthBytes(), read -> bytes.complete(read.get()));
      await(bytes::isDone);
      leader.writer().logMerge(offer);
      return bytes.join();
    }

    private void write(String lines) {
      batches.add(lines.getBytes(UTF_8));
      leader.writer().submit(Batch.parse(batches.getLast(), null, SCHEMA), _ -> {});
      await(() -> store.snapshots().newestSeq() == batches.size());
    }

    private void await(BooleanSupplier condition) {
      assertThat(world.runUntil(condition, Duration.ofSeconds(1))).isTrue();
      while (records.size() < store.log().last().position().value()) {
        records.add(store.log().read(new LogPosition(records.size() + 1)).bytes());
      }
    }

    private static String listings(int segment) {
      return IntStream.range(0, 30)
          .mapToObj(
              i ->
                  "{\"put\":{\"id\":\"%d-%d\",\"title\":\"kettle %d\",\"popularity\":%d}}\n"
                      .formatted(segment, i, i, (7 * i + segment) % 11))
          .collect(Collectors.joining());
    }

    private static String delete(int segment, int listing) {
      return "{\"delete\":{\"id\":\"%d-%d\"}}\n".formatted(segment, listing);
    }
  }
}
