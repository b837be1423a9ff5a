package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.search.Searcher;
import tessera.index.text.Synonym;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** Valid but unusual data is taken, and what would destroy data by accident is refused. */
class OddDataTest {
  /** Its emoji meets the end of the buffer in which HTML is read. */
  private static final String LONG_TAG = "<" + "a".repeat(16_383) + "😀 Red kettle<br>";

  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory.resolve("primary")).lead();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'$or':[{},{}]}",
        "{'$or':[{'$and':[]},{'$and':[]}]}",
        "{'$and':[{'$or':[{},{}]}]}",
        "{'$or':[{'seller':'s1'},{}]}",
        "{'$not':{'seller':[]}}",
        "{'$not':{'seller':{'all':[]}}}",
        "{'$not':{'$or':[]}}",
        "{'$not':{'seller':'s1','stock':[]}}",
        "{'popularity':{}}",
        "{'stock':[1,{}],'price':{'all':[{}]}}"
      })
  void aFilterThatAnEmptyPartOpensToEveryListingIsRefused(String filter) {
    save("{'put':{'id':'a','stock':1,'price':1}}");

    for (String line : List.of("{'delete_where':%s}", "{'patch_where':%s,'set':{'stock':0}}")) {
      assertInvalid(write(line.formatted(filter)), "has no condition");
    }
    assertThat(rig.stock()).containsEntry("a", 1L);
  }

  @Test
  void anEmptyPartIsTakenWhereAConditionRemains() {
    save("{'put':{'id':'a','stock':1}}\n{'put':{'id':'b','stock':2}}");

    assertThat(save("{'delete_where':{'seller':[]}}").matched()).containsExactly(0);
    assertThat(save("{'delete_where':{'stock':1,'$or':[{},{}]}}").matched()).containsExactly(1);
    assertThat(save("{'delete_where':{'id':{'exists':true}}}").matched()).containsExactly(1);
  }

  @Test
  void nothingIsAddedToAValueThatDoesNotFitItsField() {
    save("{'put':{'id':'a','sold':'300','price':19.99}}\n{'put':{'id':'b','sold':2}}");
    reindex("{'fields':{'sold':{'type':'integer'},'price':{'type':'decimal','places':1}}}");

    assertInvalid(write("{'patch':{'id':'a'},'add':{'sold':1}}"), "field \"sold\": holds a value");
    assertInvalid(write("{'patch':{'id':'a'},'add':{'price':1}}"), "does not fit");
    assertInvalid(
        write("{'patch_where':{'id':{'exists':true}},'add':{'sold':1}}"), "listing \"a\"");
    save("{'patch':{'id':'b'},'add':{'sold':1}}");

    assertThat(get("a")).contains("'300'", "19.99");
    assertThat(get("b")).contains("'sold':3");
  }

  @Test
  void htmlOfAnyLengthIsPutPatchedAndIndexedAgain() {
    save("{'put':{'id':'a','notes':'%s'}}".formatted(LONG_TAG));
    save("{'patch':{'id':'a','description':'%s'}}".formatted(LONG_TAG));
    save("{'put':{'id':'b','description':'%s'}}".formatted(LONG_TAG));
    reindex("{'fields':{'notes':{'type':'text'}}}");

    assertThat(get("a")).contains(LONG_TAG);
  }

  @Test
  void anyNumberOfAttributeNamesOfOneShapeIsTaken() {
    reindex("{'fields':{'specs':{'type':'attributes'}}}");
    List<String> puts = new ArrayList<>();
    for (int n = 0; n < 8_000; n++) {
      puts.add(
          "{'put':{'id':'k%d','specs':{'carton_size_%dx%dx%d_mm':'yes'}}}"
              .formatted(n, 100 + n % 20 * 10, 100 + n / 20 % 20 * 10, 100 + n / 400 * 10));
    }
    save(String.join("\n", puts));

    assertThat(save("{'patch_where':{'id':{'exists':true}},'set':{'title':'box'}}").matched())
        .containsExactly(8_000);
  }

  @Test
  void synonymsCostTheLoopLittleAndASearchNoMoreThanTheirLength() {
    String rules =
        IntStream.range(0, 200)
            .mapToObj(
                rule ->
                    IntStream.range(0, 100)
                        .mapToObj(n -> "\"%s %s\"".formatted(word(rule), word(n)))
                        .collect(joining(",", "{\"words\":[", "]}")))
            .collect(joining(",", "[", "]"));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long start = threads.getCurrentThreadAllocatedBytes();
    reconfigure(new ConfigChange.SetSynonyms(rules, null));
    long set = threads.getCurrentThreadAllocatedBytes();
    assertThat(set - start).isLessThan(100L * rules.length());

    try (Snapshot newest = rig.store.snapshots().newest()) {
      var query = rig.schema.analysis().parse(word(7) + " " + word(3), false);
      List<Synonym> found = new ArrayList<>();
      newest.index().synonyms().forEachOf(query, found::add, found::add, () -> {});
      assertThat(found).hasSize(100).contains(new Synonym(0, 2, word(7) + " " + word(99), ""));
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - set).isLessThan(1000L * rules.length());
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'patch':{'id':'a','title':'t'}}", "{'delete_where':{'stock':7}}"})
  void aBugInAnyJobOfAFlushCostsOnlyItsBatch(String line) {
    save("{'put':{'id':'a','stock':1}}");
    int failing = 0;
    while (true) {
      AtomicInteger jobsLeft = new AtomicInteger(failing++);
      rig.loop.meetsBug = lane -> lane == Lane.FLUSH && jobsLeft.getAndDecrement() == 0;
      WriteOutcome outcome = write(line);
      if (jobsLeft.get() >= 0) {
        assertThat(outcome).isInstanceOf(Saved.class);
        break;
      }
      assertInvalid(outcome, "met a bug");
    }
    assertThat(failing).isGreaterThan(3);
    assertThat(rig.store.stats().snapshot()).isEqualTo(2);
  }

  @Test
  void batchesThatShareAFlushWithABugAreTriedAlone() {
    rig.commits = false;
    var first = rig.submit(Rig.put("a", 1), null);
    var second = rig.submit(Rig.put("b", 1), null);
    var third = rig.submit(Rig.put("c", 1), null);
    rig.loop.settle();
    AtomicInteger bugs = new AtomicInteger(1);
    rig.loop.meetsBug = lane -> lane == Lane.FLUSH && bugs.getAndDecrement() > 0;
    rig.commits = true;
    rig.loop.pass(Duration.ofSeconds(1));

    assertThat(bugs).hasNegativeValue();
    assertThat(List.of(first, second, third)).allMatch(each -> each.resultNow() instanceof Saved);
  }

  @Test
  void aReindexThatMeetsABugIsTriedAgain() {
    save(Rig.puts(0, 100, 1));
    AtomicInteger bugs = new AtomicInteger(1);
    rig.loop.meetsBug = lane -> lane == Lane.MERGE && bugs.getAndDecrement() > 0;

    reindex("{'fields':{'notes':{'type':'text'}}}");

    assertThat(bugs).hasNegativeValue();
  }

  private static String word(int n) {
    return "k" + (char) ('a' + n / 20) + (char) ('a' + n % 20) + "k";
  }

  private void reindex(String changes) {
    reconfigure(new ConfigChange.Reindex(changes.replace('\'', '"')));
    rig.rest();
    try (Snapshot newest = rig.store.snapshots().newest()) {
      assertThat(newest.index().schema()).isNotEqualTo(rig.schema);
      rig.schema = newest.index().schema();
    }
  }

  private void reconfigure(ConfigChange change) {
    List<WriteOutcome> outcomes = new ArrayList<>();
    rig.writer.reconfigure(change, outcomes::add);
    rig.loop.settle();
    assertThat(outcomes).singleElement().isInstanceOf(Saved.class);
  }

  private static void assertInvalid(WriteOutcome outcome, String detail) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> {
              assertThat(refused.code()).isEqualTo(Refusal.Code.INVALID_REQUEST);
              assertThat(refused.detail()).contains(detail);
            });
  }

  private WriteOutcome write(String lines) {
    var outcome = rig.submit(lines.replace('\'', '"'), null);
    for (int i = 0; i < 100 && !outcome.isDone(); i++) {
      rig.loop.pass(Duration.ofMillis(25));
      rig.logMerges();
    }
    return outcome.resultNow();
  }

  private Saved save(String lines) {
    WriteOutcome outcome = write(lines);
    assertThat(outcome).isInstanceOf(Saved.class);
    return (Saved) outcome;
  }

  private String get(String id) {
    BytesRefBuilder json = new BytesRefBuilder();
    try (Snapshot newest = rig.store.snapshots().newest()) {
      new Searcher().get(newest.index(), id.getBytes(UTF_8), Projection.all(rig.schema), json);
    }
    return json.get().utf8ToString().replace('"', '\'');
  }
}
