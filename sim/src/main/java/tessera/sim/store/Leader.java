package tessera.sim.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.sim.world.Dice;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.write.StoreWriter;

/** Leads a store in a new epoch, and commits each record some time after it is durable there. */
final class Leader {
  private final StoreProcess process;
  private final Dice dice;
  private @Nullable StoreWriter writer;

  Leader(StoreProcess process, Config config, Epoch epoch, Dice dice) {
    this.process = process;
    this.dice = dice;
    process.loop().execute(() -> lead(config, epoch));
  }

  StoreProcess process() {
    return process;
  }

  boolean isLeading() {
    return process.isUp() && writer != null;
  }

  StoreWriter writer() {
    return Objects.requireNonNull(writer);
  }

  private void lead(Config config, Epoch epoch) {
    Store store = process.store();
    store.identity().promise(epoch);
    StoreWriter next = store.lead(config, false, this::commitSoon);
    store.log().syncNow();
    store.log().commit(store.log().last().position());
    next.start();
    writer = next;
  }

  private void commitSoon() {
    Store store = process.store();
    LogPosition appended = store.log().last().position();
    store
        .log()
        .sync(
            () -> process.loop().schedule(dice.millis(1, 20), () -> store.log().commit(appended)));
  }
}
