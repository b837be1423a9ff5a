package tessera.sim.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedLoop;
import tessera.sim.world.Tear;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.config.Tuning;

/** One run of one store on a simulated disk, which must never find that disk damaged. */
public final class StoreProcess {
  static final long CLUSTER_ID = 7;

  private final World world;
  private final String name;
  private final SimulatedDisk disk;
  private final SimulatedLoop loop;
  private @Nullable Store store;

  /** Opens the store. If the power fails meanwhile, the process has ended when this returns. */
  public StoreProcess(World world, String name, SimulatedDisk disk, Tuning tuning) {
    this.world = world;
    this.name = name;
    this.disk = disk;
    loop = new SimulatedLoop(world, name);
    loop.onPowerCut(() -> cutPower(Tear.any(world.dice())));
    loop.runNow(() -> open(tuning));
  }

  private void open(Tuning tuning) {
    store =
        Store.open(
            disk,
            loop,
            world.dice().fork(),
            tuning,
            damage -> {
              throw new Violation(damage, name + " found damage on a sound disk");
            });
    world.note(() -> "opened with " + this);
    if (store.identity().clusterId() == 0) {
      store.identity().join(CLUSTER_ID);
    }
  }

  public Store store() {
    return Objects.requireNonNull(store);
  }

  public SimulatedLoop loop() {
    return loop;
  }

  public SimulatedDisk disk() {
    return disk;
  }

  public boolean isUp() {
    return !loop.hasEnded();
  }

  public void kill() {
    end("is killed");
    disk.processEnded();
  }

  public void cutPower(Tear tear) {
    end("loses power, " + tear);
    disk.cutPower(tear);
    world.coverage().count("power cuts");
  }

  /** Closes a store that is at rest, and checks that it gives back all that it took. */
  public void close() {
    loop.runNow(store()::close);
    if (!disk.inUse().isEmpty() || loop.openArenas() > 0) {
      throw new Violation("%s leaked %s and %d arenas", name, disk.inUse(), loop.openArenas());
    }
    kill();
  }

  private void end(String how) {
    world.note(() -> name + " " + how);
    loop.end();
    loop.freeMemory();
  }

  @Override
  public String toString() {
    return "%s: last %s, committed %s, files %s"
        .formatted(name, store().log().last(), store().log().committed(), disk.list());
  }
}
