package tessera.bench.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tessera.bench.cluster.LocalProcess;

/**
 * Scripts that lose several servers at once. They are killed, or in every other round fall silent
 * as without power. One node comes back with an old disk, and the others with empty ones.
 */
final class Outages {
  private static final Duration LONGEST_WRITE_GAP = Duration.ofSeconds(3);

  private Outages() {}

  /** The target and a standby. */
  static String twoNodes(Scene scene) throws IOException, InterruptedException {
    awaitPromise(scene, "can_lose_nodes", "2");
    return lose(
        scene,
        victim -> {
          List<LocalProcess> standbys = new ArrayList<>(scene.playing(Target.STANDBY));
          standbys.remove(victim);
          return List.of(victim, scene.oneOf(standbys));
        });
  }

  /** The target's zone, with its coordinator. Their leader's zone is first given the primary. */
  static String zone(Scene scene) throws IOException, InterruptedException {
    awaitPromise(scene, "can_lose_zone", "true");
    if (scene.isAimedAt(Target.COORDINATOR)) {
      List<LocalProcess> zone = scene.stage.inZoneOf(scene.victim());
      if (!zone.contains(scene.any(Target.PRIMARY))) {
        LocalProcess successor =
            scene.playing(Target.STANDBY).stream()
                .filter(zone::contains)
                .findAny()
                .orElseThrow(() -> new Scene.Missed("that zone had no standby yet"));
        scene.stage.health.handOver(successor.name());
        awaitPromise(scene, "can_lose_zone", "true");
      }
    }
    return lose(scene, scene.stage::inZoneOf);
  }

  /** The primary and every builder. They fall silent, or in every other round lose their disks. */
  static String row(Scene scene) throws IOException, InterruptedException {
    List<LocalProcess> lost = new ArrayList<>(scene.playing(Target.BUILDER));
    lost.add(scene.any(Target.PRIMARY));
    boolean silent = scene.round % 2 == 0;
    scene.strike(lost);
    if (silent) {
      for (LocalProcess node : lost) {
        node.pause();
      }
      scene.holdPastLagLimit();
      for (LocalProcess node : lost) {
        node.resume();
      }
    } else {
      scene.stage.kill(lost);
      scene.holdPastLagLimit();
      for (LocalProcess node : lost) {
        DataFiles.empty(node.data());
      }
      scene.stage.start(lost);
    }
    scene.heal();
    return (silent ? "they fell silent; " : "they came back empty; ") + scene.newEpoch();
  }

  private static void awaitPromise(Scene scene, String member, String value)
      throws InterruptedException {
    scene.await(
        member + " to be " + value,
        () -> {
          scene.lookAgain();
          return scene.before().cluster().path(member).asString().equals(value);
        });
  }

  private static String lose(Scene scene, Function<LocalProcess, List<LocalProcess>> lostWith)
      throws IOException, InterruptedException {
    LocalProcess victim =
        scene.any(scene.isAimedAt(Target.STANDBY) ? Target.STANDBY : Target.PRIMARY);
    Path image = victim.data().resolveSibling(victim.name() + ".image");
    long lostBatches = DiskFaults.takeImageAndAge(scene, victim, image);
    List<LocalProcess> lost = lostWith.apply(victim);
    boolean losesLeader = scene.playing(Target.COORDINATOR).stream().anyMatch(lost::contains);
    boolean silent = scene.round % 2 == 1;

    scene.strike(lost);
    if (silent) {
      for (LocalProcess server : lost) {
        server.pause();
      }
    } else {
      Stage.signalKill(lost);
    }
    scene.hold(scene.maxLag().plus(LONGEST_WRITE_GAP), Duration.ofSeconds(1));
    scene.stage.kill(lost);
    DataFiles.restore(image, victim.data());
    for (LocalProcess node : scene.stage.cluster.nodes()) {
      if (lost.contains(node) && !node.equals(victim)) {
        DataFiles.empty(node.data());
      }
    }
    scene.stage.start(lost);
    scene.heal();

    String how =
        (silent ? "they fell silent" : "they were killed")
            + (losesLeader ? ", the coordinators' leader too" : "");
    Impact impact = Impact.of(scene.episode(), scene.stage.driver.history());
    if (impact.writeGap().compareTo(LONGEST_WRITE_GAP) > 0) {
      throw new Scene.Failed(how + ", and writes stopped for too long: " + impact);
    }
    return "%s; %s; %s"
        .formatted(
            how,
            scene.outageOf(victim),
            Scene.require(lostBatches > 0, "the old disk lacked " + lostBatches + " batches"));
  }
}
