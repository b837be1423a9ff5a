package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything that one id has ever been. */
final class Versions {
  /** What the id is from {@code seq} on; null once deleted. */
  private record Version(long seq, @Nullable Item item) {}

  final int listingNumber;
  private final List<Version> oldestFirst = new ArrayList<>(1);

  Versions(int listingNumber) {
    this.listingNumber = listingNumber;
  }

  void add(long seq, @Nullable Item item) {
    oldestFirst.add(new Version(seq, item));
  }

  /** Forgets what it has been from a seq on. */
  void dropFrom(long seq) {
    oldestFirst.removeIf(version -> version.seq() >= seq);
  }

  /** Forgets all but what it is now. */
  void keepNewest() {
    if (oldestFirst.size() > 1) {
      oldestFirst.subList(0, oldestFirst.size() - 1).clear();
    }
  }

  @Nullable Item at(long seq) {
    int low = 0;
    int high = oldestFirst.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (oldestFirst.get(middle).seq() <= seq) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : oldestFirst.get(low - 1).item();
  }
}
