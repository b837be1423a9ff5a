package tessera.bench.faults;

import static tessera.bench.faults.Scene.require;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.faults.Links.Cut;

/** Scripts that come between one server and all the others. */
final class LinkFaults {
  /** A fraction of what the log needs, and of what coordinators' heartbeats do. */
  private static final int NODE_KBIT_PER_SECOND = 4000;

  private static final int COORDINATOR_KBIT_PER_SECOND = 8;

  private LinkFaults() {}

  static String partition(Scene scene) throws IOException, InterruptedException {
    return cut(scene, Cut.EVERYTHING);
  }

  /** TCP soon stalls both ways for want of acknowledgements, but each end sees it differently. */
  static String oneWay(Scene scene) throws IOException, InterruptedException {
    return cut(scene, scene.round % 2 == 0 ? Cut.PACKETS_OUT : Cut.PACKETS_IN);
  }

  /** The server can speak but not hear, or hear but not speak, for as long as the fault lasts. */
  static String firewall(Scene scene) throws IOException, InterruptedException {
    // A leading coordinator opens no connections.
    boolean inward = scene.round % 2 == 0 || scene.isAimedAt(Target.COORDINATOR);
    return cut(scene, inward ? Cut.CONNECTIONS_IN : Cut.CONNECTIONS_OUT);
  }

  static String slowLink(Scene scene) throws IOException, InterruptedException {
    Links links = scene.stage.links();
    LocalProcess victim = scene.victim();
    scene.strike(List.of(victim));
    links.slow(
        victim,
        scene.isAimedAt(Target.COORDINATOR) ? COORDINATOR_KBIT_PER_SECOND : NODE_KBIT_PER_SECOND);
    scene.holdPastLagLimit();
    long delayed = links.packetsDelayed();
    links.repair();
    scene.heal();
    return require(delayed > 0, "packets were held back " + delayed + " times");
  }

  private static String cut(Scene scene, Cut cut) throws IOException, InterruptedException {
    Links links = scene.stage.links();
    LocalProcess victim = scene.victim();
    scene.strike(List.of(victim));
    links.cut(victim, cut);
    scene.holdPastLagLimit();
    long dropped = links.packetsDropped();
    links.repair();
    scene.heal();
    String what = cut.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    return require(dropped > 0, what + ": " + dropped + " packets were dropped")
        + "; "
        + scene.outageOf(victim);
  }
}
