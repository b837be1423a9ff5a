package tessera.sim.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Duration;
import tessera.sim.client.Clients;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.store.config.Config;
import tessera.store.config.Formats;

/**
 * A cluster that starts on the last release's formats, and takes this release. A machine with the
 * last release runs this code too, and only says that it reads nothing newer.
 */
final class Rollout {
  private static final Formats OLDEST = Formats.PREVIOUS;
  private static final Formats NEWEST = Formats.Range.THIS_RELEASE.newest();
  private static final Formats.Range LAST_RELEASE = Formats.Range.PREVIOUS_RELEASE;
  private static final Duration UNTIL_THE_FORMATS_RISE = Duration.ofMinutes(3);

  /** How a segment of the newest format starts, in a file of its own or within another. */
  private static final String NEWEST_SEGMENT = "TSEG" + (char) NEWEST.segment() + "\0\0\0";

  private final Cluster cluster;
  private final Dice dice;
  private boolean mixed = true;
  private long unrisenAtMove = -1;

  /** To be made before any machine starts. */
  Rollout(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
    cluster.coordinator().initialiseWith(OLDEST);
    cluster.machines().forEach(machine -> machine.install(LAST_RELEASE));
    changeOneSoon();
  }

  /** A machine runs the release that it was given once some fault has restarted it. */
  private void changeOneSoon() {
    cluster
        .world()
        .after(
            dice.millis(500, 4_000),
            () -> {
              if (mixed) {
                dice.pick(cluster.machines())
                    .install(dice.chance(0.7) ? Formats.Range.THIS_RELEASE : LAST_RELEASE);
                changeOneSoon();
              }
            });
  }

  /** The storm starts again just as the formats rise. */
  void finishUnder(Clients clients, Storm storm, Recovery recovery) {
    clients.expectTrouble(Cluster.PATIENCE);
    finish();
    if (recovery.happensByItself()) {
      awaitTheNewestFormats();
      storm.resume();
      cluster.world().runFor(Duration.ofSeconds(dice.between(8, 25)));
      storm.stop();
    }
  }

  /** Restarts every machine on this release, with a short time between one and the next. */
  private void finish() {
    mixed = false;
    cluster.machines().forEach(this::requireOnlyOldSegments);
    for (Machine machine : cluster.machines()) {
      machine.install(Formats.Range.THIS_RELEASE);
      machine.restart();
      cluster.runFor(dice.millis(100, 2_000));
    }
  }

  /** Returns as soon as the first node has committed the change, which the others have yet to. */
  private void awaitTheNewestFormats() {
    if (!cluster.world().runUntil(this::haveRisen, UNTIL_THE_FORMATS_RISE)) {
      throw cluster.stuck("every node reads the newest formats, and they have not risen");
    }
    cluster.world().coverage().count("formats raised");
  }

  private boolean haveRisen() {
    if (cluster.moves() == unrisenAtMove) {
      return false;
    }
    unrisenAtMove = cluster.moves();
    return cluster.running().stream()
        .flatMap(machine -> machine.store().config().stream())
        .map(Config::formats)
        .anyMatch(NEWEST::equals);
  }

  private void requireOnlyOldSegments(Machine machine) {
    if (machine.wasEverDamaged() || NEWEST.segment() == OLDEST.segment()) {
      return;
    }
    for (String file : machine.disk().list()) {
      if (new String(machine.disk().bytes(file), ISO_8859_1).contains(NEWEST_SEGMENT)) {
        throw cluster.stuck(
            "%s has a segment in %s that the last release cannot read".formatted(machine, file));
      }
    }
  }
}
