package tessera.bench.faults;

import static tessera.bench.faults.Scene.require;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tessera.bench.cluster.LocalProcess;
import tools.jackson.databind.JsonNode;

/** Scripts that stop processes, or move their clocks or roles. */
final class ProcessFaults {
  /** A supervisor may restart a process at once, so that its successor meets the takeover. */
  private static final Duration LONGEST_RESTART_DELAY = Duration.ofSeconds(3);

  /** Longer than a node's session with the coordinators. */
  private static final Duration COORDINATOR_OUTAGE = Duration.ofSeconds(17);

  /** How long a node keeps a write while there is no primary. */
  private static final Duration WRITE_HOLD = Duration.ofSeconds(1);

  private static final Duration CLOCK_JUMP = Duration.ofHours(1);
  private static final Duration LONG_PAUSE = Duration.ofMinutes(10);
  private static final Duration DISK_SAMPLE_INTERVAL = Duration.ofMillis(500);

  /** Merges make a level disk rise and fall, so two peaks are never quite the same. */
  private static final double LEVEL_TOLERANCE = 1.25;

  private ProcessFaults() {}

  /** Shows how much of every figure is the machine's own noise. */
  static String none(Scene scene) throws InterruptedException {
    scene.strike(List.of());
    scene.holdPastLagLimit();
    scene.heal();
    return "nothing was done";
  }

  static String kill(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    killAndRestart(scene, List.of(victim), Duration.ZERO);
    return scene.outageOf(victim);
  }

  static String allKilled(Scene scene) throws IOException, InterruptedException {
    killAndRestart(scene, scene.stage.servers(), Duration.ZERO);
    return scene.newEpoch();
  }

  static String coordinatorsDown(Scene scene) throws IOException, InterruptedException {
    List<LocalProcess> coordinators = scene.stage.cluster.coordinators();
    killAndRestart(scene, coordinators, COORDINATOR_OUTAGE);
    Impact impact = Impact.of(scene.episode(), scene.stage.driver.history());
    if (impact.readsRefused() > 0 || impact.writeGap().compareTo(scene.maxLag()) > 0) {
      throw new Scene.Failed("reads or writes stopped with the coordinators: " + impact);
    }
    return scene.logged(coordinators.getFirst(), "Serving as");
  }

  static String pause(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    scene.strike(List.of(victim));
    victim.pause();
    scene.holdPastLagLimit();
    victim.resume();
    scene.heal();
    return scene.outageOf(victim);
  }

  /** The other nodes' disks must be no fuller in the last third of the pause than in the first. */
  static String longPause(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    List<LocalProcess> others = new ArrayList<>(scene.stage.cluster.nodes());
    others.remove(victim);
    Duration third = scene.holdTime(LONG_PAUSE).dividedBy(3);
    scene.strike(List.of(victim));
    victim.pause();
    DiskUse first = peakUse(scene, others, third);
    DiskUse second = peakUse(scene, others, third);
    DiskUse last = peakUse(scene, others, third);
    victim.resume();
    scene.heal();
    String peaks =
        "in each third, the other disks peaked at %s; %s; and %s".formatted(first, second, last);
    if (last.spareBytes > LEVEL_TOLERANCE * (double) first.spareBytes
        || last.bytesPerListing > LEVEL_TOLERANCE * (double) first.bytesPerListing) {
      throw new Scene.Failed(peaks);
    }
    return peaks + "; " + scene.logged(victim, "Installed a copy");
  }

  static String handover(Scene scene) throws IOException, InterruptedException {
    String successor = scene.any(Target.STANDBY).name();
    scene.strike(List.of());
    String primary = scene.stage.health.handOver(successor);
    scene.heal();
    if (!primary.equals(successor)) {
      throw new Scene.Failed(primary + " took over in place of " + successor);
    }
    long refused = scene.episode().writesRefusedWithin(WRITE_HOLD, scene.stage.driver.history());
    if (refused > 0) {
      throw new Scene.Failed(refused + " writes were failed in place of being held");
    }
    return scene.newEpoch();
  }

  /** An hour one way, and then an hour back. */
  static String clockJump(Scene scene) throws IOException, InterruptedException {
    LocalProcess victim = scene.victim();
    scene.strike(List.of(victim));
    scene.stage.clocks().set(victim, scene.round % 2 == 0 ? CLOCK_JUMP : CLOCK_JUMP.negated());
    scene.hold(Duration.ofSeconds(3), Duration.ofSeconds(1));
    Duration lead = Clocks.lead(victim);
    scene.stage.clocks().set(victim, Duration.ZERO);
    scene.hold(Duration.ofSeconds(3), Duration.ZERO);
    scene.heal();
    return require(
        lead.abs().compareTo(CLOCK_JUMP.dividedBy(2)) > 0,
        "its clock was off by %+d s".formatted(lead.toSeconds()));
  }

  private static void killAndRestart(Scene scene, List<LocalProcess> victims, Duration least)
      throws IOException, InterruptedException {
    scene.strike(victims);
    scene.stage.kill(victims);
    scene.hold(least, LONGEST_RESTART_DELAY);
    scene.stage.start(victims);
    scene.heal();
  }

  private static DiskUse peakUse(Scene scene, List<LocalProcess> nodes, Duration time)
      throws InterruptedException {
    long spareBytes = 0;
    long bytesPerListing = 0;
    for (long left = time.dividedBy(DISK_SAMPLE_INTERVAL); left > 0; left--) {
      Thread.sleep(DISK_SAMPLE_INTERVAL);
      for (LocalProcess node : nodes) {
        JsonNode segments = scene.stage.driver.segments(node.name());
        long liveBytes = sum(segments, "bytes");
        spareBytes = Math.max(spareBytes, DataFiles.totalBytes(node.data()) - liveBytes);
        bytesPerListing = Math.max(bytesPerListing, liveBytes / sum(segments, "listings"));
      }
    }
    return new DiskUse(spareBytes, bytesPerListing);
  }

  private static long sum(JsonNode segments, String member) {
    return segments.valueStream().mapToLong(each -> each.required(member).longValue()).sum();
  }

  /** The catalogue grows, so its live segments are measured by the listing, and the rest apart. */
  private record DiskUse(long spareBytes, long bytesPerListing) {
    @Override
    public String toString() {
      return "%,d bytes a listing and %,d MiB more".formatted(bytesPerListing, spareBytes >> 20);
    }
  }
}
