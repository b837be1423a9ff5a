package tessera.bench.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.traffic.Driver;
import tessera.verify.history.ExportTrace;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Scripts that wait for something delicate to be under way, and strike then. */
final class TimedFaults {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int MAX_LISTINGS_BEFORE_THE_KILL = 10_000;

  private TimedFaults() {}

  /**
   * Kills the primary, and strikes again once its successor has claimed the next epoch. The target
   * "primary" is that successor, and "standby" is another.
   */
  static String duringTakeover(Scene scene) throws IOException, InterruptedException {
    List<LocalProcess> nodes = scene.stage.cluster.nodes();
    List<LocalProcess> primary = scene.playing(Target.PRIMARY);
    LocalProcess bystander = scene.victim();
    scene.strike(primary);
    // Waiting until it has gone would take longer than some takeovers.
    Stage.signalKill(primary);
    LocalProcess candidate = watch("a claim", () -> scene.logs().whoSaid(nodes, "Claiming epoch"));
    List<LocalProcess> standbys = new ArrayList<>(scene.playing(Target.STANDBY));
    standbys.remove(candidate);
    LocalProcess victim =
        switch (scene.aim.target()) {
          case PRIMARY, BUILDER -> candidate;
          case STANDBY -> standbys.getFirst();
          case RELAY, REPLICA, COORDINATOR, CLUSTER -> bystander;
        };
    Blow blow = Blow.land(scene, victim);
    boolean inTime = scene.logs().whoSaid(nodes, "Primary of epoch").isEmpty();
    scene.stage.kill(primary);
    scene.hold(Duration.ofSeconds(2), Duration.ofSeconds(2));
    scene.stage.start(primary);
    blow.undo(scene);
    if (!inTime) {
      throw new Scene.Missed("the takeover was over first");
    }
    return blow + " while " + candidate.name() + " had an open claim; " + scene.newEpoch();
  }

  /** Strikes while a merge's output is on its way: to the victim, or else to a standby. */
  static String duringCopy(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    Path source = scene.any(Target.PRIMARY).data();
    boolean receives = !scene.isAimedAt(Target.PRIMARY) && !scene.isAimedAt(Target.COORDINATOR);
    Path destination = (receives ? victim : scene.any(Target.STANDBY)).data();
    Path file =
        watch(
            "a large merge",
            () ->
                DataFiles.named(destination, "segment-").stream()
                    .filter(copy -> missingBytes(copy, source) > DataFiles.sizeBytes(copy))
                    .findAny());
    Blow blow = Blow.land(scene, victim);
    long missingBytes = missingBytes(file, source);
    scene.hold(Duration.ofSeconds(2), Duration.ofSeconds(2));
    blow.undo(scene);
    if (missingBytes <= 0) {
      throw new Scene.Missed("the copy was over first");
    }
    return "%s with %,d bytes of %s to go".formatted(blow, missingBytes, file.getFileName());
  }

  /** The export must finish on another node. The checker compares both parts with the oracle. */
  static String duringExport(Scene scene) throws IOException, InterruptedException {
    Driver driver = scene.stage.driver;
    LocalProcess victim = scene.victim();
    int killAt =
        scene.random.nextInt(MAX_LISTINGS_BEFORE_THE_KILL / 2, MAX_LISTINGS_BEFORE_THE_KILL);
    ExportTrace first =
        driver.export(
            victim.name(),
            Json.object(),
            soFar -> {
              if (soFar.listingCount() == killAt && victim.isAlive()) {
                scene.strike(List.of(victim));
                scene.stage.kill(List.of(victim));
              }
              return true;
            });
    if (victim.isAlive()) {
      throw new Scene.Missed("the export ended after " + first.listingCount() + " listings");
    }
    Optional<ExportTrace> rest =
        first.isDone() ? Optional.empty() : Optional.of(resume(scene, first, victim));
    scene.stage.start(List.of(victim));
    scene.heal();
    if (rest.isEmpty()) {
      throw new Scene.Missed("the whole export fitted in the socket's buffers");
    }
    if (!rest.get().isDone()) {
      throw new Scene.Failed(
          "the export did not finish: " + rest.get().error().orElse(rest.get().opening()));
    }
    return "it was cut after %,d listings, and another node sent %,d"
        .formatted(first.listingCount(), rest.get().listingCount());
  }

  private static ExportTrace resume(Scene scene, ExportTrace cut, LocalProcess victim)
      throws InterruptedException {
    Driver driver = scene.stage.driver;
    List<String> others = new ArrayList<>(driver.nodes());
    others.remove(victim.name());
    ObjectNode request = Json.object().put("after", cut.cursors().getLast().text());
    ExportTrace rest;
    // A node that was copied a moment ago may rightly lack the snapshot.
    do {
      String node = others.remove(scene.random.nextInt(others.size()));
      rest = driver.export(node, request, Driver.Pace.FLAT_OUT);
    } while (rest.opening().retryable() && !others.isEmpty());
    return rest;
  }

  private static long missingBytes(Path copy, Path sourceDirectory) {
    long wholeBytes = DataFiles.sizeBytes(sourceDirectory.resolve(copy.getFileName()));
    long copiedBytes = DataFiles.sizeBytes(copy);
    // An empty file cannot be told from one that has just been deleted.
    return copiedBytes == 0 ? 0 : wholeBytes - copiedBytes;
  }

  /** These moments last for milliseconds. */
  private static <T> T watch(String what, Supplier<Optional<T>> sighting)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < PATIENCE.toNanos()) {
      Optional<T> seen = sighting.get();
      if (seen.isPresent()) {
        return seen.get();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IllegalStateException("waited " + PATIENCE.toSeconds() + " s for " + what);
  }

  /** A kill or a pause, in turn. */
  private record Blow(LocalProcess victim, boolean kills) {
    static Blow land(Scene scene, LocalProcess victim) throws IOException, InterruptedException {
      Blow blow = new Blow(victim, scene.round % 2 == 0);
      scene.strike(List.of(victim));
      if (blow.kills) {
        Stage.signalKill(List.of(victim));
      } else {
        victim.pause();
      }
      return blow;
    }

    void undo(Scene scene) throws IOException, InterruptedException {
      if (kills) {
        scene.stage.kill(List.of(victim));
        scene.stage.start(List.of(victim));
      } else {
        victim.resume();
      }
      scene.heal();
    }

    @Override
    public String toString() {
      return victim.name() + (kills ? " was killed" : " was paused");
    }
  }
}
