package tessera.store.recovery;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.MathUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.store.changes.ChangeHistory;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.checkpoint.GroupImages;
import tessera.store.checkpoint.Image;
import tessera.store.file.DataDirectory;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.keys.KeyRun;
import tessera.store.manifest.FollowState;
import tessera.store.manifest.IndexState;
import tessera.store.manifest.LogState;
import tessera.store.manifest.LostParts;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.RoundTerm;
import tessera.store.segment.ForeignIds;
import tessera.store.segment.StoredSegment;

/**
 * Makes the first state of one group of a new cluster, from a backup of any number of partitions.
 *
 * <p>Every group starts from the log's state in the group that ordered writes, and so all agree on
 * seqs and their epochs. A partition takes the segments that may have its ids, and deletes all
 * other ids from them. Nothing is indexed again, and merges free that room later.
 */
public final class Repartition {
  /**
   * An image, and the new ids of the parts that are taken from it. Groups use the same old ones.
   */
  private record Source(int partition, Image image, Map<String, PartId> taken) {
    Part renamed(Part part) {
      PartId id = taken.get(part.id().name());
      if (id == null) {
        throw new CorruptDataException(part.id().name(), "another group takes it");
      }
      return part.named(id);
    }
  }

  private final GroupId group;
  private final int oldPartitions;
  private final Epoch epoch;

  /** The ordering group's comes first. */
  private final List<Source> sources = new ArrayList<>();

  /** If the images may be of different rounds: one for each group, with at least its checkpoint. */
  private final List<Source> outlines = new ArrayList<>();

  /** The partitions' runs of keys that the backup has, as parts of the ordering group, by name. */
  private final Map<String, Part> lostKeys = new TreeMap<>();

  private long partsNamed;

  /** Takes the new cluster's first epoch, in which no leader makes parts. */
  public Repartition(GroupImages backup, GroupId group, Epoch epoch) {
    this(backup, group, epoch, /* isBestEffort= */ false);
  }

  /** The same, for any backup. The images of a best-effort one are first brought to one round. */
  public Repartition(GroupImages backup, GroupId group, Epoch epoch, boolean isBestEffort) {
    this.group = group;
    this.oldPartitions = backup.partitions().size();
    this.epoch = epoch;
    take(GroupId.NO_PARTITION, backup.ordering());
    if (oldPartitions > 1 && group.holdsListings()) {
      // Both partitions of an id are remainders of one hash.
      long divisor = MathUtil.gcd(oldPartitions, group.partitions());
      IntStream.range(0, oldPartitions)
          .filter(old -> old % divisor == group.partition() % divisor)
          .forEach(old -> take(old, backup.partitions().get(old)));
    }
    if (isBestEffort && oldPartitions > 1) {
      outlines.add(sources.getFirst());
      IntStream.range(0, oldPartitions)
          .forEach(old -> outlines.add(outlineOf(old, backup.partitions().get(old))));
      if (group.ordersWrites()) {
        IntStream.range(0, oldPartitions)
            .forEach(old -> takeKeys(old, backup.partitions().get(old)));
      }
    }
  }

  /** The backup's files that must be in the directory, each with the name that it has there. */
  public Map<String, String> files() {
    Map<String, String> files = new TreeMap<>();
    for (Source source : Stream.concat(sources.stream(), outlines.stream()).toList()) {
      source.taken.forEach(
          (name, id) ->
              files.put(new GroupImages.Name(source.partition, name).toString(), id.name()));
    }
    lostKeys.forEach((name, run) -> files.put(name, run.id().name()));
    return files;
  }

  Manifest read(DataDirectory directory) {
    AlignedImages aligned =
        outlines.isEmpty()
            ? null
            : new AlignedImages(
                outlines.stream()
                    .map(each -> CheckpointCodec.outlineOf(checkpointOf(each, directory)))
                    .toList());
    Manifest first = read(sources.getFirst(), directory, aligned);
    List<StoredSegment> segments = new ArrayList<>();
    List<StoredSegment> versions = new ArrayList<>();
    for (Source source : sources) {
      Manifest state =
          source.partition == GroupId.NO_PARTITION ? first : read(source, directory, aligned);
      if (state.round() != first.round() || state.seq() != first.seq()) {
        throw new IllegalArgumentException("the backup's images are not of one round");
      }
      segments.addAll(ownShares(state.segments(), source));
      versions.addAll(ownShares(state.versions(), source));
    }
    return new Manifest(
        logState(
            first, aligned == null ? first.seq() : aligned.lastSeq(), keysOf(first, directory)),
        first.settings(),
        new IndexState(
            segments,
            versions,
            first.deletesKeptFromMillis(),
            // Another partition's ids would look like deletes.
            ChangeHistory.startingAt(first.seq()),
            /* prepared= */ null));
  }

  private Source outlineOf(int partition, Image image) {
    return sources.stream()
        .filter(source -> source.partition == partition)
        .findAny()
        .orElseGet(
            () ->
                new Source(
                    partition,
                    image,
                    Map.of(
                        image.blobs().getLast().name(),
                        new PartId(PartId.Kind.IMAGE, epoch, ++partsNamed))));
  }

  private void take(int partition, Image image) {
    Map<String, PartId> taken = new TreeMap<>();
    for (Blob blob : image.blobs()) {
      PartId.Kind kind = PartId.parse(blob.name()).orElseThrow().kind();
      boolean isTaken =
          switch (kind) {
            // An open round is dropped, but its image cannot be read without its parts.
            case IMAGE, PREPARED, CHANGES -> true;
            case KEYS -> group.ordersWrites() && partition == GroupId.NO_PARTITION;
            case SEGMENT, VERSIONS, IDS -> group.holdsListings();
          };
      if (isTaken) {
        taken.put(blob.name(), new PartId(kind, epoch, ++partsNamed));
      }
    }
    sources.add(new Source(partition, image, taken));
  }

  private void takeKeys(int partition, Image image) {
    for (Blob blob : image.blobs()) {
      if (PartId.parse(blob.name()).orElseThrow().kind() == PartId.Kind.KEYS) {
        var id = new PartId(PartId.Kind.KEYS, epoch, ++partsNamed);
        lostKeys.put(
            new GroupImages.Name(partition, blob.name()).toString(),
            new Part(id, blob.lengthBytes(), (int) blob.checksum(), /* inline= */ false));
      }
    }
  }

  private List<KeyRun> keysOf(Manifest first, DataDirectory directory) {
    return Stream.concat(
            first.keyRuns().stream()
                .map(run -> new KeyRun(sources.getFirst().renamed(run.part()), run.extent())),
            lostKeys.values().stream()
                .map(run -> new KeyRun(run, run.at(directory.open(run.id().name()), 0))))
        .toList();
  }

  /**
   * Rounds are counted afresh. Later seqs start in the new cluster's epoch, so that no forced
   * recovery seems to lie before its first round.
   */
  private LogState logState(Manifest first, long seq, List<KeyRun> keyRuns) {
    List<RoundTerm> roundTerms =
        group.isPartitioned() ? List.of(new RoundTerm(epoch, seq + 1)) : List.of();
    return new LogState(
        first.id(),
        seq,
        first.turnoverBytes(),
        first.servedMillis(),
        first.reclaimed(),
        first.history().withRoundsAfresh(first.id(), seq, roundTerms),
        Optional.empty(),
        keyRuns,
        /* round= */ 0,
        List.of(),
        first.log().keyLosses(),
        first.log().offsets(),
        FollowState.NONE);
  }

  private Manifest read(Source source, DataDirectory directory, @Nullable AlignedImages aligned) {
    Set<String> leftOut =
        source.image.blobs().stream()
            .map(Blob::name)
            .filter(each -> !source.taken.containsKey(each))
            .collect(Collectors.toSet());
    Manifest state =
        CheckpointCodec.readImage(
            checkpointOf(source, directory),
            part -> part.at(directory.open(source.renamed(part).id().name()), 0),
            new LostParts(
                part ->
                    leftOut.contains(part.name())
                        || (part.kind() == PartId.Kind.KEYS
                            && source.partition != GroupId.NO_PARTITION)));
    return aligned == null
        ? state
        : aligned.align(state, new GroupId(source.partition, oldPartitions));
  }

  private static MemorySegment checkpointOf(Source source, DataDirectory directory) {
    String name =
        Objects.requireNonNull(source.taken.get(source.image.blobs().getLast().name())).name();
    return CheckpointCodec.verify(directory.open(name))
        .orElseThrow(() -> new CorruptDataException(name, "wrong checksum"))
        .bytes();
  }

  private List<StoredSegment> ownShares(List<StoredSegment> family, Source source) {
    return family.stream()
        .map(each -> group.partitions() == oldPartitions ? each : withoutOthers(each, source))
        .filter(each -> each.live().liveCount() > 0)
        .map(
            each ->
                new StoredSegment(
                    source.renamed(each.part()), each.extent(), each.live(), each.editions()))
        .toList();
  }

  /**
   * A listing that 0.4.0 misplaced may be the only copy of a write, or may have been deleted since.
   * Dividing anew would drop it, or bring it back, or put one id in a partition twice. A misplaced
   * version has never judged a write, and is dropped.
   */
  private StoredSegment withoutOthers(StoredSegment segment, Source source) {
    int[] misplaced =
        oldPartitions == 1
            ? new int[0]
            : ForeignIds.positionsIn(segment, new GroupId(source.partition, oldPartitions));
    if (misplaced.length > 0 && segment.id().kind() == PartId.Kind.SEGMENT) {
      throw new IllegalArgumentException(
          "the backup's partition %d holds listings of others. Restore it with %d partitions, mend them as docs/partitions.md says, and take another backup"
              .formatted(source.partition, oldPartitions));
    }
    StoredSegment placed = segment.delete(misplaced);
    if (segment.id().kind() == PartId.Kind.VERSIONS
        && oldPartitions > 1
        && !source.equals(sources.get(1))) {
      placed = placed.delete(ForeignIds.sharedPositionsIn(placed)); // The first has them all.
    }
    boolean areAllOwn = oldPartitions % group.partitions() == 0;
    return areAllOwn ? placed : placed.delete(ForeignIds.positionsIn(placed, group));
  }
}
