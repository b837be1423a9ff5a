package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.listing.Listing;
import tessera.index.segment.LiveSegment;
import tessera.store.env.Loop.Lane;
import tessera.store.log.Edit;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Other writes pass a batch that selects many listings, which then acts as if it had come last. */
class BulkDraftTest {
  private static final String MOST = "{'stock':{'lte':5}}";
  private static final List<String> BATCHES =
      List.of(
          "{'patch_where':" + MOST + ",'set':{'price':3}}",
          "{'patch_where':" + MOST + ",'set':{'stock':1},'version':50}",
          "{'patch_where':" + MOST + ",'add':{'stock':1}}",
          "{'patch_where':" + MOST + ",'set':{'brand':'new'},'version':50}",
          "{'delete_where':" + MOST + ",'version':50}",
          "{'delete_where':" + MOST + "}",
          "{'delete_where':" + MOST + ",'forget':true}",
          """
          {'patch':{'id':'k3','stock':9}}
          {'patch_where':{'stock':{'lte':5}},'add':{'stock':2}}
          {'put':{'id':'k4','title':'named','stock':7}}
          {'delete_where':{'stock':7}}""",
          IntStream.range(0, 200)
              .mapToObj(n -> "\n{'patch':{'id':'k%d','price':4}}".formatted(5 * n))
              .collect(
                  Collectors.joining("", "{'patch_where':" + MOST + ",'add':{'stock':1}}", "")),
          "{'delete_where':{'$or':[{'title':{'exists':false}},{'stock':8}]}}");

  @TempDir Path home;

  /**
   * With 5,000, overlays give way to indexing ahead. During slow steps, merges pass the selection.
   */
  static Stream<Arguments> cases() {
    return Stream.of(1_000, 5_000)
        .flatMap(
            listings ->
                BATCHES.stream()
                    .flatMap(
                        batch ->
                            Stream.of(0, 6)
                                .map(slow -> Arguments.of(listings, json(batch), slow))));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void itComesToTheSameAsAfterTheWritesThatPassedIt(int listings, String batch, int slowSteps) {
    Random random = new Random(batch.hashCode());
    try (Rig rig = new Rig(home.resolve("rig"));
        Rig serial = new Rig(home.resolve("serial"));
        Rig replica = new Rig(home.resolve("replica"))) {
      serial.tuning = serial.tuning.withBulkStepListings(4096);
      serial.restart();
      rig.lead().loop.holdUp(Lane.MERGE);
      rig.loop.holdUp(Lane.DRAFT);
      serial.lead();
      for (int first = 0; first < listings; first += 250) {
        String load = puts(first, 250, first / 250 % 6) + changes(random, first + 250);
        rig.save(load);
        serial.save(load);
      }

      CompletableFuture<WriteOutcome> outcome = rig.submit(batch, "key");
      rig.loop.settle();
      assertThat(outcome).as("a large batch whose work is held up").isNotDone();
      for (int step = 0; !outcome.isDone(); step++) {
        assertThat(step).isLessThan(200);
        for (String other : List.of(changes(random, listings), smallFilter(random, listings))) {
          CompletableFuture<WriteOutcome> passing = rig.submit(other, null);
          rig.loop.pass(Duration.ofMillis(50));
          if (outcome.isDone() && seqOf(outcome) < seqOf(passing)) {
            assertSame(outcome.join(), serial.write(batch, "key"));
          }
          assertSame(passing.getNow(null), serial.write(other, null));
        }
        rig.loop.pass(Duration.ofSeconds(step < slowSteps ? 3 : 0));
        rig.loop.runHeld(Lane.MERGE);
        rig.logMerges();
        if (step % 3 == 2) {
          rig.loop.runHeld(Lane.DRAFT);
        }
      }
      rig.loop.letGo(Lane.MERGE);

      assertSame(outcome.join(), serial.write(batch, "key"));
      assertThat(contents(rig)).isEqualTo(contents(serial));
      replica.follow(rig);
      assertThat(contents(replica)).isEqualTo(contents(serial));
      assertThat(rig.loop.heap().takenBytes()).isZero();
    }
  }

  @Test
  void fewListingsThatMeetManyLaterFiltersHoldUpNoOtherWrite() {
    assertIsDraftedOnce(
        "{'patch_where':"
            + MOST
            + ",'add':{'stock':1}}"
            + "\n{'delete_where':{'stock':77}}".repeat(20));
  }

  @Test
  void theLastFlushDoesNotScanAgainTheListingsThatTheBatchNames() {
    String scans = "{'delete_where':{'title':{'exists':false}}}\n".repeat(32);
    assertIsDraftedOnce(
        IntStream.range(0, 100)
            .mapToObj(n -> "{'patch':{'id':'k%d','stock':1}}".formatted(n))
            .collect(Collectors.joining("\n", scans, "")));
  }

  @Test
  void aFilterThatComesWhileALatePatchIsDraftedDeletesWhatThatMovesIntoIt() {
    try (Rig rig = new Rig(home)) {
      rig.lead().loop.holdUp(Lane.DRAFT);
      rig.save(puts(0, 1000, 0).replace("}}", "},\"version\":1}"));
      var outcome =
          rig.submit(json("{'patch_where':" + MOST + ",'set':{'stock':9},'version':5}"), null);
      rig.loop.settle();
      assertThat(outcome).isNotDone();

      rig.save(json("{'delete_where':{'stock':9},'version':7}"));
      for (int steps = 0; steps < 20 && !outcome.isDone(); steps++) {
        rig.loop.runHeld(Lane.DRAFT);
        rig.loop.settle();
      }

      assertThat(outcome.resultNow()).isInstanceOf(Saved.class);
      assertThat(rig.stock()).isEmpty();
    }
  }

  private void assertIsDraftedOnce(String batch) {
    try (Rig rig = new Rig(home)) {
      rig.lead().loop.holdUp(Lane.DRAFT);
      rig.save(puts(0, 100, 0));

      CompletableFuture<WriteOutcome> outcome = rig.submit(json(batch), null);
      rig.loop.settle();
      rig.save(puts(100, 1, 0));
      assertThat(outcome).as("a batch whose draft is held up").isNotDone();

      // One job selects, and the next drafts.
      rig.loop.runHeld(Lane.DRAFT);
      rig.loop.runHeld(Lane.DRAFT);
      rig.loop.pass(Duration.ofMillis(250));
      assertThat(outcome.getNow(null)).as("the outcome after one draft").isInstanceOf(Saved.class);
    }
  }

  @Test
  void aForgottenRowThatIsSweptMeanwhileIsNotRemovedTwice() {
    try (Rig rig = new Rig(home)) {
      rig.lead();
      rig.loop.holdUp(Lane.MERGE);
      rig.loop.holdUp(Lane.DRAFT);
      rig.save(puts(0, 1_000, 0));
      for (int n = 0; n < 3; n++) {
        rig.save(json("{'delete':{'id':'k%d'},'version':1}").formatted(n));
        rig.loop.pass(Duration.ofMillis(250));
      }
      rig.raiseFloor(2);
      rig.save(puts(0, 3, 0));

      CompletableFuture<WriteOutcome> outcome = rig.submit(json(BATCHES.get(1)), null);
      rig.loop.settle();
      rig.loop.pass(Duration.ofMillis(250));
      rig.loop.runHeld(Lane.MERGE);
      assertThat(contents(rig).keySet()).noneMatch(key -> key.startsWith("row "));
      rig.loop.letGo(Lane.DRAFT);

      assertThat(((Saved) outcome.getNow(null)).matched()).containsExactly(1_000);
      assertThat(contents(rig).keySet()).filteredOn(key -> key.startsWith("row ")).hasSize(1_000);
    }
  }

  @Test
  void veryManyListingsAreIndexedAheadUnlessTheDiskLacksTheRoom() {
    try (Rig rig = new Rig(home)) {
      rig.lead().save(puts(0, 5_000, 0));
      assertThat(overlayBytesOf(rig, "{'patch_where':" + MOST + ",'set':{'stock':1}}")).isZero();
      assertThat(rig.stock().values()).hasSize(5_000).containsOnly(1L);

      rig.rest();
      long indexBytes =
          rig.store.storage().segments().stream().mapToLong(StorageReport.Segment::bytes).sum();
      rig.quota.leaveFree(5 * indexBytes / 2);
      rig.loop.pass(Duration.ofSeconds(2));
      assertThat(overlayBytesOf(rig, "{'patch_where':" + MOST + ",'set':{'stock':2}}"))
          .isPositive();
      assertThat(rig.stock().values()).hasSize(5_000).containsOnly(2L);
    }
  }

  @Test
  void whatABatchSetsCountsForEachListingBeforeAnythingIsWritten() {
    String words =
        IntStream.range(0, 1_000).mapToObj(n -> "word" + n).collect(Collectors.joining(" "));
    try (Rig rig = new Rig(home)) {
      rig.lead().save(puts(0, 5_000, 0));
      rig.rest();
      rig.quota.leaveFree(8 << 20);
      rig.loop.pass(Duration.ofSeconds(2));

      WriteOutcome outcome =
          rig.write(json("{'patch_where':" + MOST + ",'set':{'title':'" + words + "'}}"), null);

      assertThat(outcome.toString()).contains("lacks the disk space for this batch");
    }
  }

  private static long overlayBytesOf(Rig rig, String batch) {
    var position = rig.store.log().last().position();
    CompletableFuture<WriteOutcome> outcome = rig.submit(json(batch), null);
    for (int step = 0; !outcome.isDone() && step < 100; step++) {
      rig.loop.pass(Duration.ofMillis(50));
      rig.logMerges();
    }
    assertThat(outcome.getNow(null)).isInstanceOf(Saved.class);
    while (!(rig.store.log().read(position.next()).edit() instanceof Edit.Commit commit)) {
      position = position.next();
    }
    return commit.patchings().stream().mapToLong(each -> each.patches().bytes().length).sum();
  }

  private static long seqOf(CompletableFuture<WriteOutcome> outcome) {
    return ((Saved) outcome.getNow(null)).token().seq();
  }

  private static void assertSame(WriteOutcome actual, WriteOutcome expected) {
    assertThat(actual).isInstanceOf(Saved.class);
    assertThat(actual).usingRecursiveComparison().ignoringFields("token").isEqualTo(expected);
  }

  private static String changes(Random random, int listings) {
    return IntStream.range(0, 20)
        .mapToObj(_ -> change(random, "k" + random.nextInt(listings + 20)))
        .collect(Collectors.joining("\n"));
  }

  private static String change(Random random, String id) {
    int stock = random.nextInt(9);
    String operation =
        switch (random.nextInt(5)) {
          case 0 -> "'put':{'id':'%s','title':'again','stock':%d}".formatted(id, stock);
          case 1 -> "'delete':{'id':'%s'}".formatted(id);
          case 2 -> "'patch':{'id':'%s','title':'t%d'}".formatted(id, stock);
          case 3 -> "'patch':{'id':'%s','note':null}".formatted(id);
          default -> "'patch':{'id':'%s','stock':%d}".formatted(id, stock);
        };
    String version = random.nextBoolean() ? "" : ",'version':" + random.nextInt(100);
    return json("{" + operation + version + "}");
  }

  private static String smallFilter(Random random, int listings) {
    return json("{'patch_where':{'id':'k%d'},'set':{'stock':%d}}")
        .formatted(random.nextInt(listings), random.nextInt(9));
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }

  /** Each live listing and row of versions. Fails on a duplicate. */
  private static Map<String, String> contents(Rig rig) {
    Map<String, String> contents = new TreeMap<>();
    try (Snapshot newest = rig.store.snapshots().newest()) {
      newest.index().segments().forEach(live -> addTo(contents, live, true));
      newest.versions().forEach(live -> addTo(contents, live, false));
    }
    return contents;
  }

  private static void addTo(Map<String, String> contents, LiveSegment live, boolean isListing) {
    BytesRefBuilder id = new BytesRefBuilder();
    BytesRefBuilder stored = new BytesRefBuilder();
    for (int doc = 0; doc < live.segment().size(); doc++) {
      if (live.isLive(doc)) {
        live.segment().id(doc, id);
        live.stored(doc, stored);
        byte[] bytes = Arrays.copyOf(stored.bytes(), stored.length());
        byte[] plain = isListing ? Listing.fromStored(bytes, Rig.SCHEMA).stored() : bytes;
        String key = (isListing ? "listing " : "row ") + id.get().utf8ToString();
        assertThat(contents.put(key, new String(plain, UTF_8))).as(key).isNull();
      }
    }
  }
}
