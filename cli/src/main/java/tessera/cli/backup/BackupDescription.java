package tessera.cli.backup;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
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
    @JsonInclude(Include.NON_DEFAULT) int generation) {
  /**
   * That of a cluster with one partition and no ancestors, which has neither of the last two
   * members.
   */
  static final int FIRST_FORMAT = 1;

  static final int FORMAT = 2;

  /** An ancestor, and the last seq that it passed on. */
  public record Inherited(
      @JsonProperty("cluster_id") @JsonFormat(shape = Shape.STRING) long clusterId,
      @JsonProperty("last_seq") long lastSeq) {}

  /** One of its files. The name is a {@link GroupImages.Name}. */
  public record File(String name, long bytes, long crc32c) {
    public File {
      if (!isName(name)) {
        throw new IllegalArgumentException(name + " is not the name of a node's file");
      }
    }

    /** Related clusters may use one name, so the checksum is part of it. */
    public String nameInRepository() {
      return "%s.%08x".formatted(name, crc32c);
    }

    static boolean isNameInRepository(String name) {
      return name.matches(".*\\.[0-9a-f]{8}") && isName(name.substring(0, name.lastIndexOf('.')));
    }

    private static boolean isName(String name) {
      return PartId.parse(GroupImages.Name.parse(name).own()).isPresent();
    }
  }

  public BackupDescription {
    if (format != FIRST_FORMAT && format != FORMAT) {
      throw new IllegalArgumentException("its format, " + format + ", is unknown");
    }
  }

  public long clusterId() {
    return Token.parse(token).clusterId();
  }

  static BackupDescription of(ObjectNode json) {
    json.putIfAbsent("ancestors", json.arrayNode());
    json.putIfAbsent("generation", json.numberNode(0));
    return BackupRepository.JSON.treeToValue(json, BackupDescription.class);
  }

  /** The same, as a backup of this generation. */
  BackupDescription in(int next) {
    return new BackupDescription(
        format, taken, snapshot, token, listings, epoch, position, files, ancestors, next);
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
