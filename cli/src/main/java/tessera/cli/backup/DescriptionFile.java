package tessera.cli.backup;

import static tools.jackson.databind.SerializationFeature.INDENT_OUTPUT;

import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.Refusal;
import tessera.store.file.Checksums;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tessera.store.part.PartId;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The file of one {@link BackupDescription}.
 *
 * @param generation is in the name too, so that a damaged one keeps its place among the others
 * @param number counts from 1 the backups of one snapshot. Those differ by what takes no seq, such
 *     as a change of the limits or a rise of the formats.
 */
record DescriptionFile(int generation, long snapshot, int number) {
  private static final Pattern NAME =
      Pattern.compile(
          "backup-(?:g([1-9][0-9]{0,8})-)?(0|[1-9][0-9]{0,17})(?:-([2-9]|[1-9][0-9]{1,8}))?\\.json");
  private static final String CHECKSUM = "checksum";

  static Optional<DescriptionFile> named(String name) {
    Matcher match = NAME.matcher(name);
    if (!match.matches() || name.equals(EarlierReleaseGuard.NAME)) {
      return Optional.empty();
    }
    int generation = match.group(1) == null ? 0 : Integer.parseInt(match.group(1));
    int number = match.group(3) == null ? 1 : Integer.parseInt(match.group(3));
    return Optional.of(new DescriptionFile(generation, Long.parseLong(match.group(2)), number));
  }

  String name() {
    return "backup-"
        + (generation == 0 ? "" : "g" + generation + "-")
        + snapshot
        + (number == 1 ? "" : "-" + number)
        + ".json";
  }

  static byte[] encode(BackupDescription backup) {
    ObjectNode json = BackupRepository.JSON.valueToTree(backup);
    return BackupRepository.JSON.writeValueAsBytes(json.put(CHECKSUM, checksumOf(backup)));
  }

  /** Gives nothing if the file is damaged, or is no backup's. */
  Optional<BackupDescription> read(BackupStorage storage) throws IOException {
    try (InputStream in = storage.open(name())) {
      JsonNode json = BackupRepository.JSON.readTree(in.readAllBytes());
      BackupDescription backup = BackupDescription.of(json.asObject());
      return Optional.of(backup)
          .filter(_ -> !json.has(CHECKSUM) || json.get(CHECKSUM).asLong() == checksumOf(backup))
          .filter(this::agreesWithItself);
    } catch (JacksonException | Refusal | DateTimeException | IllegalArgumentException damaged) {
      return Optional.empty();
    } catch (IOException failure) {
      BackupRepository.requireDamage(failure);
      return Optional.empty();
    }
  }

  /** Earlier releases wrote no checksum, but nearly all that a restore reads is said twice. */
  private boolean agreesWithItself(BackupDescription backup) {
    var epoch = new Epoch(backup.epoch());
    var _ = Instant.parse(backup.taken());
    String image = new PartId(PartId.Kind.IMAGE, epoch, backup.position()).name();
    return backup.generation() == generation
        && backup.snapshot() == snapshot
        && Token.parse(backup.token()).seq() == snapshot
        && !backup.files().isEmpty()
        && backup.files().getLast().name().equals(image);
  }

  private static long checksumOf(BackupDescription backup) {
    byte[] bytes = BackupRepository.JSON.writer().without(INDENT_OUTPUT).writeValueAsBytes(backup);
    return Integer.toUnsignedLong(Checksums.of(bytes, bytes.length));
  }
}
