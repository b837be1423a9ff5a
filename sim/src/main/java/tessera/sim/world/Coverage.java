package tessera.sim.world;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** How often each thing worth testing happened. Runs in which none did would prove nothing. */
public final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  public void count(String event) {
    add(event, 1);
  }

  public void add(String event, long times) {
    counts.merge(event, times, Long::sum);
  }

  public void addAll(Coverage other) {
    other.counts.forEach(this::add);
  }

  public long of(String event) {
    return counts.getOrDefault(event, 0L);
  }

  @Override
  public String toString() {
    return counts.entrySet().stream()
        .map(entry -> "%,14d  %s".formatted(entry.getValue(), entry.getKey()))
        .collect(Collectors.joining("\n"));
  }
}
