package tessera.sim.client;

import org.jspecify.annotations.Nullable;

/** Always has an export running, and moves it to another node when it breaks. */
final class Exporter {
  private final Market market;
  private @Nullable SlowExport export;

  Exporter(Market market) {
    this.market = market;
    poll();
  }

  boolean isDone() {
    return export == null || export.isOver();
  }

  private void poll() {
    if (market.open) {
      if (isDone()) {
        market.visitAny().ifPresent(this::begin);
      }
      market.world.after(market.dice.millis(50, 500), this::poll);
    }
  }

  private void begin(Visit visit) {
    export =
        export != null && export.canResume()
            ? export.resume(visit)
            : SlowExport.random(market, visit);
  }
}
