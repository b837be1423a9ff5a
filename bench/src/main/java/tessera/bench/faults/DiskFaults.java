package tessera.bench.faults;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.traffic.Driver;

/** Scripts that lose, roll back, damage or fill one server's files. */
final class DiskFaults {
  private static final String DAMAGE = "Giving up this node's log|Starting empty|Discarding";

  /** Every log file holds at least this much before the next one is begun. */
  private static final long USED_LOG_BYTES = 1 << 20;

  /** A coordinator's log has a few kilobytes to spare in its last page. */
  private static final int MAX_CHANGES_TO_FILL_A_PAGE = 40;

  private static final Duration BETWEEN_HANDOVERS = Duration.ofSeconds(1);

  private DiskFaults() {}

  static String wipe(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    stop(scene, victim);
    DataFiles.empty(victim.data());
    restart(scene, victim);
    return scene.logged(
        victim,
        scene.isAimedAt(Target.COORDINATOR)
            ? "This coordinator is empty"
            : "Installed a copy|Following \\S+ from record 0:0");
  }

  /** The server comes back with an image of its disk, taken some seconds before it was killed. */
  static String oldDisk(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    Path image = victim.data().resolveSibling(victim.name() + ".image");
    victim.pause();
    DataFiles.copy(victim.data(), image);
    victim.resume();
    long imageSnapshot = newestSnapshot(scene);
    if (scene.isAimedAt(Target.COORDINATOR)) {
      // Coordinators write nothing while all is well.
      scene.lookAgain();
      scene.stage.health.handOver(null);
    }
    scene.hold(Duration.ofSeconds(1), Duration.ofSeconds(4));
    scene.lookAgain();
    if (!scene.playing(scene.aim.target()).contains(victim)) {
      DataFiles.delete(image);
      throw new Scene.Missed(victim.name() + " lost its part while its disk was copied");
    }
    long lostBatches = newestSnapshot(scene) - imageSnapshot;
    stop(scene, victim);
    DataFiles.restore(image, victim.data());
    restart(scene, victim);
    return scene.outageOf(victim)
        + "; "
        + (scene.isAimedAt(Target.COORDINATOR)
            ? "its disk lacked a handover"
            : Scene.require(lostBatches > 0, "its disk lacked " + lostBatches + " batches"));
  }

  /** Damage under a running node, which must find it and serve none of it. */
  static String flip(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    scene.strike(List.of(victim));
    Path file = flipInNode(scene, victim);
    scene.await(
        victim.name() + " to find the damage in " + file,
        () -> scene.logs().find(victim, DAMAGE).isPresent() || Files.notExists(file));
    return damageFound(scene, victim, file);
  }

  static String flipAtRest(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    stop(scene, victim);
    if (scene.isAimedAt(Target.COORDINATOR)) {
      return flipInCoordinator(scene, victim);
    }
    Path file = flipInNode(scene, victim);
    scene.stage.start(List.of(victim));
    scene.await(
        victim.name() + " to find the damage in " + file,
        () -> scene.logs().find(victim, DAMAGE).isPresent() || Files.notExists(file));
    return damageFound(scene, victim, file);
  }

  static String fullDisk(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    scene.strike(List.of(victim));
    String evidence;
    try (Disks.Filler filler = scene.stage.disks().fill(victim)) {
      scene.await("the disk to fill", filler::hasMetTheEnd);
      evidence =
          scene.isAimedAt(Target.COORDINATOR)
              ? writeUntilFull(scene, victim)
              : awaitRefusals(scene, victim);
      scene.hold(Duration.ofSeconds(1), Duration.ofSeconds(3));
    }
    scene.stage.disks().enlarge(victim);
    // ZooKeeper ends when it cannot write its log, and leaves the rest to its supervisor.
    if (scene.isAimedAt(Target.COORDINATOR) && !victim.isAlive()) {
      scene.stage.start(List.of(victim));
    }
    scene.heal();
    return evidence;
  }

  private static String awaitRefusals(Scene scene, LocalProcess victim)
      throws InterruptedException {
    Driver driver = scene.stage.driver;
    if (scene.isAimedAt(Target.PRIMARY)) {
      long before = driver.refusals().getOrDefault("write unavailable", 0L);
      scene.await(
          "writes to be refused",
          () -> driver.refusals().getOrDefault("write unavailable", 0L) > before);
      return "writes got unavailable";
    }
    scene.await(
        victim.name() + " to fall behind",
        () -> scene.logs().find(victim, "Refusing reads").isPresent());
    return scene.logged(victim, "Refusing reads");
  }

  private static String writeUntilFull(Scene scene, LocalProcess coordinator)
      throws IOException, InterruptedException {
    String full = "No space left on device";
    for (int i = 0; i < MAX_CHANGES_TO_FILL_A_PAGE; i++) {
      if (scene.logs().find(coordinator, full).isEmpty()) {
        scene.stage.health.handOver(null);
        Thread.sleep(BETWEEN_HANDOVERS);
      }
    }
    return scene.logged(coordinator, full);
  }

  /** In a log file every third time, and else in the largest segment, which will live longest. */
  private static Path flipInNode(Scene scene, LocalProcess node) throws IOException {
    List<Path> logs = DataFiles.named(node.data(), "log-");
    List<Path> segments = DataFiles.named(node.data(), "segment-");
    if (segments.isEmpty() || (scene.round % 3 == 2 && logs.size() > 1)) {
      List<Path> byAge = logs.stream().sorted(comparingLong(DataFiles::modifiedMillis)).toList();
      Path log = byAge.get(Math.max(0, byAge.size() - 2));
      DataFiles.flip(log, scene.random.nextLong(USED_LOG_BYTES));
      return log;
    }
    Path segment = Collections.max(segments, comparingLong(DataFiles::sizeBytes));
    DataFiles.flip(segment, scene.random.nextLong(DataFiles.sizeBytes(segment)));
    return segment;
  }

  private static String damageFound(Scene scene, LocalProcess victim, Path file)
      throws InterruptedException {
    scene.heal();
    if (scene.logs().find(victim, DAMAGE).isEmpty()) {
      throw new Scene.Missed(file.getFileName() + " was deleted before anything read the byte");
    }
    return scene.logged(victim, DAMAGE);
  }

  /** The newest snapshot is the one file that a coordinator always reads as it starts. */
  private static String flipInCoordinator(Scene scene, LocalProcess victim)
      throws IOException, InterruptedException {
    Path snapshot =
        Collections.max(
            DataFiles.named(victim.data().resolve("version-2"), "snapshot."),
            comparingLong(DataFiles::modifiedMillis));
    DataFiles.flip(snapshot, scene.random.nextLong(DataFiles.sizeBytes(snapshot)));
    restart(scene, victim);
    return scene.outageOf(victim) + "; it started on a damaged " + snapshot.getFileName();
  }

  private static long newestSnapshot(Scene scene) throws InterruptedException {
    String primary = scene.any(Target.PRIMARY).name();
    return scene.stage.driver.status(primary).map(s -> s.path("snapshot").asLong()).orElse(0L);
  }

  private static void stop(Scene scene, LocalProcess victim) throws InterruptedException {
    scene.strike(List.of(victim));
    scene.stage.kill(List.of(victim));
  }

  private static void restart(Scene scene, LocalProcess victim)
      throws IOException, InterruptedException {
    scene.stage.start(List.of(victim));
    scene.heal();
  }
}
