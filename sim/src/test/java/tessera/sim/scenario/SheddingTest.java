package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cluster.api.ReadConsistency.NEWEST;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.index.Refusal.Code;
import tessera.index.listing.Partitioner;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/**
 * The primary sheds writes by the work that it has before it, whatever the length of the bodies.
 */
class SheddingTest extends SchemaScenario {
  @Test
  void theBatchesOfADeadNodeTurnNobodyAway() {
    start(5);
    byte[] body =
        "{\"put\":{\"id\":\"a\",\"note\":\"%s\"}}\n"
            .formatted("x".repeat(500_000))
            .repeat(5)
            .getBytes(UTF_8);
    p.loop().stall(Lane.PARSE);
    for (int i = 0; i < 3; i++) {
      var _ = r.call(node -> node.write(body, null));
    }
    cluster.runFor(ofMillis(500));
    assertThat(refusalOf(cluster.await(cluster.put(p, W)))).isEqualTo(Code.OVERLOADED);

    r.kill();
    p.loop().unstall(Lane.PARSE);
    cluster.runFor(ofMillis(400));

    assertThat(cluster.await(cluster.put(p, W))).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shortPatchesOfLongListingsAreShedAndSmallWritesAreNot(int partitions) {
    Machine indexer = startWithLongListings(partitions);
    String patches = patchesOf(500, "'title':'lamp'");
    indexer.loop().stall(Lane.FLUSH);
    var burst = IntStream.range(0, 6).mapToObj(n -> send("burst" + n, patches)).toList();
    cluster.runFor(ofMillis(1_500));

    var further = send("further", patches);
    var small = send("small", "{'patch':{'id':'long0-0','title':'kettle'}}");
    var prices = send("prices", patchesOf(500, "'price':1,'note':'sale'"));
    cluster.runFor(ofSeconds(1));

    assertThat(further).as("the batch that is shed").isDone();
    assertThat(refusalOf(further.join())).isEqualTo(Code.OVERLOADED);
    assertThat(burst).noneMatch(CompletableFuture::isDone);
    indexer.loop().unstall(Lane.FLUSH);
    assertThat(cluster.await(small)).isInstanceOf(Saved.class);
    assertThat(cluster.await(prices)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSmallWritePassesMostOfABurstOfSuchPatches(int partitions) {
    Machine indexer = startWithLongListings(partitions);
    indexer.loop().stall(Lane.FLUSH);
    String patches = patchesOf(100, "'title':'lamp'");
    var burst = IntStream.range(0, 30).mapToObj(n -> send("burst" + n, patches)).toList();
    cluster.runFor(ofMillis(500));
    var small = cluster.put(p, W);
    cluster.runFor(ofMillis(100));
    indexer.loop().unstall(Lane.FLUSH);

    assertThat(burst.stream().filter(batch -> seqOf(batch) < seqOf(small)).count())
        .as("the batches that it waited for")
        .isBetween(1L, 8L);
  }

  @Test
  void thoseThatHaveWaitedLongForTheirTurnAreRefused() {
    startWithLongListings(1).loop().stall(Lane.FLUSH);
    String patches = patchesOf(100, "'title':'lamp'");
    var burst = IntStream.range(0, 30).mapToObj(n -> send("burst" + n, patches)).toList();
    cluster.runFor(ofSeconds(6));
    p.loop().unstall(Lane.FLUSH);

    assertThat(burst.stream().map(cluster::await).filter(not(Saved.class::isInstance)).toList())
        .hasSizeBetween(22, 29)
        .allMatch(outcome -> refusalOf(outcome) == Code.OVERLOADED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sixteenWritesByFilterWaitToBeIndexedAhead(int partitions) {
    Machine indexer = startWithLongListings(partitions);
    IntStream.range(0, 10).forEach(_ -> saveBatch());
    cluster.runFor(ofSeconds(5));
    indexer.loop().stall(Lane.MERGE);
    String rename = "{'patch_where':{'id':{'exists':true}},'set':{'title':'lamp'}}";
    var all = IntStream.range(0, 25).mapToObj(n -> send("rename" + n, rename)).toList();
    cluster.runFor(ofSeconds(15));

    assertThat(all.stream().filter(CompletableFuture::isDone).toList())
        .hasSize(25 - 1 - 16)
        .allMatch(shed -> refusalOf(shed.join()) == Code.OVERLOADED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void thoseThatOnlyHaveSlowFiltersAreNotAmongThem(int partitions) {
    Machine indexer = startWithLongListings(partitions);
    String put = "{'put':{'id':'k%d','title':'kettle red'}}\n";
    write("load", IntStream.range(0, 2_000).mapToObj(put::formatted).collect(joining()));
    indexer.loop().stall(Lane.DRAFT);
    String tag = "{'patch_where':{'title':{'phrase':'red kettle'}},'set':{'tags':['sale']}}";
    var all = IntStream.range(0, 25).mapToObj(n -> send("tag" + n, tag)).toList();
    cluster.runFor(ofSeconds(15));
    assertThat(all).noneMatch(CompletableFuture::isDone);
    indexer.loop().unstall(Lane.DRAFT);

    assertThat(all.stream().map(cluster::await).toList()).allMatch(Saved.class::isInstance);
  }

  @Test
  void patchesThatWaitForALostPartitionHoldUpNoOthers() {
    startWithLongListings(2);
    cluster.partition(0).machines().forEach(Machine::kill);
    cluster.runFor(ofMillis(1_500));
    var held = IntStream.range(0, 9).mapToObj(n -> send("held" + n, patchesIn(0))).toList();
    cluster.runFor(ofMillis(100));

    assertThat(write("other", patchesIn(1))).isInstanceOf(Saved.class);
    assertThat(held).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void oneThatWasPassedAndGivenUpIsNotApplied() {
    startWithLongListings(1);
    cluster.await(cluster.put(p, "brings a recent stamp"));
    p.loop().stall(Lane.FLUSH);
    var ahead =
        IntStream.range(0, 7)
            .mapToObj(n -> send("ahead" + n, patchesOf(100, "'title':'lamp'")))
            .toList();
    cluster.runFor(ofMillis(20));
    var hasLeft = new AtomicBoolean();
    Caller client =
        (waiting, gone) -> {
          if (hasLeft.get()) {
            gone.accept(Code.UNAVAILABLE.because("the client has left"));
          } else {
            waiting.run();
          }
        };
    byte[] abandoned = patchesOf(100, "'title':'old'").replace('\'', '"').getBytes(UTF_8);
    var _ = p.call(node -> node.write(abandoned, null, client));
    cluster.runFor(ofMillis(20));
    hasLeft.set(true);
    var later = send("later", "{'patch':{'id':'long0-0','title':'kettle'}}");
    cluster.runFor(ofMillis(20));
    p.loop().unstall(Lane.FLUSH);
    cluster.runFor(ofSeconds(2));

    assertThat(ahead.getLast().join()).isInstanceOf(Saved.class);
    assertThat(later.join()).isInstanceOf(Saved.class);
    assertThat(ids(p, NEWEST, "{\"q\":\"kettle\"}")).contains("long0-0");
  }

  private static String patchesIn(int partition) {
    return IntStream.range(0, 500)
        .mapToObj(id -> "long0-" + id)
        .filter(id -> Partitioner.partitionOf(id, 2) == partition)
        .limit(100)
        .map("{'patch':{'id':'%s','title':'lamp'}}"::formatted)
        .collect(joining("\n"));
  }

  /** Gives a node that indexes some of them. */
  private Machine startWithLongListings(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    saveLongListings(0);
    return partitions == 1 ? p : cluster.partition(0).leader();
  }

  private long seqOf(CompletableFuture<WriteOutcome> write) {
    return ((Saved) cluster.await(write)).token().seq();
  }

  private static String patchesOf(int count, String members) {
    return IntStream.range(0, count)
        .mapToObj(id -> "{'patch':{'id':'long0-%d',%s}}".formatted(id, members))
        .collect(joining("\n"));
  }
}
