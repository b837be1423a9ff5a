package tessera.server.read;

import java.util.ArrayList;
import java.util.List;

/** Judges from a rehearsal's searches, second by second, whether the node has reached its speed. */
final class WarmupProgress {
  /** The speed has levelled off when so many seconds have cut a search's time by less than this. */
  private static final int SECONDS_COMPARED = 2;

  private static final double LEAST_GAIN = 0.1;

  /**
   * It also stands still while methods queue for the compilers, which are then busier than this.
   */
  private static final double BUSY_COMPILER_CORES = 0.75;

  private final List<Double> searchNanos = new ArrayList<>();
  private boolean areCompilersBusy;

  /**
   * @param typicalNanos the geometric mean of the second's searches, which a few costly ones hardly
   *     move
   */
  void secondPassed(double typicalNanos, double compilerCores) {
    searchNanos.add(typicalNanos);
    areCompilersBusy = compilerCores >= BUSY_COMPILER_CORES;
  }

  boolean hasLevelledOff() {
    int earlier = searchNanos.size() - 1 - SECONDS_COMPARED;
    return earlier >= 0
        && !areCompilersBusy
        && searchNanos.getLast() > (1 - LEAST_GAIN) * searchNanos.get(earlier);
  }

  /** A typical search's microseconds in each second. */
  List<Long> micros() {
    return searchNanos.stream().map(nanos -> Math.round(nanos / 1000)).toList();
  }
}
