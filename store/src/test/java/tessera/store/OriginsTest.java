package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.store.config.Formats;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Where a feed's records meet other writes. KafkaModelIT tests their order among themselves. */
class OriginsTest {
  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void open() {
    rig = new Rig(directory);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aRecordWinsATieWithAnotherWriterOnceAndRevivesNothing() {
    rig.lead();
    write("{'put':{'id':'a','stock':0},'version':5}", "{'delete':{'id':'b'},'version':5}");
    assertThat(((Saved) write(record("a", 1), record("b", 2))).missing()).containsExactly("b");
    assertThat(rig.stock()).isEqualTo(Map.of("a", 1L));

    write("{'put':{'id':'a','stock':8},'version':5,'or_equal':true}", Rig.put("b", 9));
    rig.restart();
    rig.lead();

    assertThat(((Saved) write(record("a", 1), record("b", 2))).stale()).containsExactly("a", "b");
    assertThat(rig.stock()).isEqualTo(Map.of("a", 8L, "b", 9L));
  }

  @Test
  void aRecordThatMayHaveBeenSentWithNoOriginLosesOnlyToSuchWrites() {
    rig.lead();
    String line =
        "{'put':{'id':'%s','stock':%2$d},'version':%2$d,'origin':{'log':%2$d,'offset':%3$d,'formerly':%3$d}}";
    write("{'put':{'id':'a','stock':0},'version':9}");

    write(line.formatted("a", 100, 9), line.formatted("b", 100, 9), line.formatted("b", 200, 0));

    assertThat(rig.stock()).isEqualTo(Map.of("a", 0L, "b", 200L));
  }

  @Test
  void aFeedsOwnVersionIsRefusedBelowOneThatWasMadeOfATime() {
    rig.lead();
    write("{'delete':{'id':'a'},'version':99,'origin':{'log':2,'offset':0,'overrides':true}}");

    assertThat(write(record("a", 1)).toString()).contains("has a higher version of another kind");
  }

  @Test
  void aRecordIsRefusedThatWasSentAfterALaterOffsetWasRead() {
    rig.lead();
    String line =
        "{'put':{'id':'a','stock':%d},'version':%2$d,'origin':{'log':1,'offset':%1$d,'time':%2$d,'read':%3$d,'overrides':true}}";
    write(line.formatted(9, 100, 110));

    assertThat(write(line.formatted(5, 200, 210)).toString()).contains("its log has gone back");
    // A replay, and a fast clock's record from a task that stood still.
    assertThat(((Saved) write(line.formatted(5, 90, 210))).stale()).containsExactly("a");
    assertThat(((Saved) write(line.formatted(5, 3_600_000, 210))).stale()).containsExactly("a");
    assertThat(rig.stock()).isEqualTo(Map.of("a", 9L));
  }

  @Test
  void theRefusalNamesTheLaterRecordAndSparesOneWhoseClockIsKnownToBeAhead() {
    rig.lead();
    write(Rig.put("a", 0), patch("other", 8, 105, 0), patch("other", 9, 100, 0));
    String fast = patch("stock", 5, 200, 0);

    assertThat(write(fast).toString()).contains("later offset 9, of time 100,");
    write(fast.replace("'origin':{", "'origin':{'ahead':true,"));
    assertThat(rig.stock()).isEqualTo(Map.of("a", 5L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void aFastClocksPatchComesAgainBesideALaterOneOfAnotherField(int base) {
    rig.lead();
    write(Rig.put("a", 0), patch("stock", 1, 500, 0), patch("other", 2, 100, 0));

    assertThat(write(patch("stock", 1, 500, base), patch("other", 2, 100, base)))
        .isInstanceOf(Saved.class);
    assertThat(rig.stock()).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void aReplayedDeleteWithAHigherBaseKeepsTheTimeThatALaterPatchWasRaisedTo() {
    rig.lead();
    String delete =
        "{'delete':{'id':'a'},'version':%d,'origin':{'log':1,'offset':0,'time':90,'read':110,'overrides':true}}";
    write(delete.formatted(90), patch("stock", 1, 500, 0), patch("stock", 2, 100, 0));

    assertThat(
            write(
                delete.formatted(1090), patch("stock", 1, 500, 1000), patch("stock", 2, 100, 1000)))
        .isInstanceOf(Saved.class);
    write("{'put':{'id':'a','stock':0},'version':1095}");
    assertThat(rig.stock()).isEqualTo(Map.of("a", 2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stock", "other"})
  void aNewPatchOfAnyFieldIsRefusedThatWasSentAfterALaterOffsetWasRead(String field) {
    rig.lead();
    write(Rig.put("a", 0), patch("stock", 9, 100, 0));

    assertThat(write(patch(field, 5, 200, 0)).toString()).contains("its log has gone back");
  }

  @Test
  void noneIsStoredWhileANodeMayRunThePreviousRelease() {
    rig.formats = Formats.LEAST_WRITTEN;
    rig.lead();

    assertThat(write(record("a", 1)).toString()).contains("an origin needs every node");
    assertThat(rig.stock()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'put':{'id':'a'},'origin':{'log':1,'offset':1}}",
        "{'put':{'id':'a'},'version':1,'origin':{'log':1}}",
        "{'put':{'id':'a'},'version':1,'origin':{'log':1,'offset':-1}}",
        "{'put':{'id':'a'},'version':1,'origin':{'log':1,'offset':1,'after':[[1]]}}",
        "{'delete_where':{'stock':1},'version':1,'origin':{'log':1,'offset':1}}",
        "{'restore':{'id':'a'},'versions':{'whole':1,'origin':'AA'}}",
        "{'restore':{'id':'a'},'versions':{'origin':'AAAAAAAA'}}"
      })
  void aMalformedOneIsRefused(String line) {
    rig.lead();

    assertThat(write(line).toString()).contains("INVALID_REQUEST");
  }

  private static String record(String id, int offset) {
    return "{'put':{'id':'%s','stock':%d},'version':5,'origin':{'log':1,'offset':%d}}"
        .formatted(id, offset, offset);
  }

  private static String patch(String field, int offset, int time, int base) {
    return "{'patch':{'id':'a','%s':%d},'version':%d,'origin':{'log':1,'offset':%2$d,'time':%4$d,'read':110,'overrides':true}}"
        .formatted(field, offset, base + time, time);
  }

  private WriteOutcome write(String... lines) {
    return rig.write(String.join("\n", lines).replace('\'', '"'), null);
  }
}
