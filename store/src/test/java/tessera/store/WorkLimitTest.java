package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** A batch whose limits multiply into long work is refused early, and large plain ones are not. */
@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
class WorkLimitTest {
  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory.resolve("primary"));
    // Only this analysis reads HTML again.
    rig.schema = Rig.SCHEMA.changedBy("{\"analysis\":2}");
    rig.lead();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'patch':{'id':'a','stock':1}}",
        "{'patch':{'id':'a'},'add':{'stock':1}}",
        "{'patch':{'id':'a','stock':1},'if':{'$not':{'tags':'banned'}}}"
      })
  void manyLinesOnOneLargeListing(String line) {
    String tags = repeat(1000, n -> "'%01000d'".formatted(n), ",");
    assertSaved(write("{'put':{'id':'a','stock':1,'tags':[" + tags + "]}}"));

    assertSaved(write((line + "\n").repeat(20)));
    assertTooLarge(write((line + "\n").repeat(9_999)));
    assertTooLarge(write((line + "\n").repeat(9_999) + "{'delete_where':{'stock':0}}"));
  }

  @Test
  void manyLinesOnOneLargeRowOfVersions() {
    String names = repeat(9_000, n -> "'%0100d':null".formatted(n), ",");
    assertSaved(write("{'patch':{'id':'a'," + names + "},'version':1}"));

    assertTooLarge(
        write(
            repeat(10_000, n -> "{'patch':{'id':'a','stock':1},'version':" + (n + 2) + "}", "\n")));
    String stale = "{'patch':{'id':'a','%0100d':1},'version':1}\n".formatted(0);
    assertTooLarge(write(stale.repeat(10_000)));
    assertThat(((Saved) write(stale)).stale()).containsExactly("a");
  }

  @Test
  void conditionsWithNoValueCount() {
    String condition = "{'$not':{'$or':[" + repeat(200, _ -> "{'tags':[]}", ",") + "]}}";

    assertTooLarge(write(("{'patch':{'id':'a'},'if':" + condition + "}\n").repeat(501)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"<?", "\\u003c?", "<a <!--#-->", "<a onclick=\\u0022 onclick=\\u0022"})
  void tagsThatAreEachReadToTheEndOfALongText(String tag) {
    String text = "<br>" + tag.repeat(490) + "soft warm coat ".repeat(60_000);
    assertSaved(write("{'put':{'id':'a','stock':1}}"));

    assertTooLarge(write("{'put':{'id':'a','description':'" + text + "'}}"));
    assertTooLarge(write("{'patch':{'id':'a','description':'" + text + "'}}"));
    assertTooLarge(write("{'patch_where':{'stock':1},'set':{'description':'" + text + "'}}"));
    assertSaved(write("{'patch':{'id':'a','description':'" + text.substring(0, 30_000) + "'}}"));
  }

  /** Each is small enough to be analysed ahead of its flush, where nothing counts it. */
  @Test
  void manyPatchesWithSuchTagsInShortTexts() {
    String text = "<br>" + "<?".repeat(490) + "soft warm coat ".repeat(2_000);
    assertSaved(write(repeat(30, n -> "{'put':{'id':'k" + n + "'}}", "\n")));

    assertTooLarge(
        write(repeat(30, n -> "{'patch':{'id':'k" + n + "','description':'" + text + "'}}", "\n")));
  }

  @Test
  void theNewestAnalysisTakesSuchTags() {
    rig.close();
    rig = new Rig(directory.resolve("newest"));
    rig.lead();
    String text = "<br>" + "<?".repeat(490) + "soft warm coat ".repeat(60_000);

    assertSaved(write("{'put':{'id':'a','description':'" + text + "'}}"));
  }

  @Test
  void fullBatchesOfOrdinaryWritesAreTaken() {
    String html =
        "<?xml version=1?><!--#echo--><p onclick=\\u0022a<b\\u0022>warm coat</p>".repeat(5);
    assertSaved(
        write(
            repeat(
                10_000,
                n ->
                    "{'put':{'id':'k%d','description':'%s','notes':'%s'},'version':1}"
                        .formatted(n, html, "x".repeat(2000)),
                "\n")));
    String conditions = "{'$and':[" + repeat(10, n -> "{'$not':{'tags':'t" + n + "'}}", ",") + "]}";

    assertSaved(
        write(
            repeat(
                10_000,
                n ->
                    "{'patch':{'id':'k%d','brand':'b'},'if':%s,'version':2}"
                        .formatted(n, conditions),
                "\n")));
    assertSaved(write("{'patch':{'id':'k0'},'add':{'stock':1}}\n".repeat(10_000)));
  }

  private static String repeat(int times, IntFunction<String> each, String between) {
    return IntStream.range(0, times).mapToObj(each).collect(joining(between));
  }

  private static void assertSaved(WriteOutcome outcome) {
    assertThat(outcome).isInstanceOf(Saved.class);
  }

  private static void assertTooLarge(WriteOutcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.code()).isEqualTo(Refusal.Code.TOO_LARGE));
  }

  private WriteOutcome write(String lines) {
    var outcome = rig.submit(lines.replace('\'', '"'), null);
    for (int i = 0; i < 100 && !outcome.isDone(); i++) {
      rig.loop.pass(Duration.ofMillis(25));
      rig.logMerges();
    }
    return outcome.resultNow();
  }
}
