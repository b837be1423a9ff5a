package tessera.sim.scenario;

import java.time.Duration;
import tessera.cluster.api.ServerHealth;

/** The HTTP server that a simulated node lacks. */
final class FakeFront implements ServerHealth {
  boolean warm = true;
  boolean sheds;
  Duration longestStuck = Duration.ZERO;
  private long reads;
  private long shed;

  static FakeFront shedding() {
    var front = new FakeFront();
    front.sheds = true;
    return front;
  }

  @Override
  public boolean isWarm() {
    return warm;
  }

  @Override
  public Duration longestStuck() {
    return longestStuck;
  }

  @Override
  public Reads reads() {
    reads += 100;
    shed += sheds ? 30 : 0;
    return new Reads(reads, shed);
  }
}
