package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.PRECONDITION_FAILED;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.search.Searcher;
import tessera.store.config.Limits;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Counters, preconditions and writes by filter, on one store. */
class DependentWritesTest {
  private static final Limits LIMITS =
      new Limits(Duration.ofSeconds(5), Duration.ofSeconds(1), Duration.ofSeconds(5), 0, 1);
  private static final String SELL =
      "{'patch':{'id':'a'},'add':{'stock':-1},'if':{'stock':{'gte':1}}}";
  private static final String RETITLE = "{'patch_where':{'stock':1},'set':{'title':'renamed'}}";

  /** Too many to be indexed within a flush. */
  private static final int MANY = 3_000;

  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory.resolve("primary")).lead(LIMITS, false);
  }

  @AfterEach
  void close() {
    assertThat(rig.damage).isEmpty();
    rig.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'delete_where':{}}                             | delete_where: has no condition
          {'delete_where':{'$and':[]}}                    | delete_where: has no condition
          {'delete_where':'s1'}                           | "delete_where" must be an object
          {'delete_where':{'seler':'s1'}}                 | line 1: delete_where: field "seler"
          {'delete_where':{'stock':1},'set':{}}           | no other operation takes a "set"
          {'patch_where':{'stock':1}}                     | needs a "set" or an "add"
          {'patch_where':{'stock':1},'set':{'id':'b'}}    | field "id": cannot be set
          {'patch_where':{'stock':1},'set':{'stock':'x'}} | field "stock": must be an integer
          {'put':{'id':'a'},'add':{'stock':1}}            | only a "patch" or a "patch_where"
          {'patch':{'id':'a'},'add':{'created':1}}        | add: field "created": is no decimal
          {'patch':{'id':'a'},'add':{'price':0.001}}      | has more than 2 decimal places
          {'patch':{'id':'a','stock':1},'add':{'stock':1}} | is also set by this line
          {'if':{'title':'x'},'delete':{'id':'a'}}        | line 1: if: field "title": is text
          """)
  void aLineThatMakesNoSenseIsExplained(String line, String detail) {
    assertRefused(write(line), INVALID_REQUEST, detail);
  }

  @Test
  void aBatchHasFewLinesWithAFilter() {
    assertThat(save("{'delete_where':{'stock':1}}\n".repeat(32)).matched()).hasSize(32);
    assertRefused(write("{'delete_where':{'stock':1}}\n".repeat(33)), TOO_LARGE, "up to 32");
  }

  @Test
  void sumsAreExactAndStartFromZero() {
    save("{'put':{'id':'a','price':19.9,'stock':9223372036854775806}}");
    save("{'patch':{'id':'a','note':1},'add':{'price':0.1,'stock':1,'popularity':2}}");
    assertThat(get("a"))
        .isEqualTo("{'id':'a','price':20.00,'stock':9223372036854775807,'popularity':2,'note':1}");
    assertRefused(write("{'patch':{'id':'a'},'add':{'stock':1}}"), INVALID_REQUEST, "out of range");
    assertThat(save("{'patch':{'id':'b'},'add':{'stock':1}}").missing()).containsExactly("b");
  }

  @Test
  void anAmountTakesNoVersionAndTheFormThatItsRefusalNamesCountsEachOnce() {
    save("{'put':{'id':'a1','stock':9,'sale':6},'version':1}");
    String eighth =
        "{'patch': {'id': 'a1', 'sale': 8}, 'add': {'stock': -1}, 'if': {'$stored': {'sale': 7}}}";
    String seventh = eighth.replace('7', '6').replace('8', '7');
    for (String line : List.of("'patch':{'id':'a1'}", "'patch_where':{'id':'a1'}")) {
      assertRefused(
          write("{" + line + ",'add':{'stock':-1},'version':4}"), INVALID_REQUEST, json(eighth));
    }

    assertRefused(write(eighth), PRECONDITION_FAILED, "does not hold");
    save(seventh);
    save(eighth);
    assertRefused(write(seventh), PRECONDITION_FAILED, "does not hold");

    assertThat(rig.stock()).containsEntry("a1", 7L);
  }

  @Test
  void buyersInOneFlushNeverTakeMoreThanThereIs() {
    long seq = save("{'put':{'id':'a','stock':3}}").token().seq();
    List<CompletableFuture<WriteOutcome>> outcomes =
        IntStream.range(0, 8)
            .mapToObj(
                n -> rig.submit(json("{'put':{'id':'order" + n + "','stock':0}}\n" + SELL), null))
            .toList();
    rig.loop.pass(Duration.ofMillis(100));

    assertThat(outcomes.subList(0, 3)).allMatch(each -> each.resultNow() instanceof Saved);
    outcomes
        .subList(3, 8)
        .forEach(each -> assertRefused(each.resultNow(), PRECONDITION_FAILED, "line 2: listing"));
    assertThat(rig.stock())
        .containsOnlyKeys("a", "order0", "order1", "order2")
        .containsEntry("a", 0L);
    assertThat(rig.store.snapshots().newestSeq()).isEqualTo(seq + 3);
  }

  @Test
  void aRepeatOfTheLastSaleGetsItsFirstAnswer() {
    save("{'put':{'id':'a','stock':1}}");
    WriteOutcome first = rig.write(json(SELL), "order");
    assertThat(rig.write(json(SELL), "order")).isEqualTo(first).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'patch':{'id':'a'},'add':{'stock':-1},'if':{'stock':{'gte':1}}} | PRECONDITION_FAILED
          {'delete_where':{'id':'a'},'if':{'stock':{'gte':1}}}             | PRECONDITION_FAILED
          {'patch':{'id':'a'},'add':{'price':90000000000000000}}           | INVALID_REQUEST
          {'patch':{'id':'a','stock':'x'}}                                 | INVALID_REQUEST
          """)
  void aRefusalIsTheAnswerToEveryTryOfItsKey(String line, Refusal.Code code) {
    long seq = save("{'put':{'id':'a','stock':0,'price':90000000000000000}}").token().seq();
    WriteOutcome first = rig.write(json(line), "order");
    assertRefused(first, code, "line 1");
    assertThat(save("{'put':{'id':'a','stock':10}}").token().seq()).isEqualTo(seq + 1);

    assertThat(rig.write(json(line), "order")).isEqualTo(first);
    assertThat(((WriteOutcome.Refused) first).remembered()).isTrue();
    for (int other = 0; other < 20; other++) {
      rig.write(json(SELL.replace("'a'", "'b'")), "other" + other);
    }
    rig.rest();
    rig.restart();
    rig.lead(LIMITS, false);
    assertThat(rig.write(json(line), "order")).isEqualTo(first);
    assertRefused(rig.write(Rig.delete("a"), "order"), Refusal.Code.KEY_REUSED, "another body");
    assertThat(rig.stock()).isEqualTo(Map.of("a", 10L));
  }

  @Test
  void aRefusalUnderAKeyIsSentOnlyOnceItIsCommitted() {
    save("{'put':{'id':'a','stock':0}}");
    rig.commits = false;
    CompletableFuture<WriteOutcome> outcome = rig.submit(json(SELL), "order");
    rig.loop.pass(Duration.ofSeconds(1));
    CompletableFuture<WriteOutcome> repeat = rig.submit(json(SELL), "order");
    rig.loop.pass(Duration.ofSeconds(1));
    assertThat(List.of(outcome, repeat)).noneMatch(CompletableFuture::isDone);

    rig.commits = true;
    rig.commit();
    rig.loop.settle();
    assertRefused(outcome.resultNow(), PRECONDITION_FAILED, "does not hold");
    assertThat(repeat.resultNow()).isEqualTo(outcome.resultNow());
  }

  @Test
  void aPreconditionFailsOnlyOnWhatIsCommitted() {
    save("{'put':{'id':'a','stock':0}}");
    rig.commits = false;
    CompletableFuture<WriteOutcome> outcome = rig.submit(json(SELL), null);
    rig.loop.pass(Duration.ofSeconds(1));
    assertThat(outcome).as("the answer of a primary that no standby follows").isNotDone();

    rig.writer.close();
    rig.loop.settle();
    assertRefused(outcome.resultNow(), UNAVAILABLE, "changed");
  }

  @Test
  void aFilterSeesTheLinesBeforeItAndNotThoseAfter() {
    save(Rig.puts(0, 4, 1));
    String batch =
        """
        {'put':{'id':'early','stock':1}}
        {'patch':{'id':'k0','stock':7}}
        {'patch_where':{'stock':1,'$not':{'id':'k1'}},'add':{'stock':1}}
        {'patch':{'id':'k2','stock':9},'if':{'stock':2}}
        {'delete_where':{'stock':2}}
        {'put':{'id':'late','stock':2},'if':{'id':{'exists':false}}}
        {'patch':{'id':'k3','stock':5},'version':1}
        """;
    Saved saved = (Saved) rig.write(json(batch), "key");

    assertThat(rig.stock()).isEqualTo(Map.of("k0", 7L, "k1", 1L, "k2", 9L, "late", 2L));
    assertThat(saved).isEqualTo(new Saved(saved.token(), List.of("k3"), List.of(), List.of(3, 2)));
    rig.restart();
    assertThat(rig.lead().write(json(batch), "key")).isEqualTo(saved);
  }

  @Test
  void aDeleteByFilterIsRememberedAndThenForgotten() {
    String puts = Rig.puts(0, 300, 1).replace("}}\n", "},\"version\":5}\n");
    save(puts + "{'put':{'id':'newer','stock':1},'version':9}");

    assertThat(save("{'delete_where':{'stock':1},'version':7}").matched()).containsExactly(301);
    assertThat(rig.stock()).containsOnlyKeys("newer");
    assertThat(save(puts.replace(":5}", ":6}")).stale()).hasSize(300);

    rig.raiseFloor(8);
    assertRefused(write(puts), PRECONDITION_FAILED, "below the version floor");
  }

  @Test
  void otherWritesGoOnWhileManyListingsAreIndexedAndNoneIsUndone() {
    load();
    CompletableFuture<WriteOutcome> outcome = rig.submit(json(RETITLE), "key");
    CompletableFuture<WriteOutcome> repeat = rig.submit(json(RETITLE), "key");
    rig.loop.pass(Duration.ofMillis(100));
    assertThat(rig.writer.offers()).hasSize(1);

    WriteOutcome between =
        write(
            """
            {'patch':{'id':'k0','price':5}}
            {'patch':{'id':'k1','stock':2}}
            {'patch':{'id':'k2','brand':'b'}}
            {'delete':{'id':'k3'}}
            {'put':{'id':'new','stock':1}}
            """);
    assertThat(between).isInstanceOf(Saved.class);
    assertThat(outcome).isNotDone();
    rig.logMerges();

    assertThat(((Saved) outcome.resultNow()).matched()).containsExactly(MANY - 1);
    assertThat(repeat.resultNow()).isEqualTo(outcome.resultNow());
    try (Rig replica = new Rig(directory.resolve("replica"))) {
      replica.follow(rig);
      replica.restart();
      replica.store.log().commit(replica.store.log().last().position());
      for (Rig each : List.of(rig, replica)) {
        assertThat(each.stock()).hasSize(MANY);
        assertThat(Stream.of("k0", "k1", "k2", "k3", "k4", "new").map(id -> get(each, id)))
            .containsExactly(
                "{'id':'k0','title':'renamed','price':5,'stock':1}",
                "{'id':'k1','title':'kettle k1 v1','stock':2}",
                "{'id':'k2','title':'renamed','brand':'b','stock':1}",
                "",
                "{'id':'k4','title':'renamed','stock':1}",
                "{'id':'new','title':'renamed','stock':1}");
      }
    }
  }

  @Test
  void listingsThatAreAllReplacedMeanwhileAreIndexedAgain() {
    load();
    CompletableFuture<WriteOutcome> outcome = rig.submit(json(RETITLE), null);
    rig.loop.pass(Duration.ofMillis(100));
    String described = "'description':'a b c d e f g h i j','stock'";
    write(Rig.puts(0, MANY, 1).replace("\"stock\"", described));
    rig.logMerges();
    assertThat(outcome).isNotDone();
    rig.logMerges();

    assertThat(outcome.resultNow()).isInstanceOf(Saved.class);
    assertThat(get("k9")).isEqualTo("{'id':'k9','title':'renamed'," + described + ":1}");
  }

  @Test
  void aFailureThatOnlyIndexingAheadMeetsRefusesTheBatch() {
    load();
    save("{'put':{'id':'last','stock':1,'brand':'b'}}");
    String guarded = RETITLE.replace("}}", "},'if':{'brand':{'exists':false}}}");
    assertRefused(write(guarded), PRECONDITION_FAILED, "listing \"last\"");
    assertThat(get("k0")).contains("kettle");
  }

  @Test
  void aBatchThatIsGivenUpLeavesNothingBehind() {
    load();
    rig.rest();
    List<String> before = rig.files("s");
    CompletableFuture<WriteOutcome> outcome = rig.submit(json(RETITLE), null);
    rig.loop.pass(Duration.ofMillis(100));
    assertThat(rig.files("s")).isNotEqualTo(before);

    rig.writer.close();
    rig.lead(LIMITS, false).rest();

    assertRefused(outcome.resultNow(), UNAVAILABLE, "changed");
    assertThat(get("k0")).contains("kettle");
    assertThat(rig.files("s")).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"1.2345678E7", "1e0", "[1.0e1]", "17.50", "12"})
  void aStoredValueEqualsItsOwnText(String value) {
    save("{'put':{'id':'a','views':%s}}".formatted(value));
    String patch = "{'patch':{'id':'a','views':7},'if':{'$stored':{'views':%s}}}".formatted(value);
    assertThat(write(patch)).isInstanceOf(Saved.class);
    assertRefused(write(patch), Refusal.Code.PRECONDITION_FAILED, "line 1");
  }

  /** Python and JavaScript keep a number's value, and not its spelling. */
  @ParameterizedTest
  @CsvSource({
    "17.50, 17.5, 17.51",
    "20.00, 20, '\"20\"'",
    "[1e2], [100], [10]",
    "3, 3.0, 3.0000000000000000001"
  })
  void andANumberEqualsAnySpellingOfItsValue(String stored, String same, String other) {
    save("{'put':{'id':'a','views':%s}}".formatted(stored));
    String patch = "{'patch':{'id':'a','views':7},'if':{'$stored':{'views':VALUE}}}";
    assertRefused(write(patch.replace("VALUE", other)), Refusal.Code.PRECONDITION_FAILED, "line 1");
    assertThat(write(patch.replace("VALUE", same))).isInstanceOf(Saved.class);
  }

  private void load() {
    save(Rig.puts(0, MANY, 1));
  }

  private static void assertRefused(WriteOutcome outcome, Refusal.Code code, String detail) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class,
            refused -> {
              assertThat(refused.code()).isEqualTo(code);
              assertThat(refused.detail()).contains(detail);
            });
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }

  private WriteOutcome write(String lines) {
    return rig.write(json(lines), null);
  }

  private Saved save(String lines) {
    Saved saved = (Saved) write(lines);
    rig.logMerges();
    return saved;
  }

  private String get(String id) {
    return get(rig, id);
  }

  private static String get(Rig from, String id) {
    BytesRefBuilder json = new BytesRefBuilder();
    try (Snapshot newest = from.store.snapshots().newest()) {
      new Searcher().get(newest.index(), id.getBytes(UTF_8), Projection.all(Rig.SCHEMA), json);
    }
    return json.get().utf8ToString().replace('"', '\'');
  }
}
