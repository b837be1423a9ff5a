package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Outcome;
import tessera.bench.engine.Query;
import tessera.bench.engine.Scan;
import tessera.bench.engine.Update;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.node.ObjectNode;

class SampleTest {
  private static final Query BROWSE =
      new Query("browse", "{\"filter\":{\"category\":\"c1\"},\"fields\":[\"stock\"]}");

  private final List<CompletableFuture<Ack>> acks = new ArrayList<>();

  @Test
  void answersAreJudgedAtTheirSnapshotInTheOrderOfCommits() {
    Sample sample = twoOverlappingPuts(true, 2, 1);
    assertThat(sample.sawEveryWrite()).isTrue();
    assertThat(sample.applyWrites()).isEmpty();
    assertThat(sample.covers(BROWSE)).isTrue();
    assertThat(sample.fault(BROWSE, answer(1, 20))).isEmpty();
    assertThat(sample.fault(BROWSE, answer(2, 10))).isEmpty();
    assertThat(sample.fault(BROWSE, answer(2, 20))).isPresent();
  }

  @Test
  void anExportMustBeTheStartOfItsSnapshotAndAllOfItIfItEnded() {
    Sample sample = twoOverlappingPuts(true, 1, 2);
    List<String> first = List.of("{\"id\":\"a\",\"category\":\"c1\",\"stock\":10}");
    sample.keep(new Sample.Export("{}", 1, first, true));
    sample.keep(new Sample.Export("{}", 2, List.of(), false));
    sample.keep(new Sample.Export("{}", 2, first, false));
    sample.keep(new Sample.Export("{}", 2, List.of(), true));
    sample.applyWrites();
    assertThat(sample.checkKeptReads())
        .map(Optional::isPresent)
        .containsExactly(false, false, true, true);
  }

  @Test
  void aGapInTheSeqsIsNoticed() {
    assertThat(twoOverlappingPuts(true, 1, 3).sawEveryWrite()).isFalse();
  }

  @Test
  void withoutSnapshotsAListingThatTwoBatchesRacedForIsWrittenAgain() {
    Sample sample = twoOverlappingPuts(false, 0, 0);
    assertThat(sample.applyWrites()).singleElement().matches(put -> put.line().contains(":20"));
    assertThat(sample.fault(BROWSE, answer(0, 20))).isEmpty();
    assertThat(sample.fault(BROWSE, answer(0, 10))).isPresent();
  }

  /** Only a watched category has the word, but any listing may have its halves. */
  @Test
  void anAnswerWithSeveralPagesOfOtherMatchesIsCheckedInFull() {
    var all = new Oracle(Schema.listings());
    for (int i = 0; i < 450; i++) {
      all.apply(
          Update.put("{\"id\":%d,\"title\":\"nola moda\"}".formatted(i)).line().getBytes(UTF_8));
    }
    var engine = new Unanswering(true, acks, all);
    var scenario = new ReferenceScenario(Mix.REFERENCE, 1, 100);
    var sample = new Sample(engine, Schema.listings(), scenario, List.of());
    var query = new Query("keywords", "{\"q\":\"nolamoda\"}");
    Answer answer = engine.read(engine.primary(), query).join();

    assertThat(sample.covers(query)).isTrue();
    assertThat(answer.body().get().at("/total/value").intValue()).isEqualTo(450);
    assertThat(sample.fault(query, answer)).isEmpty();
    assertThat(sample.checkedInPart()).isZero();
  }

  private Sample twoOverlappingPuts(boolean snapshots, long firstSeq, long secondSeq) {
    var sample =
        new Sample(
            new Unanswering(snapshots, acks, new Oracle(Schema.listings())),
            Schema.listings(),
            new ReferenceScenario(Mix.REFERENCE, 1, 100),
            List.of());
    for (int stock : new int[] {10, 20}) {
      var put = Update.put("{\"id\":\"a\",\"category\":\"c1\",\"stock\":" + stock + "}");
      var _ = sample.write(List.of(put), "key" + stock);
    }
    acks.get(0).complete(new Ack(Outcome.SAVED, firstSeq, ""));
    acks.get(1).complete(new Ack(Outcome.SAVED, secondSeq, ""));
    return sample;
  }

  private static Answer answer(long snapshot, int stock) {
    String body =
        """
        {"snapshot": %d, "hits": [{"id": "a", "stock": %d}], "total": {"value": 1, "exact": true}}
        """
            .formatted(snapshot, stock);
    return new Answer(true, () -> Json.parse(body));
  }

  /** Leaves it to the test to answer writes. Searches find the listings of an oracle. */
  private record Unanswering(boolean hasSnapshots, List<CompletableFuture<Ack>> acks, Oracle all)
      implements Engine {
    @Override
    public CompletableFuture<Ack> write(List<Update> updates, String idempotencyKey) {
      acks.add(new CompletableFuture<>());
      return acks.getLast();
    }

    @Override
    public Server primary() {
      return new Server("", OptionalLong.empty());
    }

    @Override
    public List<Server> replicas() {
      return List.of();
    }

    @Override
    public int saturatingUpdates() {
      return 1;
    }

    @Override
    public CompletableFuture<Answer> read(Server server, Query query) {
      ObjectNode request = Json.parse(query.argument()).asObject();
      int offset = request.path("after").asInt(0);
      request.remove(List.of("at", "after"));
      ObjectNode page =
          query.isGets()
              ? all.gets(all.seq(), request)
              : all.search(all.seq(), request.put("offset", offset), null).answer();
      page.put("snapshot", 0).put("next", offset + page.path("hits").size());
      return CompletableFuture.completedFuture(new Answer(true, () -> page));
    }

    @Override
    public Scan export(Server server, String request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Stats stats(Server server) {
      throw new UnsupportedOperationException();
    }
  }
}
