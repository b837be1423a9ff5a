package tessera.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.store.Token;
import tessera.store.log.Epoch;

/** A restore must open above all that the directory knows of, whatever the clock shows. */
class ShelfTest {
  private static final Instant TAKEN = Instant.parse("2027-01-05T00:00:00Z");
  private static final Instant LATER = TAKEN.plusSeconds(3600);

  @TempDir Path directory;

  @Test
  void aClockThatIsRightGivesTheEpoch() throws IOException {
    Shelf shelf = withBackup(3);
    shelf.noteRestore(shelf.epochOfRestore(TAKEN));

    assertThat(shelf.epochOfRestore(LATER).value()).isEqualTo(LATER.toEpochMilli());
  }

  @Test
  void theTimeIsNeverBeforeTheNewestBackup() throws IOException {
    assertThat(withBackup(3).epochOfRestore(Instant.ofEpochSecond(5)).value())
        .isBetween(TAKEN.toEpochMilli(), TAKEN.plusSeconds(6).toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresFromCopiesOfOneDirectoryDifferThoughTheClockIsBehind(boolean restoredBefore)
      throws IOException {
    Shelf shelf = withBackup(restoredBefore ? TAKEN.toEpochMilli() - 5_000 : 3);
    Instant slow = TAKEN.minusSeconds(3600);

    assertThat(shelf.epochOfRestore(slow.plusSeconds(10)).value())
        .isGreaterThan(shelf.epochOfRestore(slow).value() + 5_000);
    Set<Epoch> underAStoppedClock = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      underAStoppedClock.add(shelf.epochOfRestore(slow));
    }
    assertThat(underAStoppedClock).hasSizeGreaterThan(10);
  }

  @Test
  void aBackupWhoseClockWasFastPutsNoRestoreAboveALaterOne() throws IOException {
    Shelf shelf = withBackup(3);

    assertThat(shelf.epochOfRestore(TAKEN.minusSeconds(300)).value())
        .isLessThan(shelf.epochOfRestore(LATER).value());
  }

  @Test
  void restoresUnderAStoppedClockKeepRising() throws IOException {
    Shelf shelf = withBackup(3);
    Epoch last = shelf.epochOfRestore(LATER);
    for (int i = 0; i < 3; i++) {
      shelf.noteRestore(last);
      Epoch next = shelf.epochOfRestore(TAKEN);
      assertThat(next.value() - last.value()).isGreaterThan(1_000_000_000);
      last = next;
    }
  }

  @Test
  void aBackupOfARestoredClusterCountsAsItsNoteWould() throws IOException {
    withBackup(3);

    assertThat(withBackup(LATER.toEpochMilli()).epochOfRestore(TAKEN).value())
        .isGreaterThan(LATER.toEpochMilli());
  }

  private Shelf withBackup(long epoch) throws IOException {
    String token = new Token(7, new Epoch(epoch), epoch).encode();
    var image = new Description.File("image-" + epoch + "-1", 0, 0);
    var backup =
        new Description(
            Description.FORMAT, TAKEN.toString(), epoch, token, 0, epoch, 1, List.of(image));
    Files.write(
        directory.resolve("backup-" + epoch + ".json"), Shelf.JSON.writeValueAsBytes(backup));
    return new Shelf(directory);
  }
}
