package tessera.cli.backup;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.store.checkpoint.GroupImages;
import tessera.store.checkpoint.Image;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tools.jackson.databind.node.ObjectNode;

/**
 * One backup, as its JSON file has it.
 *
 * @param taken when it began, in RFC 3339
 * @param epoch with {@code position}, the last record of the log that it has
 * @param ancestors the clusters that its own descends from
 * @param generation counts from 0 the clusters that have been backed up into its directory
 * @param run the id of the {@link LastRun run} that took it to an object store, or empty
 * @param bestEffort whether it has just what some nodes had, and so may lack acknowledged writes
 * @param firstTornSeq some partition lacks the batches from this seq on, unless it is 0
 */
public record BackupDescription(
    int format,
    String taken,
    long snapshot,
    String token,
    long listings,
    long epoch,
    long position,
    List<File> files,
    @JsonInclude(Include.NON_EMPTY) List<Inherited> ancestors,
    @JsonInclude(Include.NON_DEFAULT) int generation,
    @JsonInclude(Include.NON_EMPTY) String run,
    @JsonProperty("best_effort") @JsonInclude(Include.NON_DEFAULT) boolean bestEffort,
    @JsonProperty("first_torn_seq") @JsonInclude(Include.NON_DEFAULT) long firstTornSeq) {
  /** A backup has the lowest format that can describe it. This one ends with the files. */
  static final int FIRST_FORMAT = 1;

  /** Adds partitions, ancestors and generations. */
  static final int SECOND_FORMAT = 2;

  /** Adds folders, the run and best-effort backups. */
  static final int THIRD_FORMAT = 3;

  /** Has files of log format 6. */
  static final int FOURTH_FORMAT = 4;

  /** Has files of log format 7, and is the newest that is read. */
  static final int FORMAT = 5;

  /** What the name of every folder begins with. */
  static final String FOLDERS = "files/";

  private static final String FOLDER = FOLDERS + "[0-9a-f]{16}/";

  /** An ancestor, and the last seq that it passed on. */
  public record Inherited(
      @JsonProperty("cluster_id") @JsonFormat(shape = Shape.STRING) long clusterId,
      @JsonProperty("last_seq") long lastSeq) {}

  /**
   * One of its files.
   *
   * @param name a {@link GroupImages.Name}
   * @param folder where it lies in the repository. It is empty, or ends in a slash.
   */
  public record File(
      String name, long bytes, long crc32c, @JsonInclude(Include.NON_EMPTY) String folder) {
    public File {
      if (!isName(name) || !(folder.isEmpty() || folder.matches(FOLDER))) {
        throw new IllegalArgumentException(folder + name + " is not the name of a node's file");
      }
    }

    /** Related clusters may use one name, so the checksum is part of it. */
    public String nameInRepository() {
      return "%s%s.%08x".formatted(folder, name, crc32c);
    }

    static boolean isNameInRepository(String path) {
      String name = path.replaceFirst("^" + FOLDER, "");
      return name.matches(".*\\.[0-9a-f]{8}") && isName(name.substring(0, name.lastIndexOf('.')));
    }

    private File in(String other) {
      return new File(name, bytes, crc32c, other);
    }

    private static boolean isName(String name) {
      return PartId.parse(GroupImages.Name.parse(name).own()).isPresent();
    }
  }

  public BackupDescription {
    if (format < FIRST_FORMAT || format > FORMAT) {
      throw new IllegalArgumentException("its format, " + format + ", is unknown");
    }
  }

  public long clusterId() {
    return Token.parse(token).clusterId();
  }

  static BackupDescription of(ObjectNode json) {
    json.putIfAbsent("ancestors", json.arrayNode());
    json.putIfAbsent("generation", json.numberNode(0));
    json.putIfAbsent("run", json.stringNode(""));
    json.putIfAbsent("best_effort", json.booleanNode(false));
    json.putIfAbsent("first_torn_seq", json.numberNode(0));
    json.path("files").forEach(file -> file.asObject().putIfAbsent("folder", json.stringNode("")));
    return BackupRepository.JSON.treeToValue(json, BackupDescription.class);
  }

  /** The same, as a backup of this generation. */
  BackupDescription in(int next) {
    return new BackupDescription(
        format,
        taken,
        snapshot,
        token,
        listings,
        epoch,
        position,
        files,
        ancestors,
        next,
        run,
        bestEffort,
        firstTornSeq);
  }

  /** The same, with those of these files that it has, and the others in the run's folder. */
  BackupDescription placedBy(String runId, List<File> reusable) {
    Map<File, File> shared = new HashMap<>();
    reusable.forEach(file -> shared.put(file.in(""), file));
    List<File> placed =
        files.stream()
            .map(file -> shared.getOrDefault(file, file.in(FOLDERS + runId + "/")))
            .toList();
    return new BackupDescription(
        Math.max(format, THIRD_FORMAT),
        taken,
        snapshot,
        token,
        listings,
        epoch,
        position,
        placed,
        ancestors,
        generation,
        runId,
        bestEffort,
        firstTornSeq);
  }

  /** If it only repeats that backup, it stays readable for whoever could read that one. */
  BackupDescription after(BackupDescription last) {
    return files.equals(last.files)
        ? new BackupDescription(
            last.format,
            taken,
            snapshot,
            token,
            listings,
            epoch,
            position,
            files,
            ancestors,
            generation,
            last.run,
            bestEffort,
            firstTornSeq)
        : this;
  }

  /** The ids of its cluster's ancestors, and that cluster's own. */
  List<Long> lineage() {
    return Stream.concat(ancestors.stream().map(Inherited::clusterId), Stream.of(clusterId()))
        .toList();
  }

  /** Whether another backup is of this one's cluster, or of what that has inherited. */
  boolean sharesHistoryWith(BackupDescription other) {
    return other.clusterId() == clusterId()
        || ancestors.stream()
            .anyMatch(
                each -> each.clusterId == other.clusterId() && other.snapshot <= each.lastSeq);
  }

  public long bytes() {
    return files.stream().mapToLong(File::bytes).sum();
  }

  public int partitions() {
    return GroupImages.of(image()).partitions().size();
  }

  public Image image() {
    return new Image(
        new LogId(new Epoch(epoch), new LogPosition(position)),
        files.stream().map(file -> new Blob(file.name, file.bytes, file.crc32c)).toList());
  }
}
