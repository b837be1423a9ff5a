package tessera.acceptance;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.LARGE_CATALOGUE;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.traffic.Driver;
import tessera.bench.traffic.Driver.Pace;
import tessera.verify.history.ExportTrace;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

class ExportIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void aSlowExportIsExactWhileItsSegmentsAreMergedAway() throws Exception {
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(2, 300, 0))) {
      String replica = bed.replicas().getFirst();
      bed.rewrite(LARGE_CATALOGUE);
      Await.until("a merge to give a file", PATIENCE, () -> !segments(bed, replica).isEmpty());
      bed.awaitReclaimed(replica, bed.newestSnapshot(replica) - 1);
      List<Path> listed = segments(bed, replica);
      Set<String> liveBefore = liveSegments(bed, replica);
      HeldExport export = new HeldExport(bed, replica);
      // The directory also holds what merges have just retired, or have yet to publish. A segment
      // that is live both before and after the export begins is one that it reads.
      Set<String> liveAfter = liveSegments(bed, replica);
      List<Path> read =
          listed.stream()
              .filter(file -> liveBefore.contains(nameOf(file)) && liveAfter.contains(nameOf(file)))
              .toList();
      assertThat(read).isNotEmpty();
      long merges = bed.status(replica, "merges");

      bed.rewrite(LARGE_CATALOGUE);
      bed.rewrite(LARGE_CATALOGUE);
      Thread.sleep(Duration.ofSeconds(6));
      assertThat(bed.status(replica, "merges")).isGreaterThan(merges);
      assertThat(bed.status(replica, "pinned_bytes")).isGreaterThan(sizeBytes(read));
      assertThat(liveSegments(bed, replica)).noneMatch(liveBefore::contains);
      assertThat(read).as("files under the export, three leases on").allMatch(Files::exists);

      ExportTrace trace = export.finish();
      assertThat(trace.isDone()).isTrue();
      assertThat(trace.listingCount()).isEqualTo(LARGE_CATALOGUE);

      // Nothing more is written, so files that go now were retired while the export ran.
      for (String node : bed.driver.nodes()) {
        Path data = bed.cluster.node(node).data();
        Await.until(
            node + " to delete and unmap " + listed,
            PATIENCE,
            () ->
                listed.stream().noneMatch(file -> Files.exists(data.resolve(file.getFileName())))
                    && !mapsDeletedFile(bed, node));
      }
      bed.assertPromisesKept();
    }
  }

  @Test
  void anExportGoesOnElsewhereWhenItsReplicaIsKilled() throws Exception {
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(10, 300, 0))) {
      List<String> replicas = bed.replicas();
      bed.rewrite(LARGE_CATALOGUE);
      HeldExport export = new HeldExport(bed, replicas.getFirst());
      bed.rewrite(LARGE_CATALOGUE);
      // By now only the export's own reports keep its snapshot on the other replica.
      Thread.sleep(Duration.ofSeconds(12));

      bed.kill(replicas.getFirst());
      ExportTrace cut = export.finish();
      assertThat(cut.isDone()).isFalse();
      ExportTrace.Cursor cursor = cut.cursors().getLast();
      ObjectNode resume = Json.object().put("after", cursor.text());
      ExportTrace rest = bed.driver.export(replicas.getLast(), resume, Pace.FLAT_OUT);
      assertThat(rest.isDone()).as("%s", rest.opening()).isTrue();
      assertThat(cursor.listingsBefore() + rest.listingCount()).isEqualTo(LARGE_CATALOGUE);

      bed.cluster.node(replicas.getFirst()).start();
      assertSlicesMakeTheWhole(bed);
      bed.assertPromisesKept();
    }
  }

  /** The checker cannot know a slice, so they are read apart from the history. */
  private static void assertSlicesMakeTheWhole(Testbed bed) throws InterruptedException {
    List<String> nodes = bed.driver.nodes();
    List<Long> sliced = new ArrayList<>();
    ObjectNode request = Json.object();
    try (Driver unrecorded = new Driver(bed.cluster.addresses(), PATIENCE)) {
      for (int i = 0; i < nodes.size(); i++) {
        request.put("at", bed.newestSnapshot(nodes.get(i)));
        request.putArray("part").add(i).add(nodes.size());
        List<Long> slice = hashes(unrecorded.export(nodes.get(i), request, Pace.FLAT_OUT));
        assertThat(slice).isNotEmpty();
        sliced.addAll(slice);
      }
    }
    List<Long> whole =
        hashes(bed.driver.export(nodes.getFirst(), request.without("part"), Pace.FLAT_OUT));
    assertThat(sliced.stream().sorted().toList()).isEqualTo(whole.stream().sorted().toList());
  }

  private static List<Long> hashes(ExportTrace trace) {
    assertThat(trace.isDone()).isTrue();
    return IntStream.range(0, trace.listingCount()).mapToObj(trace::listingHash).toList();
  }

  private static List<Path> segments(Testbed bed, String node) {
    return bed.files(node).keySet().stream().filter(Testbed::isSegment).toList();
  }

  private static Set<String> liveSegments(Testbed bed, String node) throws InterruptedException {
    return bed.driver
        .segments(node)
        .valueStream()
        .map(segment -> segment.required("name").stringValue())
        .collect(toSet());
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }

  private static long sizeBytes(List<Path> files) {
    return files.stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** A deleted file keeps its room on the disk for as long as it is mapped. Only Linux tells. */
  private static boolean mapsDeletedFile(Testbed bed, String node) {
    Path maps = Path.of("/proc/" + bed.cluster.node(node).pid() + "/maps");
    String data = bed.cluster.node(node).data().toString();
    try {
      return Files.exists(maps)
          && Files.readAllLines(maps).stream()
              .anyMatch(line -> line.contains(data) && line.endsWith("(deleted)"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
