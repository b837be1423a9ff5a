package tessera.acceptance;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.client.NodeClient;
import tessera.client.Reply;

/** What one seller's slow batches may do to the writes of another, with no fault. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WriteOrderIT {
  private static final int LARGE_LISTINGS = 7_000;
  private static final int RACES = 2;
  private static final int MAX_ROUNDS = 5;

  private final Random random = new Random(1);
  private Testbed bed;
  private String primary;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    bed = new Testbed(directory, 2, Testbed.limits(30, 300, 200));
    primary = bed.primary();
    loadLargeListings();
  }

  @AfterAll
  void stop() {
    bed.close();
  }

  @Test
  void anAbandonedPutDoesNotUndoALaterDeleteByFilter() throws Exception {
    String put = json("{'put':{'id':'k1','seller':'small','title':'Kettle'}}");
    for (int round = 0, races = 0; races < RACES; round++) {
      races += race(round, put, ofMillis(300), "{'delete_where':{'seller':'small'}}") ? 1 : 0;
    }
  }

  @Test
  void anAbandonedBatchDoesNotUndoALaterDeleteWhileAFieldIsAdded() throws Exception {
    String batch = lines(500, n -> largePut("k" + n));
    for (int round = 0, races = 0; races < RACES; round++) {
      try (NodeClient client = client(primary, Testbed.PATIENCE)) {
        String field = json("{'fields':{'grams%d':{'type':'integer'}}}").formatted(round);
        assertThat(client.addFields(field).isOk()).isTrue();
      }
      races += race(round, batch, ofSeconds(1), "{'delete':{'id':'k1'}}") ? 1 : 0;
    }
  }

  /** It is first, since the merges that the others leave would count as its CPU time. */
  @Test
  @Order(1)
  void aScanOfMinutesHoldsUpNoOtherWriteAndEndsWithItsClient() throws Exception {
    for (int batch = 0; batch < 10; batch++) {
      String put = "{'put':{'id':'a" + batch + "-%d','title':'red kettle','description':'%s'}}";
      bed.commit(lines(10_000, n -> put.formatted(n, words(40))));
    }
    Duration usual = longestWrite(during(ofSeconds(3)));
    String bare = "{'$not':{'description':{'exists':true}}}";
    String line =
        "{'delete_where':{'$or':[%s]}}".formatted(String.join(",", Collections.nCopies(200, bare)));

    var scan = sendAsync(lines(32, _ -> line), ofSeconds(20));

    assertThat(longestWrite(() -> !scan.isDone()))
        .isLessThanOrEqualTo(Collections.max(List.of(ofSeconds(1), usual.multipliedBy(3))));
    assertThat(scan.join()).as("the answer to the scan").isEmpty();
    assertThat(longestWrite(during(ofSeconds(12))))
        .isLessThanOrEqualTo(Collections.max(List.of(ofSeconds(1), usual.multipliedBy(3))));
    Duration before = primarysCpu();
    Thread.sleep(ofSeconds(4));
    assertThat(primarysCpu().minus(before)).as("CPU time in 4 s").isLessThan(ofSeconds(3));
  }

  /**
   * Gives a write up behind large batches, and then deletes its listing through another node.
   * Returns whether the write was still queued then. Each round has more large batches.
   */
  private boolean race(int round, String write, Duration patience, String delete) throws Exception {
    assertThat(round).as("rounds, some too quick for a race").isLessThan(MAX_ROUNDS);
    List<String> others = bed.replicas();
    List<CompletableFuture<Optional<Reply>>> large = new ArrayList<>();
    for (int batch = 0; batch < 3 + round * round; batch++) {
      String patch = "{'patch':{'id':'b%d','title':'Lamp " + round + " " + batch + "'}}";
      large.add(sendAsync(lines(LARGE_LISTINGS, patch::formatted), Testbed.PATIENCE));
    }
    Thread.sleep(300);

    boolean abandoned = send(others.getFirst(), write, patience).isEmpty();
    Thread.sleep(500);
    boolean busy = !large.stream().allMatch(CompletableFuture::isDone);
    Await.until(
        "the delete",
        Testbed.PATIENCE,
        () -> send(others.getLast(), json(delete), Testbed.PATIENCE).orElseThrow().isOk());
    large.forEach(CompletableFuture::join);
    bed.commit(json("{'put':{'id':'last'}}"));

    assertThat(bed.driver.get(primary, "k1", Testbed.fresh()).code()).isEqualTo("not_found");
    return abandoned && busy;
  }

  /** Of puts and quick writes by filter, in turn. */
  private Duration longestWrite(BooleanSupplier goesOn) throws InterruptedException {
    long longestNanos = 0;
    while (goesOn.getAsBoolean()) {
      for (String line :
          List.of(
              "{'put':{'id':'other','seller':'s2','description':'d'}}",
              "{'delete_where':{'seller':'s2'}}")) {
        long startNanos = System.nanoTime();
        assertThat(send(primary, json(line), Testbed.PATIENCE).orElseThrow().status())
            .isEqualTo(200);
        longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
      }
      Thread.sleep(20);
    }
    return Duration.ofNanos(longestNanos);
  }

  private static BooleanSupplier during(Duration time) {
    long startNanos = System.nanoTime();
    return () -> System.nanoTime() - startNanos < time.toNanos();
  }

  private Duration primarysCpu() {
    return ProcessHandle.of(bed.cluster.node(primary).pid())
        .flatMap(process -> process.info().totalCpuDuration())
        .orElseThrow();
  }

  private void loadLargeListings() throws InterruptedException {
    for (int first = 0; first < LARGE_LISTINGS; first += 500) {
      int offset = first;
      bed.commit(lines(500, n -> largePut("b" + (offset + n))));
    }
  }

  private String largePut(String id) {
    return "{'put':{'id':'%s','title':'Lamp','description':'%s'}}".formatted(id, words(400));
  }

  private String words(int count) {
    return random.ints(count, 0, 20_000).mapToObj(n -> "w" + n).collect(joining(" "));
  }

  private CompletableFuture<Optional<Reply>> sendAsync(String batch, Duration patience) {
    return CompletableFuture.supplyAsync(
        () -> send(primary, batch, patience), Thread.ofPlatform()::start);
  }

  /** Gives nothing, and closes its connection, if no answer comes in time. */
  private Optional<Reply> send(String node, String batch, Duration patience) {
    try (NodeClient client = client(node, patience)) {
      return Optional.of(client.write(batch));
    } catch (IOException timeout) {
      return Optional.empty();
    }
  }

  private NodeClient client(String node, Duration timeout) {
    return bed.cluster.addresses().stream()
        .filter(address -> address.name().equals(node))
        .findFirst()
        .orElseThrow()
        .client(timeout);
  }

  private static String lines(int count, IntFunction<String> line) {
    return json(IntStream.range(0, count).mapToObj(line).collect(joining("\n")));
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }
}
