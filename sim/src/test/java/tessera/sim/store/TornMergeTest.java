package tessera.sim.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.sim.ChildJvm;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedLoop;
import tessera.sim.world.Tear;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.env.Disk;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Oracle;
import tessera.verify.random.RandomRequests;

/**
 * Cuts the replay of an eight-segment merge at every write and sync, from the first byte of its
 * output to the deletion of its inputs. What is left must be the old state or the new.
 */
class TornMergeTest {
  private static final int SEEDS_PER_TEAR = 4;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private enum State {
    OLD,
    NEW
  }

  @ParameterizedTest(name = "inline: {0}")
  @ValueSource(booleans = {true, false})
  void onASimulatedDiskThatLosesPower(boolean inline) {
    Recording recording = record(inline);
    List<State> states = new ArrayList<>();
    for (Tear tear : Tear.values()) {
      for (int seed = 0; seed < SEEDS_PER_TEAR; seed++) {
        int operation = 1;
        while (cutAndRecover(recording, seed, operation, tear, states)) {
          operation++;
        }
      }
    }
    report("power cuts", inline, states);
  }

  @ParameterizedTest(name = "inline: {0}")
  @ValueSource(booleans = {true, false})
  void inARealProcessThatHalts(boolean inline, @TempDir Path directory) throws IOException {
    Recording recording = record(inline);
    Path file = directory.resolve("recording");
    try (var out = new ObjectOutputStream(Files.newOutputStream(file))) {
      out.writeObject(recording);
    }
    List<State> states = new ArrayList<>();
    int atOnce = Math.min(8, Runtime.getRuntime().availableProcessors());
    for (int first = 1; states.size() == first - 1; first += atOnce) {
      List<Path> disks =
          IntStream.range(first, first + atOnce).mapToObj(n -> directory.resolve("" + n)).toList();
      List<Process> children =
          disks.stream().map(disk -> ChildJvm.start(Child.class, "" + file, "" + disk)).toList();
      for (int i = 0; i < atOnce; i++) {
        if (halts(children.get(i))) {
          try (World world = new World(1);
              FileDisk disk = FileDisk.open(disks.get(i))) {
            states.add(recover(recording, world, disk));
          }
        }
      }
    }
    report("halted processes", inline, states);
  }

  /**
   * Replays with real threads and files, and halts at the point that its directory's name gives.
   */
  static final class Child {
    public static void main(String[] arguments) throws Exception {
      Recording recording;
      try (var in = new ObjectInputStream(Files.newInputStream(Path.of(arguments[0])))) {
        recording = (Recording) in.readObject();
      }
      Path directory = Path.of(arguments[1]);
      HaltingDisk disk = new HaltingDisk(FileDisk.open(directory));
      ThreadLoop loop = new ThreadLoop("replay");
      CompletableFuture.supplyAsync(() -> new Replayer(recording, disk, loop), loop::execute)
          .thenComposeAsync(
              replayer -> {
                replayer.replayInputs();
                disk.haltAtPoint(Long.parseLong(directory.getFileName().toString()));
                return replayer.replayMerge();
              },
              loop::execute)
          .get(PATIENCE.toSeconds(), SECONDS);
    }

    private Child() {}
  }

  private static Recording record(boolean inline) {
    Recording recording = Recording.make(inline);
    assertThat(recording.record(recording.beforeMerge().next()).needs().isEmpty())
        .isEqualTo(inline);
    return recording;
  }

  private static boolean halts(Process child) throws IOException {
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    int status = child.onExit().join().exitValue();
    assertThat(status).as(output).isIn(0, HaltingDisk.HALTED);
    return status == HaltingDisk.HALTED;
  }

  /** False if the replay ended before that operation. */
  private static boolean cutAndRecover(
      Recording recording, int seed, int operation, Tear tear, List<State> states) {
    try (World world = new World(seed)) {
      SimulatedDisk disk = new SimulatedDisk(world);
      SimulatedLoop loop = new SimulatedLoop(world, "cut");
      Replayer replayer = new Replayer(recording, disk, loop);
      replayer.replayInputs();
      assertThat(replayer.logFileCount()).isGreaterThanOrEqualTo(Recording.INPUTS);

      disk.failAtOperation(operation);
      loop.afterEachTask(() -> stateOf(recording, replayer.store));
      CompletableFuture<Void> done = replayer.replayMerge();
      assertThat(world.runUntil(() -> done.isDone() || loop.hasEnded(), PATIENCE)).isTrue();
      boolean cut = loop.hasEnded();
      loop.end();
      disk.cutPower(tear);
      states.add(recover(recording, world, disk));
      return cut;
    } catch (AssertionError e) {
      throw new AssertionError("seed %d, %s at operation %d".formatted(seed, tear, operation), e);
    }
  }

  /** Reopens the disk and examines it; then finishes the replay, which must give the new state. */
  private static State recover(Recording recording, World world, Disk disk) {
    SimulatedLoop loop = new SimulatedLoop(world, "again");
    Replayer replayer = new Replayer(recording, disk, loop);
    Store store = replayer.store;
    assertThat(store.log().last().position()).isGreaterThanOrEqualTo(recording.beforeMerge());
    store.log().commit(recording.beforeMerge());
    examine(recording, world, store);
    store.log().commit(store.log().last().position());
    State found = examine(recording, world, store);

    assertThat(world.runUntil(replayer.replayMerge()::isDone, PATIENCE)).isTrue();
    assertThat(examine(recording, world, store)).isEqualTo(State.NEW);
    store.close();
    return found;
  }

  private static State examine(Recording recording, World world, Store store) {
    Oracle oracle = new Oracle(Recording.SCHEMA);
    recording.batches().forEach(oracle::apply);
    try (Snapshot newest = store.snapshots().newest()) {
      assertThat(newest.token().seq()).isEqualTo(oracle.seq());
      new Examiner(oracle, new RandomRequests(1, 10), world.coverage()).examine(newest);
    }
    return stateOf(recording, store);
  }

  private static State stateOf(Recording recording, Store store) {
    boolean merged = store.log().committed().position().isAfter(recording.beforeMerge());
    assertThat(store.stats().segments()).isEqualTo(merged ? 1 : Recording.INPUTS);
    return merged ? State.NEW : State.OLD;
  }

  private static void report(String cuts, boolean inline, List<State> states) {
    long old = states.stream().filter(State.OLD::equals).count();
    System.out.printf(
        "%d %s, inline: %b; %d left the old state%n", states.size(), cuts, inline, old);
    assertThat(Set.copyOf(states)).isEqualTo(EnumSet.allOf(State.class));
  }
}
