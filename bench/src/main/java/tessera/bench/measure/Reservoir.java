package tessera.bench.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps so many of the things offered, each with the same chance, however late it came. */
final class Reservoir<T> {
  private final int capacity;
  private final List<T> kept = new ArrayList<>();
  private long offered;

  Reservoir(int capacity) {
    this.capacity = capacity;
  }

  /** The thing is made only if it is kept. */
  void offer(Supplier<T> thing) {
    long place = ThreadLocalRandom.current().nextLong(++offered);
    if (kept.size() < capacity) {
      kept.add(thing.get());
    } else if (place < capacity) {
      kept.set((int) place, thing.get());
    }
  }

  void clear() {
    kept.clear();
    offered = 0;
  }

  Stream<T> stream() {
    return kept.stream();
  }
}
