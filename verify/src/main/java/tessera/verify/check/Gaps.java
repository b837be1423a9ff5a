package tessera.verify.check;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import tessera.verify.history.Call;

/** Measures outages, since a cluster that refuses everything keeps every promise. */
final class Gaps {
  private Gaps() {}

  /**
   * The longest time from any request to the next success of any request, or to the end of the
   * history. Time in which nothing was asked does not count.
   */
  static <T> Duration longest(List<T> requests, Function<T, Call> call, Predicate<T> succeeded) {
    long[] successNanos =
        requests.stream()
            .filter(succeeded)
            .map(call)
            .mapToLong(Call::receivedNanos)
            .sorted()
            .toArray();
    long endNanos = requests.stream().map(call).mapToLong(Call::receivedNanos).max().orElse(0);
    long longestNanos = 0;
    for (T request : requests) {
      long sentNanos = call.apply(request).sentNanos();
      int found = Arrays.binarySearch(successNanos, sentNanos);
      int next = found >= 0 ? found : -found - 1;
      long untilNanos = next < successNanos.length ? successNanos[next] : endNanos;
      longestNanos = Math.max(longestNanos, untilNanos - sentNanos);
    }
    return Duration.ofNanos(longestNanos);
  }
}
