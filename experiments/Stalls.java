import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/**
 * Says which steps of a node's write path were slow, from a recording made with {@code
 * -XX:StartFlightRecording:settings=experiments/stalls.jfc,filename=FILE}.
 *
 * <pre>java experiments/Stalls.java FILE SECONDS_TO_SKIP LINES</pre>
 */
final class Stalls {
  private Stalls() {}

  public static void main(String[] args) throws IOException {
    List<RecordedEvent> all = RecordingFile.readAllEvents(Path.of(args[0]));
    Instant start = all.stream().map(RecordedEvent::getStartTime).min(Instant::compareTo).get();
    Instant from = start.plusSeconds(Long.parseLong(args[1]));
    int lines = Integer.parseInt(args[2]);
    List<RecordedEvent> events =
        all.stream().filter(event -> event.getStartTime().isAfter(from)).toList();
    Map<String, LongSummaryStatistics> bySite =
        events.stream()
            .collect(
                Collectors.groupingBy(
                    Stalls::site, Collectors.summarizingLong(e -> e.getDuration().toMillis())));
    bySite.entrySet().stream()
        .sorted(Comparator.comparingLong(site -> -site.getValue().getSum()))
        .limit(lines)
        .forEach(
            site ->
                System.out.printf(
                    "%s n=%d sum=%d max=%d%n",
                    site.getKey(),
                    site.getValue().getCount(),
                    site.getValue().getSum(),
                    site.getValue().getMax()));
    events.stream()
        .sorted(Comparator.comparing((RecordedEvent event) -> event.getDuration()).reversed())
        .limit(lines)
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .forEach(
            event ->
                System.out.printf(
                    "@%.2f %d %s%n",
                    Duration.between(start, event.getStartTime()).toMillis() / 1e3,
                    event.getDuration().toMillis(),
                    site(event)));
  }

  /** The kind of thread, and the method. */
  private static String site(RecordedEvent event) {
    if (!event.hasField("method")) {
      return event.getEventType().getName();
    }
    RecordedMethod method = event.getValue("method");
    String thread = event.getThread().getJavaName().replaceAll("-\\d+$", "").replaceAll(".*-", "");
    return thread + ":" + method.getType().getName().replaceAll(".*\\.", "") + "." + method.getName();
  }
}
