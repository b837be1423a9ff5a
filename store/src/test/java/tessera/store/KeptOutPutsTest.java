package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** A put that a remembered filter keeps out comes back if an older patch moves it away. */
class KeptOutPutsTest {
  private static final String DELETE = "{'delete_where':{'brand':'draft'},'version':100}\n";
  private static final String PUT = "{'put':{'id':'a','brand':'draft','stock':7},'version':90}\n";
  private static final String RESTORE =
      "{'restore':{'id':'a','brand':'draft','stock':7},"
          + "'versions':{'deleted':true,'whole':90,'fields':{'id':100}}}\n";
  private static final String RESTORE_FILTER =
      "{'restore_filter':{'brand':'draft'},'version':100}\n";

  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory);
    rig.lead();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void itComesBackWholeAfterARestart() {
    save(DELETE);
    assertThat(save(PUT).stale()).containsExactly("a");
    rig.rest();
    rig.restart();
    rig.lead();

    Saved patched = save(patch("new", 95));

    assertThat(patched.missing()).isEmpty();
    assertThat(patched.stale()).isEmpty();
    assertThat(rig.stock().toString()).isEqualTo("{a=7}");
  }

  /** Each is what the order of the versions gives. A step is the put, or a patch's value. */
  @ParameterizedTest
  @CsvSource({
    "put new@95, true",
    "put new@85, false",
    "put draft@95, false",
    "put new@110, false",
    "put draft@97 new@95, false",
    "put used@110 new@95, true",
    "put draft@110 new@95, true",
    "used@110 put new@95, true",
    "new@95 used@110 put, true",
    "used@110 new@95 put, true",
    "put draft@110 draft@95, false",
    "new@95 draft@110 put, true",
    "new@110 put, false",
    "draft@95 new@110 put, false",
    "put new@95 draft@97, false"
  })
  void afterTheDelete(String steps, boolean exists) {
    save(DELETE);
    for (String step : steps.split(" ", -1)) {
      String[] parts = step.split("@", -1);
      save(parts.length == 1 ? PUT : patch(parts[0], Long.parseLong(parts[1])));
    }

    assertThat(ids()).hasSize(exists ? 1 : 0);
  }

  @Test
  void inOneBatchWithItsDelete() {
    Saved saved = save(DELETE + PUT + patch("new", 95));

    assertThat(saved.stale()).containsExactly("a");
    assertThat(ids()).containsExactly("a");
  }

  @Test
  void anotherFilterMayKeepItOutInTurn() {
    save(DELETE + "{'delete_where':{'brand':'old'},'version':120}\n" + PUT);

    assertThat(save(patch("old", 95)).missing()).containsExactly("a");
    save(patch("new", 110));
    assertThat(ids()).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({"92", "null"})
  void aDeleteOfItsIdEndsIt(String version) {
    save(DELETE + PUT + "{'delete':{'id':'a'},'version':" + version + "}");
    save(patch("new", 95));

    assertThat(ids()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"93,true", "101,false"})
  void itLastsAsLongAsItsFilter(long floor, boolean exists) {
    save(DELETE + PUT + (exists ? "" : "{'patch':{'id':'a','stock':1},'version':200}"));
    rig.raiseFloor(floor);
    rig.rest();

    assertThat(write(patch("new", 95))).isInstanceOf(exists ? Saved.class : Refused.class);
    assertThat(ids()).hasSize(exists ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void anExportsLineMeetsThePatchInEitherOrder(boolean isPatchFirst) {
    save(RESTORE_FILTER);

    (isPatchFirst ? List.of(patch("new", 95), RESTORE) : List.of(RESTORE, patch("new", 95)))
        .forEach(this::save);

    assertThat(rig.stock().toString()).isEqualTo("{a=7}");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aNewerPatchThatMeetsItInARestoreLeavesItOutOnceItsFilterIsForgotten(boolean isPatchFirst) {
    String patch =
        "{'restore':{'id':'a','stock':1},"
            + "'versions':{'deleted':true,'early':true,'fields':{'stock':110}}}\n";
    save(DELETE + (isPatchFirst ? patch : PUT));
    save("{'delete_where':{'brand':'draft'},'forget':true}");

    save(isPatchFirst ? RESTORE : patch);

    assertThat(ids()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"'id':'a'", "'stock':{'gte':7}"})
  void aLatePatchByFilterBringsItBack(String filter) {
    save(DELETE + PUT + PUT.replace("'a'", "'b'").replace("7", "6"));
    rig.rest();

    Saved saved = save("{'patch_where':{" + filter + "},'set':{'brand':'new'},'version':95}");

    assertThat(saved.matched()).containsExactly(1);
    assertThat(saved.missing()).isEmpty();
    assertThat(rig.stock().toString()).isEqualTo("{a=7}");
  }

  @Test
  void noPatchBringsItBackOnceOneOfItsFiltersIsForgotten() {
    save(DELETE + "{'delete_where':{'stock':7},'version':120}\n" + PUT);
    save("{'delete_where':{'stock':7},'forget':true}");

    assertThat(save(patch("new", 95)).missing()).containsExactly("a");
    assertThat(ids()).isEmpty();
  }

  @Test
  void manyNewerPatchesDoNotHideWhatTheFilterWouldHaveMet() {
    save(DELETE + patch("draft", 95));
    for (int version = 101; version < 200; version++) {
      save(patch("new" + version, version));
    }

    assertThat(save(PUT.replace("draft", "new")).stale()).containsExactly("a");
  }

  @Test
  void itCountsAmongTheValuesThatAreHeld() {
    String half = "x".repeat(600_000);
    save(DELETE + PUT.replace("'stock'", "'notes':'" + half + "','stock'"));

    WriteOutcome outcome = write("{'patch':{'id':'a','more':'" + half + "'},'version':95}");

    assertThat(outcome)
        .isInstanceOfSatisfying(
            Refused.class, it -> assertThat(it.code()).isEqualTo(Refusal.Code.TOO_LARGE));
    save("{'patch':{'id':'a','notes':'" + half + "','brand':'new'},'version':95}");
    assertThat(ids()).containsExactly("a");
  }

  private static String patch(String brand, long version) {
    return "{'patch':{'id':'a','brand':'%s'},'version':%d}\n".formatted(brand, version);
  }

  private WriteOutcome write(String lines) {
    WriteOutcome outcome = rig.write(lines.replace('\'', '"'), null);
    rig.logMerges();
    return outcome;
  }

  private Saved save(String lines) {
    return (Saved) write(lines);
  }

  private Set<String> ids() {
    return rig.stock().keySet();
  }
}
