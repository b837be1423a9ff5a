package tessera.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.cli.backup.BackupDescription;
import tessera.cli.backup.BackupRepository;
import tessera.cli.backup.PartitionCheck;
import tessera.store.id.GroupId;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A backup of 0.4.0 that has partition 1 twice, and no partition 0. */
class MixedUpBackupTest {
  private final StringWriter printed = new StringWriter();
  @TempDir Path shelf;

  @BeforeEach
  void unpack() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("../fixtures/0.4.0/partitioned.zip"));
        Stream<Path> files = Files.list(zip.getPath("backup"))) {
      for (Path file : files.toList()) {
        Files.copy(file, shelf.resolve(file.getFileName().toString()));
      }
    }
  }

  @Test
  void verifyNamesThePartitionThatIsMissing() throws IOException {
    assertThat(verify()).isZero();
    mixUp();
    assertThat(verify()).isOne();
    assertThat(printed.toString()).contains("lacks partition 0, and has the files of partition 1");
  }

  @Test
  void aPartitionThatIsOfAnotherSnapshotIsNamed() throws IOException {
    BackupDescription real = new BackupRepository(shelf).backups().getFirst();
    var later =
        new BackupDescription(
            real.format(),
            real.taken(),
            real.snapshot() + 1,
            real.token(),
            real.listings(),
            real.epoch(),
            real.position(),
            real.files(),
            real.ancestors(),
            real.generation(),
            real.run(),
            real.bestEffort(),
            real.firstTornSeq());

    assertThat(PartitionCheck.objection(new BackupRepository(shelf), later))
        .hasValueSatisfying(why -> assertThat(why).contains("partition 0 as of another snapshot"));
  }

  @Test
  void itIsNotRestored(@TempDir Path data) throws IOException {
    mixUp();
    var options = new RestoreOptions();
    options.from = new BackupRepository(shelf);
    var plan = options.plan(7, GroupId.primaryOf(2), 1);
    assertThatThrownBy(() -> options.restore(plan, "a", data, new PrintWriter(printed)))
        .hasMessageContaining("lacks partition 0");
  }

  private int verify() {
    return Main.commandLine()
        .setOut(new PrintWriter(printed))
        .setErr(new PrintWriter(printed))
        .execute("backup", "verify", "--dir", shelf.toString());
  }

  private void mixUp() throws IOException {
    BackupRepository.Entry entry = new BackupRepository(shelf).contents().readable().getFirst();
    Path description = shelf.resolve(entry.name());
    ObjectNode json = JsonMapper.shared().readTree(description).asObject();
    json.remove("checksum");
    ArrayNode files = json.putArray("files");
    for (BackupDescription.File file : entry.backup().files()) {
      if (file.name().startsWith("p1-")) {
        var twin =
            new BackupDescription.File(
                file.name().replace("p1-", "p0-"), file.bytes(), file.crc32c(), "");
        Files.copy(
            shelf.resolve(file.nameInRepository()),
            shelf.resolve(twin.nameInRepository()),
            REPLACE_EXISTING);
        files.addPOJO(twin);
      }
      if (!file.name().startsWith("p0-")) {
        files.addPOJO(file);
      }
    }
    JsonMapper.shared().writeValue(description, json);
  }
}
