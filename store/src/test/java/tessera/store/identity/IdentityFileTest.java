package tessera.store.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.env.FileDisk;
import tessera.store.file.BadSectors;
import tessera.store.file.HeaderFormat;
import tessera.store.file.UnknownFormatException;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

class IdentityFileTest {
  private static final GroupId GROUP = GroupId.primaryOf(3);
  private static final int SLOT_BYTES = 56;

  @TempDir Path directory;

  @BeforeEach
  void join() throws IOException {
    open(
        identity -> {
          identity.join(7, GROUP);
          identity.renew(11);
          identity.promise(new Epoch(5));
        });
  }

  @Test
  void noDamagedByteChangesItsGroup() throws IOException {
    Path file = directory.resolve(IdentityFile.NAME);
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < SLOT_BYTES; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 3;
      Files.write(file, damaged);

      open(
          identity -> {
            assertThat(identity.groupId()).isEqualTo(GROUP);
            assertThat(identity.promised()).isEqualTo(new Epoch(5));
          });
    }
  }

  @Test
  void itsCountersOutlastTheLossOfEachBlockInTurn() throws IOException {
    open(
        identity -> {
          identity.noteProposal(new Epoch(5), 9);
          identity.fencePrimariesBefore(new Epoch(3));
        });
    Path file = directory.resolve(IdentityFile.NAME);
    for (int start : new int[] {0, BadSectors.BYTES, 0}) {
      byte[] bytes = Files.readAllBytes(file);
      Arrays.fill(bytes, start, Math.min(start + BadSectors.BYTES, bytes.length), (byte) 0);
      Files.write(file, bytes);

      open(
          identity -> {
            assertThat(identity.proposedRevision()).isEqualTo(9);
            assertThat(identity.oldestPrimary()).isEqualTo(new Epoch(3));
          });
    }
  }

  @Test
  void itJoinsNoOtherGroup() throws IOException {
    open(
        identity ->
            assertThatThrownBy(() -> identity.join(7, GROUP.withPartition(0)))
                .hasMessageContaining("another cluster or group"));
  }

  @Test
  void earlierReleasesRefuseItAndDoNotTakeItForDamaged() throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve(IdentityFile.NAME));

    assertThatThrownBy(() -> new HeaderFormat(0x44495354, 1, 3).decode(bytes))
        .isInstanceOf(UnknownFormatException.class);
  }

  private void open(Consumer<IdentityFile> use) throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      var identity = new IdentityFile(disk);
      use.accept(identity);
      identity.close();
    }
  }
}
