package tessera.store.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.io.CorruptDataException;
import tessera.index.updates.PatchSet;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Jobs;
import tessera.store.part.MergeChanges;
import tessera.store.segment.CatchUpRound;

/** A round that a start finds is applied before any record has given its checksum. */
class SealedFileTest {
  private static final CatchUpRound ROUND = new CatchUpRound(7, 0);

  private final ThreadLoop loop = new ThreadLoop("rounds");
  private FileDisk disk;
  private DataDirectory directory;
  private byte[] round;
  private int made;

  @BeforeEach
  void open(@TempDir Path path) throws IOException {
    disk = FileDisk.open(path);
    directory = new DataDirectory(disk, new Jobs(loop));
    Iterator<MergeChanges> pieces = List.of(deletes(1), deletes(2), MergeChanges.NONE).iterator();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ROUND.write(bytes, pieces::next);
    round = bytes.toByteArray();
  }

  @AfterEach
  void close() {
    directory.close();
    disk.close();
    loop.close();
  }

  @Test
  void aSoundRoundIsBelieved() {
    assertThat(find(round).round()).isEqualTo(ROUND);
  }

  @Test
  void aRoundWithAChangedByteIsNot() {
    for (int at = 0; at < round.length; at += 37) {
      byte[] damaged = round.clone();
      damaged[at] = (byte) ~damaged[at];
      assertThatThrownBy(() -> find(damaged), "byte %d", at)
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void norIsOneWithASectorThatWasNeverWritten() {
    for (int at = 0; at + 512 < round.length; at += 512) {
      byte[] torn = round.clone();
      Arrays.fill(torn, at, at + 512, (byte) 0);
      assertThatThrownBy(() -> find(torn), "byte %d", at).isInstanceOf(CorruptDataException.class);
    }
  }

  private SealedFile find(byte[] bytes) {
    DataFile file = directory.create("changes-1-" + ++made);
    file.write(0, bytes);
    return SealedFile.sealUnnamed(file, directory);
  }

  private static MergeChanges deletes(long seed) {
    int[] docs = new Random(seed).ints(1000, 0, 1_000_000).distinct().sorted().toArray();
    return new MergeChanges(docs, PatchSet.EMPTY);
  }
}
