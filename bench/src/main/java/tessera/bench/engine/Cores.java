package tessera.bench.engine;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Shares out the cores that this process may use: the first to the primary, the last to the driver,
 * and those between to the replicas, which share them if there are too few.
 */
public record Cores(List<Integer> all, int primaryCount, int replicaCount, int driverCount) {
  public static Cores divide(int primaryCount, int replicaCount, int driverCount)
      throws IOException {
    List<Integer> all = new ArrayList<>();
    String allowed = Proc.field(ProcessHandle.current().pid(), "status", "Cpus_allowed_list");
    for (String range : allowed.split(",", -1)) {
      String[] ends = range.split("-", -1);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(all::add);
    }
    return new Cores(List.copyOf(all), primaryCount, replicaCount, driverCount);
  }

  /** Whether any two of the driver, the primary and so many replicas have a core in common. */
  public boolean areShared(int replicas) {
    return primaryCount + replicas * replicaCount + driverCount > all.size();
  }

  /** Moves every thread of this process to the driver's cores. */
  public void pinDriver() throws IOException, InterruptedException {
    String pid = Long.toString(ProcessHandle.current().pid());
    // Its status is not looked at: it also fails when a thread ends while it goes through them.
    new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", driver(), pid)
        .redirectOutput(Redirect.DISCARD)
        .start()
        .waitFor();
    if (Runtime.getRuntime().availableProcessors() > driverCount) {
      throw new IOException("taskset did not move the driver to cores " + driver());
    }
  }

  String driver() {
    return take(all.reversed(), 0, driverCount);
  }

  /** Server 0 is the primary. */
  String server(int index) {
    if (index == 0) {
      return take(all, 0, primaryCount);
    }
    boolean anyBetween = primaryCount + driverCount < all.size();
    List<Integer> pool = anyBetween ? all.subList(primaryCount, all.size() - driverCount) : all;
    return take(pool, (index - 1) * replicaCount, replicaCount);
  }

  private static String take(List<Integer> pool, int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(i -> pool.get(i % pool.size()).toString())
        .distinct()
        .collect(joining(","));
  }
}
