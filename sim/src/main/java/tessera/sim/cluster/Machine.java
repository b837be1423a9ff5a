package tessera.sim.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.cluster.Node;
import tessera.cluster.api.Service;
import tessera.cluster.env.Environment;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedLoop;
import tessera.sim.world.Tear;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.config.Formats;
import tessera.store.env.DiskFullException;

/**
 * A disk and the node that runs on it, if one does. Its name is also its address, and at first its
 * node's name.
 */
public final class Machine {
  /** What a fault has done to a disk, in the terms of the fault model. */
  public enum Loss {
    NONE,
    EMPTY,
    /** Rolled back, or damaged in a way that may look like that. */
    OLD
  }

  private final Cluster cluster;
  private final World world;
  private final String name;
  private NodeSettings settings;

  private final SimulatedDisk disk;
  private final Map<Long, Loss> lossByIncarnation = new HashMap<>();
  private final List<Long> startsNanos = new ArrayList<>();
  private @Nullable SimulatedLoop loop;
  private @Nullable Node node;
  private Duration jobTime = Duration.ofNanos(500_000);
  private int hardware;
  private boolean everDamaged;
  private boolean everRotted;

  /** Whether a node has started on this disk. From then on, one must even if it is full. */
  private boolean hasStore;

  Machine(Cluster cluster, NodeSettings settings) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.name = settings.peer();
    this.settings = settings;
    this.disk = new SimulatedDisk(world);
  }

  public String name() {
    return name;
  }

  public String zone() {
    return settings.zone();
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** Whether it has a process, which may be paused. */
  public boolean isUp() {
    return node != null;
  }

  public boolean isRunning() {
    return isUp() && loop().isRunning();
  }

  public boolean isServing() {
    return isUp() && service().isServing();
  }

  /** How long ago it last vouched, if it takes itself for the primary. */
  OptionalLong lagNanosAsPrimary() {
    return node == null ? OptionalLong.empty() : node.lagNanosAsPrimary();
  }

  /** Whether it is up, and takes part in the protocol. */
  public boolean takesPart() {
    return isUp() && !node().standsAside();
  }

  /** The loop of its latest process. */
  public SimulatedLoop loop() {
    return Objects.requireNonNull(loop, "never started");
  }

  public Store store() {
    return node().store();
  }

  public Service service() {
    return node().service();
  }

  /** When each of its processes started. */
  public List<Long> startsNanos() {
    return List.copyOf(startsNanos);
  }

  /** Who its process says it is. */
  public Optional<Member> self() {
    return Optional.ofNullable(node).map(Node::member);
  }

  /** Whether it still is this very run of the node. */
  public boolean is(Member member) {
    return self().filter(self -> self.incarnation() == member.incarnation()).isPresent();
  }

  /** Whether it runs, and has heard of this roster or a later one. */
  public boolean knows(Roster roster) {
    return node != null && !roster.isAfter(node.roster());
  }

  /** Calls its service as a client would. There is no answer if the process ends first. */
  public <T> CompletableFuture<T> call(Function<Service, CompletableFuture<T>> request) {
    CompletableFuture<CompletableFuture<T>> accepted = new CompletableFuture<>();
    loop().execute(() -> accepted.complete(request.apply(service())));
    return accepted.thenCompose(answer -> answer);
  }

  /** Starts a process, unless one is up. */
  public void start() {
    if (isUp()) {
      return;
    }
    note("starts");
    startsNanos.add(world.nanos());
    SimulatedLoop next = new SimulatedLoop(world, name());
    Coordinator coordinator = cluster.coordinator().connect(name(), next);
    loop = next;
    next.setJobTime(jobTime);
    next.onPowerCut(() -> interruptTask(() -> cutPower(Tear.any(world.dice()))));
    next.onFailedSync(() -> interruptTask(() -> exit("ends after a failed sync")));
    next.afterEachTask(this::afterTask);

    Environment environment =
        new Environment(
            next,
            disk,
            cluster.network().from(name(), settings.reads().newest().wire()),
            cluster.network().asks().from(name(), next),
            coordinator,
            world.dice().fork(),
            List.of(hardware));
    next.runNow(() -> startNode(environment));
  }

  /** Ends the process. What it had not synced stays in the machine's cache. */
  public void kill() {
    if (isUp()) {
      exit("is killed");
    }
  }

  /**
   * Stops the process as SIGTERM does, once it has left the group. The result is whether it had.
   */
  public CompletableFuture<Boolean> stop() {
    note("is asked to stop");
    SimulatedLoop process = loop();
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    var _ =
        call(Service::leave)
            .thenAccept(
                left ->
                    world.after(
                        Duration.ofMillis(100),
                        () -> {
                          if (!process.hasEnded()) {
                            kill();
                          }
                          stopped.complete(left);
                        }));
    return stopped;
  }

  /** From its next start on, its node is not told its partition. */
  public void leavePlacementToTheCluster() {
    choosePartition(OptionalInt.empty());
  }

  public void choosePartition(OptionalInt partition) {
    settings =
        new NodeSettings(
            settings.name(),
            settings.peer(),
            settings.http(),
            settings.zone(),
            settings.tuning(),
            settings.reads(),
            partition);
  }

  /** Gives it another release, from its next start on. */
  public void install(Formats.Range reads) {
    settings =
        new NodeSettings(
            settings.name(),
            settings.peer(),
            settings.http(),
            settings.zone(),
            settings.tuning(),
            reads);
  }

  /** Kills the process. The next has a copy of another machine's disk, and its node's name. */
  public void becomeCopyOf(Machine original) {
    rollBack(original.backup());
    settings =
        new NodeSettings(
            original.settings.name(), name(), name(), settings.zone(), settings.tuning());
  }

  /**
   * The same on other hardware, and its node gives the original's address as its own. The network
   * decides whose packets for that address come here.
   */
  public void becomeTwinOf(Machine original) {
    rollBack(original.backup());
    settings = original.settings;
    hardware = original.hardware + 1;
  }

  /** Restarts it as a copy of its disk on other hardware, to which its address has been moved. */
  public void moveToOtherHardware() {
    hardware++;
    restart();
  }

  public boolean hasMovedSince(Member run) {
    return run.locks() != null && !run.locks().contains(hardware);
  }

  public void restart() {
    kill();
    start();
  }

  /** Cuts the power, and loses all that was not synced. */
  public void cutPower() {
    cutPower(Tear.NOTHING_KEPT);
  }

  public void cutPower(Tear tear) {
    end("loses power, " + tear);
    disk.cutPower(tear);
    cluster.network().unplug(name());
    world.coverage().count("power cuts");
  }

  public void pause() {
    note("pauses");
    loop().pause();
  }

  public void resume() {
    note("resumes");
    loop().resume();
  }

  public Duration jobTime() {
    return jobTime;
  }

  /** Sets the usual time of its jobs, from now on and after restarts. */
  public void setJobTime(Duration usual) {
    jobTime = usual;
    if (loop != null) {
      loop.setJobTime(usual);
    }
  }

  /** Slows the syncs of its present process. */
  public void delaySyncs(Duration delay) {
    if (loop != null) {
      loop.delaySyncs(disk, delay);
    }
  }

  /** What a power cut would leave on its disk now. */
  public Backup backup() {
    return disk.backup(Tear.NOTHING_KEPT);
  }

  /** Kills the process and puts an old disk in. */
  public void rollBack(Backup backup) {
    replaceDisk(backup, Loss.OLD);
  }

  /** Kills the process and puts an empty disk in. */
  public void wipe() {
    replaceDisk(Backup.EMPTY, Loss.EMPTY);
  }

  /** Kills the process and damages one byte on its disk. */
  public void flipByte() {
    kill();
    disk.flipByte()
        .ifPresent(
            file -> {
              note("has a byte flipped in " + file);
              everDamaged = true;
            });
  }

  /** Damages one byte of a file that has a checksum of its own, whether or not a process is up. */
  public void flipByte(String file, int offset) {
    note("has byte %d flipped in %s".formatted(offset, file));
    disk.flipByte(file, offset);
    everRotted = true;
  }

  /** Makes one sector of a file unreadable, whether or not a process is up. */
  public void spoilSector(String file, int offset) {
    note("cannot read byte %d of %s".formatted(offset, file));
    disk.spoilSector(file, offset);
    everRotted = true;
  }

  /** What faults have done to the disk since it belonged to this run of the node. */
  public Loss lossSince(Member member) {
    // Damage may be found at any later time, so it never stops counting.
    Loss loss =
        everDamaged ? Loss.OLD : lossByIncarnation.getOrDefault(member.incarnation(), Loss.NONE);
    // A damaged part never passes for an older one. At worst the node gives up its log.
    return everRotted && loss == Loss.NONE ? Loss.EMPTY : loss;
  }

  public boolean wasEverDamaged() {
    return everDamaged || everRotted;
  }

  /** Reports damage to the process whose reader met it, and gives what the client is told. */
  public Refusal readerFound(CorruptDataException damage, Service process) {
    if (!wasEverDamaged()) {
      throw new Violation(damage, "a reader found damage on " + this + ", whose disk is sound");
    }
    world.coverage().count("damage found by readers");
    process.reportDamage(damage);
    return Refusal.Code.LAGGING.because("found damage");
  }

  private void startNode(Environment environment) {
    try {
      Node started = Node.start(settings, environment);
      node = started;
      Service served = started.service();
      served
          .partitions()
          .orElseThrow()
          .answerWith(
              new PartitionServer(
                  this, served, environment.loop(), settings.reads().newest().wire()));
      hasStore = true;
      cluster.network().listen(name(), environment.loop(), started);
    } catch (DiskFullException full) {
      if (hasStore) {
        throw full;
      }
      exit("has no room for a new store, and does not start");
    }
  }

  private void replaceDisk(Backup backup, Loss loss) {
    kill();
    note("gets a disk that is " + loss);
    disk.restore(backup);
    hasStore = disk.list().stream().anyMatch(file -> file.startsWith("checkpoint-"));
    lossByIncarnation.replaceAll((_, _) -> loss);
  }

  private void interruptTask(Runnable ending) {
    if (node != null) {
      cluster.taskInterrupted(this);
    }
    ending.run();
  }

  private void afterTask() {
    self().ifPresent(self -> lossByIncarnation.putIfAbsent(self.incarnation(), Loss.NONE));
    cluster.afterTask(this);
  }

  private void exit(String how) {
    end(how);
    disk.processEnded();
    cluster.network().refuse(name());
  }

  private void end(String how) {
    note(how);
    node = null;
    if (loop != null) {
      loop.end();
      loop.freeMemory();
    }
  }

  private Node node() {
    return Objects.requireNonNull(node, () -> name() + " is down");
  }

  private void note(String event) {
    world.note(() -> "*** " + name() + " " + event);
  }

  @Override
  public String toString() {
    return name();
  }

  /** One line on where it stands. */
  String describe() {
    if (!isUp()) {
      return name() + ": down";
    }
    Store store = store();
    return "%s: %s, promised %s, last %s, durable %s, committed %s, retained after %s, %s"
        .formatted(
            name(),
            !isRunning()
                ? "paused"
                : !takesPart()
                    ? "wanting " + store.recovery().repairs().wanted()
                    : isServing() ? "serving" : "not serving",
            store.identity().promised(),
            store.log().last(),
            store.log().durable(),
            store.log().committed(),
            store.log().retainedAfter(),
            disk.list());
  }
}
