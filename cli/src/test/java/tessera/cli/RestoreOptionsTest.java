package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.cli.backup.BackupRepository;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Token;

class RestoreOptionsTest {
  @Test
  void aFailedRestoreLeavesALinkToANewDiskAsItWas(@TempDir Path directory) throws IOException {
    var options = new RestoreOptions();
    Path shelf = Files.createDirectory(directory.resolve("backups"));
    options.from = new BackupRepository(shelf);
    Files.writeString(shelf.resolve("image-1-1.00000001"), "rot");
    Files.writeString(
        shelf.resolve("backup-1.json"),
        """
        {"format": 1, "taken": "2027-01-05T00:00:00Z", "snapshot": 1, "token": "%s", "listings": 0,
         "epoch": 1, "position": 1, "files": [{"name": "image-1-1", "bytes": 3, "crc32c": 1}]}
        """
            .formatted(new Token(7, new Epoch(1), 1).encode()));
    Path disk = Files.createDirectories(directory.resolve("disk/lost+found")).getParent();
    Path data = Files.createSymbolicLink(directory.resolve("data"), disk);

    assertThatIOException()
        .isThrownBy(
            () ->
                options.restore(
                    options.plan(7, GroupId.SOLE, 1),
                    "a",
                    data,
                    new PrintWriter(Writer.nullWriter())))
        .withMessageContaining("fails its checksum");
    assertThat(data).isSymbolicLink();
    assertThat(disk.toFile().list()).containsExactly("lost+found");
  }
}
