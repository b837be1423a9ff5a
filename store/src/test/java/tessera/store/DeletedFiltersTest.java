package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/**
 * A versioned {@code delete_where} of exact values also keeps out the older puts that come late.
 */
class DeletedFiltersTest {
  private static final Schema SCHEMA =
      Schema.listings()
          .with(
              """
              {"product": {"type": "keyword"}, "specs": {"type": "attributes"}, "gift": {"type": "boolean"}}
              """);

  @TempDir Path directory;
  private final Random ids = new Random(1);
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory.resolve("primary"));
    rig.schema = SCHEMA;
    rig.lead();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void theNewestMessageOfAProductWinsInAnyOrder() {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      String product = "p" + round;
      List<String> messages =
          new ArrayList<>(
              List.of(
                  message(product, 1, "S", "M"),
                  message(product, 2, "S", "XL"),
                  message(product, 3),
                  message(product, 4, "XS", "XXL"),
                  message(product, 5, "S", "L")));
      messages.addAll(List.copyOf(messages));
      Collections.shuffle(messages, random);
      for (int from = 0, to; from < messages.size(); from = to) {
        to = Math.min(messages.size(), from + 1 + random.nextInt(3));
        save(String.join("", messages.subList(from, to)));
      }

      assertThat(ids())
          .as("after %s", messages)
          .filteredOn(id -> id.startsWith(product + "-"))
          .containsExactlyInAnyOrder(product + "-S", product + "-L");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'product':['o','p']}                                  | true
          {'product':'p','seller':'s'}                           | true
          {'product':'p','seller':'t'}                           | false
          {'product':'P'}                                        | false
          {'tags':'y','specs.fit':'slim'}                        | true
          {'specs.cut':'slim'}                                   | false
          {'stock':3.0,'gift':true}                              | true
          {'stock':3.5}                                          | false
          {'gift':false}                                         | false
          {'id':7}                                               | true
          {'id':{'exists':true}}                                 | true
          {'$or':[{'price':{'lt':1}},{'$and':[{'product':'p'}]}]} | true
          {'tags':{'all':['y','x']}}                             | true
          {'tags':{'all':['x','z']}}                             | false
          {'tags':{'all':[]}}                                    | false
          {'$and':[{'tags':'x'},{'tags':['y','z']}],'gift':true} | true
          {'$and':[{'stock':3},{'stock':4}]}                     | false
          {'product':'p','stock':{'gt':0}}                       | false
          {'product':'p','$not':{'seller':'s'}}                  | false
          """)
  void whichFiltersKeepAnOlderPutOut(String filter, boolean isKeptOut) {
    save("{'delete_where':" + filter + ",'version':3}");

    Saved late =
        save(
            "{'put':{'id':'7','product':'p','seller':'s','tags':['x','y'],'stock':3,'gift':true,"
                + "'specs':{'fit':'slim'}},'version':2}");

    assertThat(late.missing()).isEmpty();
    assertThat(late.stale()).isEqualTo(isKeptOut ? List.of("7") : List.of());
    assertThat(ids()).hasSize(isKeptOut ? 0 : 1);
  }

  @Test
  void aPutOfTheSameVersionOrOfNoneIsTaken() {
    save(message("p", 3) + put("p", "S", 3));
    save(put("p", "M", 3) + "{'put':{'id':'p-L','product':'p','stock':1}}");

    assertThat(ids()).containsExactlyInAnyOrder("p-S", "p-M", "p-L");
  }

  @Test
  void aListingThatALatePutMovesIntoTheProductGoesAndCanMoveOn() {
    String move = "{'put':{'id':'x','product':'%s','stock':1},'version':%d}";
    save(move.formatted("o", 10));
    save(message("p", 30));

    assertThat(save(move.formatted("p", 20)).stale()).containsExactly("x");
    assertThat(ids()).isEmpty();
    assertThat(save(move.formatted("o", 15)).stale()).containsExactly("x");
    assertThat(save(move.formatted("q", 25)).stale()).isEmpty();
    assertThat(ids()).containsExactly("x");
  }

  @ParameterizedTest
  @CsvSource({"p,q,2,true", "q,p,2,false", "p,q,4,false", "p,p,4,false", "q,p,4,true"})
  void whatCountsIsTheProductAtTheVersionOfTheDelete(
      String ofPut, String ofPatch, long patchVersion, boolean exists) {
    save(message("p", 3));
    save("{'patch':{'id':'x','product':'%s'},'version':%d}".formatted(ofPatch, patchVersion));
    save("{'put':{'id':'x','product':'%s','stock':1},'version':1}".formatted(ofPut));

    assertThat(ids()).hasSize(exists ? 1 : 0);
  }

  @Test
  void aRefusedBatchRemembersNothingAndForgetDropsWhatWas() {
    write(message("p", 9) + "{'delete':{'id':'z'},'if':{'stock':1}}");
    save(message("q", 9));
    save(put("p", "S", 1) + put("q", "S", 1));
    save(put("q", "M", 1) + "{'delete_where':{'product':'q'},'forget':true}\n" + put("q", "L", 1));

    assertThat(ids()).containsExactlyInAnyOrder("p-S", "q-L");
  }

  @Test
  void itOutlivesMergesAndARestartAndEndsAtTheFloor() {
    IntStream.range(0, 30).forEach(n -> save(message("p" + n, 5)));
    rig.rest();
    rig.restart();
    rig.lead().raiseFloor(5);
    rig.rest();
    assertThat(rowCount()).isEqualTo(31);
    assertThat(((Refused) write(put("p0", "S", 4))).code())
        .isEqualTo(Refusal.Code.PRECONDITION_FAILED);

    rig.raiseFloor(6);
    rig.rest();
    assertThat(rowCount()).as("the root, which tells that filters were forgotten").isOne();
  }

  @Test
  void aLargeBatchThatIsPreparedAsideIsRememberedToo() {
    rig.close();
    rig = new Rig(directory.resolve("drafting"));
    rig.schema = SCHEMA;
    rig.tuning = Rig.SMALL.withBulkStepListings(4);
    rig.restart();
    rig.lead();
    save(message("p", 1, IntStream.range(0, 50).mapToObj(n -> "" + n).toArray(String[]::new)));

    var outcome = rig.submit(json(message("p", 3, "S") + put("p", "M", 2)), null);
    rig.rest();

    assertThat(((Saved) outcome.resultNow()).stale()).containsExactly("p-M");
    assertThat(save(put("p", "XL", 2)).stale()).containsExactly("p-XL");
    assertThat(ids()).containsExactly("p-S");
  }

  @Test
  void anExportsFilterKeepsLatePutsOutButNotItsOwnListings() {
    String restore = "{'restore':{'id':'%s','product':'%s','stock':1},'versions':{'whole':2}}\n";
    save(message("q", 3));

    Saved saved =
        save(
            restore.formatted("before", "p")
                + "{'restore_filter':{'product':'p'},'version':3}\n"
                + restore.formatted("after", "p")
                + restore.formatted("older", "q")
                + put("p", "XL", 2));

    assertThat(saved.stale()).containsExactly("older", "p-XL");
    assertThat(saved.missing()).isEmpty();
    assertThat(ids()).containsExactlyInAnyOrder("before", "after");
  }

  @Test
  void aFilterWithSeveralValuesOfAFieldIsRestored() {
    save("{'restore_filter':{'stock':1,'tags':{'all':['x','y']}},'version':3}");

    assertThat(save("{'put':{'id':'x','tags':['y','x'],'stock':1},'version':2}").stale())
        .containsExactly("x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'restore_filter':{'product':'p'}}                              | "version"
          {'restore_filter':{'product':'p'},'version':1,'if':{}}          | "version"
          {'restore_filter':{'product':['p','q']},'version':1}            | one value
          {'restore_filter':{'other':'p'},'version':1}                    | one value
          {'restore_filter':{'product':5.5},'version':1}                  | one value
          {'restore_filter':{},'version':1}                               | one value
          """)
  void aRestoredFilterIsChecked(String line, String detail) {
    assertThat(((Refused) write(line)).detail()).contains(detail);
  }

  @Test
  void aDeleteKeepsOutOnlyWhatItsIfAllows() {
    String delete = "{'delete_where':{'product':'%s'},'if':%s,'version':9}";
    String put = "{'put':{'id':'%s-%s','product':'%1$s','seller':'%2$s','stock':1},'version':1}\n";
    save(delete.formatted("p", "{'seller':'own'}"));
    save(delete.formatted("q", "{'stock':{'lt':1}}"));

    save(put.formatted("p", "own") + put.formatted("p", "other") + put.formatted("q", "own"));

    assertThat(ids()).containsExactlyInAnyOrder("p-other", "q-own");
  }

  @Test
  void aBackfillDeletesNoListingThatTheFilterSpared() {
    save("{'put':{'id':'x','stock':3},'version':1}");
    save("{'delete_where':{'stock':0},'version':5}");
    save("{'patch':{'id':'x'},'add':{'stock':-3}}");

    Saved backfill = save("{'put':{'id':'x','stock':0,'gift':true},'version':1,'or_equal':true}");

    assertThat(backfill.stale()).isEmpty();
    assertThat(ids()).containsExactly("x");
  }

  @Test
  void aPutWithLongListsIsJudgedLikeAnyOther() {
    String put = "{'put':{'id':'%s','stock':1,'tags':%s,'category':%<s},'version':2}\n";
    save("{'delete_where':{'tags':'450','category':'7'},'version':3}");

    Saved saved = save(put.formatted("x", values(400)) + put.formatted("y", values(500)));

    assertThat(saved.stale()).containsExactly("y");
  }

  @Test
  void filtersMayNameAnyNumberOfAttributes() {
    String put = "{'put':{'id':'%d','product':'p','specs.n%<d':'x','stock':1},'version':2}\n";
    for (int n = 0; n < 300; n++) {
      save("{'delete_where':{'product':'p','specs.n%d':'x'},'version':3}".formatted(n));
    }

    save(IntStream.range(0, 302).mapToObj(put::formatted).collect(joining()));

    assertThat(ids()).containsExactlyInAnyOrder("300", "301");
  }

  @Test
  void listsAreRefusedOnlyIfTooMuchWouldBeRemembered() {
    String delete = "{'delete_where':{'$and':[{'product':%s,'tags':%<s}]%s},'version':3}";

    assertThat(write(delete.formatted(values(200), ""))).isInstanceOf(Saved.class);
    assertThat(write(delete.formatted(values(2000), ",'stock':{'lt':1}")))
        .isInstanceOf(Saved.class);
    assertThat(((Refused) write(delete.formatted(values(230), ""))).code())
        .isEqualTo(Refusal.Code.TOO_LARGE);
    assertThat(save("{'put':{'id':'x','product':'199','tags':'0'},'version':2}").stale())
        .containsExactly("x");
  }

  @Test
  void aBatchThatMeetsTooManyFiltersHalfwayIsRefused() {
    save("{'delete_where':{'category':%s,'tags':'none'},'version':3}".formatted(values(1000)));
    String put = "{'put':{'id':'%s','tags':%s,'category':%<s},'version':2}\n";

    WriteOutcome outcome = write(put.formatted("x", values(900)) + put.formatted("y", values(900)));

    assertThat(((Refused) outcome).detail()).contains("line 2: too many combinations");
  }

  @Test
  void aFilterThatCannotBeRememberedYetIsRefusedAsRetryable() {
    rig.close();
    rig = new Rig(directory.resolve("mixed"));
    rig.schema = SCHEMA;
    rig.formats = Formats.OF_FIFTH_RELEASE;
    rig.lead();

    assertThat(((Refused) write(message("p", 3))).code().retryable()).isTrue();
    save("{'delete_where':{'product':'p'}}\n{'delete_where':{'stock':{'lt':0}},'version':3}");

    assertThat(rowCount()).isZero();
    assertThat(((Refused) write("{'restore_filter':{'product':'p'},'version':3}")).detail())
        .contains("this release");
  }

  /** What a feed sends when the product has just these sizes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"{\"type\":\"decimal\",\"places\":2}", "{\"type\":\"number\"}"})
  void aFilterOfAnIntegerOutlastsItsChangeToAnotherNumber(String type) {
    save("{'delete_where':{'stock':11},'version':2}");
    var change = new ConfigChange.Reindex("{\"fields\":{\"stock\":" + type + "}}");
    rig.writer.reconfigure(change, _ -> {});
    rig.rest();

    Saved late =
        save(
            """
            {'put':{'id':'same','stock':11.0},'version':1}
            {'put':{'id':'other','stock':11.5},'version':1}
            """);

    assertThat(late.stale()).containsExactly("same");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          stock   | 11   | {"type":"decimal","places":2} | 11.0
          stock   | 11   | {"type":"keyword"}            | '11'
          product | '11' | {"type":"integer"}            | 11
          product | 'p7' | {"type":"text"}               | 'p7'
          gift    | true | {"type":"keyword"}            | 'true'
          """)
  void aFilterOfAnEarlierTypeCanBeRestored(String field, String was, String type, String is) {
    var change = new ConfigChange.Reindex("{\"fields\":{\"%s\":%s}}".formatted(field, type));
    rig.writer.reconfigure(change, _ -> {});
    rig.rest();

    save("{'restore_filter':{'%s':%s},'version':2}".formatted(field, was));

    assertThat(save("{'put':{'id':'a','%s':%s},'version':1}".formatted(field, is)).stale())
        .containsExactly("a");
  }

  @Test
  void aPutBelowTheFloorIsRefusedIfANewerFilterMayBeForgotten() {
    save("{'put':{'id':'a','product':'q'},'version':1}\n{'put':{'id':'b'},'version':6}");
    save("{'delete_where':{'product':'p'},'version':5}");
    rig.raiseFloor(10);
    rig.rest();

    assertThat(((Refused) write("{'put':{'id':'a','product':'p'},'version':2}")).code())
        .isEqualTo(Refusal.Code.PRECONDITION_FAILED);
    assertThat(
            save("""
                {'put':{'id':'a','product':'q','stock':1},'version':1,'or_equal':true}
                {'put':{'id':'b','product':'p'},'version':7}
                """)
                .stale())
        .isEmpty();
  }

  @Test
  void givingUpOneFileOfVersionsLeavesTheFiltersOfTheOthers() throws IOException {
    fillAFileWith("{'delete_where':{'product':'p7','seller':'s'},'version':9}\n");
    String lost = fillAFileWith("{'delete_where':{'product':'p7','stock':0},'version':10}\n");
    rig.store.close();
    Files.delete(rig.path.resolve(lost));
    rig.open();
    rig.store.identity().promise(new Epoch(10_000));
    assertThat(rig.store.recovery().salvage(Set.of(lost), /* isNewCluster= */ false)).isTrue();
    rig.store.recovery().dropFallback();
    rig.restart();
    rig.lead();

    Saved late =
        save(
            """
            {'put':{'id':'of-sound','product':'p7','seller':'s'},'version':6}
            {'put':{'id':'of-lost','product':'p7','stock':0},'version':6}
            """);

    assertThat(late.stale()).containsExactly("of-sound");
  }

  /** Writes the line, and tombstones until a further file has the rows. Gives its name. */
  private String fillAFileWith(String line) {
    List<String> before = rig.files("versions-");
    save(line);
    while (before.containsAll(rig.files("versions-"))) {
      save(
          Stream.generate(() -> "{'delete':{'id':'%x'},'version':1}\n".formatted(ids.nextLong()))
              .limit(500)
              .collect(joining()));
    }
    rig.rest();
    return rig.files("versions-").stream()
        .filter(it -> !before.contains(it))
        .findAny()
        .orElseThrow();
  }

  private static String message(String product, long version, String... sizes) {
    return Stream.of(sizes).map(size -> put(product, size, version)).collect(joining())
        + "{'delete_where':{'product':'%s'},'version':%d}\n".formatted(product, version);
  }

  private static String put(String product, String size, long version) {
    return "{'put':{'id':'%s-%s','product':'%1$s','stock':1},'version':%3$d}\n"
        .formatted(product, size, version);
  }

  private static String values(int count) {
    return IntStream.range(0, count).mapToObj(n -> "'" + n + "'").collect(joining(",", "[", "]"));
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }

  private WriteOutcome write(String lines) {
    WriteOutcome outcome = rig.write(json(lines), null);
    rig.logMerges();
    return outcome;
  }

  private Saved save(String lines) {
    return (Saved) write(lines);
  }

  private Set<String> ids() {
    return rig.stock().keySet();
  }

  private int rowCount() {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      return newest.versions().stream().mapToInt(LiveSegment::liveCount).sum();
    }
  }
}
