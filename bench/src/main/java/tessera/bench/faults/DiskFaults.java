package tessera.bench.faults;

import static java.util.Comparator.comparingLong;
import static tessera.bench.traffic.Driver.Pace.FLAT_OUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.traffic.Driver;
import tessera.verify.oracle.Json;

/** Scripts that lose, roll back, damage or fill one server's files. */
final class DiskFaults {
  private static final String DAMAGE =
      "Standing aside for a repair|Recovery waits for a repair|log cannot be recovered|Discarding ";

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
    long lostBatches = takeImageAndAge(scene, victim, image);
    stop(scene, victim);
    DataFiles.restore(image, victim.data());
    restart(scene, victim);
    return scene.outageOf(victim)
        + "; "
        + (scene.isAimedAt(Target.COORDINATOR)
            ? "its disk lacked a handover"
            : Scene.require(lostBatches > 0, "its disk lacked " + lostBatches + " batches"));
  }

  /** Copies a server's disk and waits some seconds. Gives how many batches the copy then lacks. */
  static long takeImageAndAge(Scene scene, LocalProcess victim, Path image)
      throws IOException, InterruptedException {
    Target part =
        Stream.of(Target.values())
            .filter(each -> scene.playing(each).contains(victim))
            .findAny()
            .orElse(scene.aim.target());
    victim.pause();
    DataFiles.copy(victim.data(), image);
    victim.resume();
    long imageSnapshot = newestSnapshot(scene);
    if (scene.stage.cluster.coordinators().contains(victim)) {
      // Coordinators write nothing while all is well.
      scene.lookAgain();
      scene.stage.health.handOver(null);
    }
    scene.hold(Duration.ofSeconds(1), Duration.ofSeconds(4));
    scene.lookAgain();
    if (!scene.playing(part).contains(victim)) {
      DataFiles.delete(image);
      throw new Scene.Missed(victim.name() + " lost its part while its disk was copied");
    }
    return newestSnapshot(scene) - imageSnapshot;
  }

  /** Damage under a running node, which must find it and serve none of it. */
  static String flip(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    scene.strike(List.of(victim));
    Path file = flipInNode(scene, victim);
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

  /** In the log every third time, and else in the largest segment, which will live longest. */
  private static Path flipInNode(Scene scene, LocalProcess node) throws IOException {
    List<Path> segments = DataFiles.named(node.data(), "segment-");
    boolean inLog = segments.isEmpty() || scene.round % 3 == 2;
    Path file =
        inLog
            ? Collections.max(
                DataFiles.named(node.data(), "log-"), comparingLong(DataFiles::modifiedMillis))
            : Collections.max(segments, comparingLong(DataFiles::sizeBytes));
    DataFiles.flip(file, scene.random.nextLong(DataFiles.usedBytes(file)));
    return file;
  }

  private static String damageFound(Scene scene, LocalProcess victim, Path file)
      throws InterruptedException {
    String damage = DAMAGE + file.getFileName();
    BooleanSupplier isOver =
        () -> scene.logs().find(victim, damage).isPresent() || Files.notExists(file);
    // An export reads every stored listing, so it gives the damage its best chance to be served.
    scene.await(
        victim.name() + " to serve an export",
        () ->
            isOver.getAsBoolean()
                || scene.stage.driver.export(victim.name(), Json.object(), FLAT_OUT).isDone());
    scene.await(victim.name() + " to find the damage in " + file, isOver::getAsBoolean);
    scene.heal();
    if (scene.logs().find(victim, damage).isEmpty()) {
      throw new Scene.Missed(file.getFileName() + " was deleted before anything read the byte");
    }
    return scene.logged(victim, damage);
  }

  /** The newest snapshot is the one file that a coordinator always reads as it starts. */
  private static String flipInCoordinator(Scene scene, LocalProcess victim)
      throws IOException, InterruptedException {
    Path snapshot =
        Collections.max(
            DataFiles.named(victim.data().resolve("version-2"), "snapshot."),
            comparingLong(DataFiles::modifiedMillis));
    DataFiles.flip(snapshot, scene.random.nextLong(DataFiles.sizeBytes(snapshot)));
    scene.stage.start(List.of(victim));
    scene.await(
        victim.name() + " to serve or end",
        () -> !victim.isAlive() || scene.logs().find(victim, "Serving as").isPresent());
    if (victim.isAlive()) {
      scene.heal();
      return scene.outageOf(victim) + "; it did without its damaged " + snapshot.getFileName();
    }
    // With no older snapshot ZooKeeper refuses to start, and this is the operator's remedy.
    DataFiles.empty(victim.data());
    restart(scene, victim);
    return "%s; %s of %s, and was wiped"
        .formatted(
            scene.outageOf(victim),
            scene.logged(victim, "Unable to load database"),
            snapshot.getFileName());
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
