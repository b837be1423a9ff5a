package tessera.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.index.io.CorruptDataException;
import tessera.index.updates.PatchSet;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Part;
import tessera.store.part.PartId;

class LogRecordTest {
  private static final LogId PREVIOUS = new LogId(new Epoch(2), new LogPosition(300));
  private static final PartId SEGMENT = new PartId(PartId.Kind.SEGMENT, new Epoch(3), 1);
  private static final PatchSet PATCHES = new PatchSet(new byte[] {9, 0, -1});
  private static final Part LARGE = new Part(SEGMENT, 5L << 30, -1, false);

  @Test
  void everyEditComesBackAsItWasWritten() {
    List<Edit> edits =
        List.of(
            new Edit.Commit(
                1L << 40,
                (1L << 40) + 5,
                9,
                List.of(),
                Optional.empty(),
                List.of(new Edit.Removal(SEGMENT, new int[] {0, 7, 1 << 29})),
                List.of(new Edit.Patching(SEGMENT, PATCHES))),
            new Edit.Merge(List.of(SEGMENT), Optional.of(LARGE), new int[] {4, 5}, PATCHES),
            new Edit.Reclaim(new LogPosition(8), 3),
            new Edit.Configure(new Config("{\"é\":1}", Limits.DEFAULT)),
            new Edit.Lead(SeqJump.FIXED),
            new Edit.Lead(SeqJump.BY_EPOCH),
            new Edit.Group(new byte[] {1, 2}));
    for (Edit edit : edits) {
      LogRecord record = LogRecord.decode(encode(edit, List.of()).bytes());

      assertThat(record.edit()).usingRecursiveComparison().isEqualTo(edit);
      assertThat(record.previous()).isEqualTo(PREVIOUS);
      assertThat(record.id()).isEqualTo(new LogId(new Epoch(3), new LogPosition(301)));
      assertThat(record.knownCommitted()).isEqualTo(new LogPosition(299));
      assertThat(record.needs())
          .isEqualTo(edit instanceof Edit.Merge ? List.of(LARGE.blob()) : List.of());
    }
  }

  @Test
  void aRecordHasTheFirstVersionThatCanExpressIt() {
    assertThat(encode(new Edit.Lead(SeqJump.NONE), List.of()).bytes()).startsWith(1);
    assertThat(encode(new Edit.Lead(SeqJump.BY_EPOCH), List.of()).bytes()).startsWith(2);
  }

  @Test
  void anEarlierReleaseStopsAtTheRecordThatRaisesTheLogBeyondIt() {
    Config config = new Config("{}", Limits.DEFAULT);
    Edit second = new Edit.Configure(config.withFormats(new Formats(2, 2, 5, 2)));
    Edit third = new Edit.Configure(config.withFormats(new Formats(2, 3, 5, 3)));

    assertThat(encode(second, List.of()).bytes()).startsWith(1);
    assertThat(encode(third, List.of()).bytes()).startsWith(3);
  }

  @Test
  void anyChangeOrCutIsFound() {
    byte[] part = {1, 2, 3, 0, 0};
    Edit edit =
        new Edit.Merge(
            List.of(SEGMENT), Optional.of(Part.inline(SEGMENT, part)), new int[0], PatchSet.EMPTY);
    byte[] sound = encode(edit, List.of(part)).bytes();
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      byte[] cut = Arrays.copyOf(sound, at);
      for (byte[] bad : List.of(flipped, cut, Arrays.copyOf(cut, sound.length))) {
        assertThatThrownBy(() -> LogRecord.decode(bad)).isInstanceOf(CorruptDataException.class);
      }
    }
  }

  private static LogRecord encode(Edit edit, List<byte[]> parts) {
    return LogRecord.of(PREVIOUS, new Epoch(3), new LogPosition(299), edit, parts);
  }
}
