package tessera.store.repair;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.checkpoint.GroupImages;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.FileLease;
import tessera.store.id.GroupId;
import tessera.store.identity.IdentityFile;
import tessera.store.log.LogGap;
import tessera.store.log.LogRecovery;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.part.RepairUnit;

/**
 * Finds which pieces are damaged, and repairs each from a peer's copy. A copy is gathered in a
 * scratch file and verified whole. Only then are the bytes that differ written over the piece,
 * where it lies: they are the bytes that it always should have had, so no reader, mapping or
 * manifest has to change, and a crash part-way leaves it no worse.
 *
 * <p>As {@link Blobs} it holds all but the damaged pieces, takes one of those at a time, and lets
 * peers read any piece, sound or not.
 */
public final class Repairer implements Blobs {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);

  /** A disk that fails one read in five passes so many less than once in a million tries. */
  private static final int TRIAL_READS = 64;

  /** What a log lacks that has nothing to start from. */
  public static final Blob CHECKPOINT = new Blob("checkpoint", 0, 0);

  /** The pieces that are this node's own, so that no peer has them. */
  public static final List<Blob> OWN_FILES =
      List.of(CHECKPOINT, new Blob(LogRecovery.HOLE, 0, 0), new Blob(IdentityFile.NAME, 0, 0));

  private final StoreContext context;
  private final Disk disk;
  private final RepairMarkers markers;
  private final BlobStore blobs;
  private final Supplier<ExpectedData> expected;
  private final Set<RepairUnit> damaged = new LinkedHashSet<>();
  private final Set<String> examining = new HashSet<>();
  private @Nullable LogGap gap;

  /** If not, it is a damaged record whose checksum may be wrong too. */
  private boolean isGapWanted;

  private final Set<String> unreadable = new HashSet<>();
  private @Nullable Copy copy;
  private @Nullable Blob lostOwnFile;
  private long damagedCopies;
  private boolean writing;
  private long reports;
  private boolean examiningAgain;

  private static final class Copy {
    final RepairUnit piece;
    final DataFile file;
    final FileLease lease;
    long receivedBytes;

    Copy(RepairUnit piece, DataFile file) {
      this.piece = piece;
      this.file = file;
      this.lease = new FileLease(List.of(file));
    }
  }

  public Repairer(
      StoreContext context, Disk disk, BlobStore blobs, Supplier<ExpectedData> expected) {
    this.context = context;
    this.disk = disk;
    this.markers = new RepairMarkers(disk);
    this.blobs = blobs;
    this.expected = expected;
  }

  /** Verifies, off the loop, every piece that the report could be about. */
  public void examine(CorruptDataException report) {
    reports++;
    String source = report.source();
    if (examining.add(source)) {
      List<RepairUnit> suspects = suspects(source);
      context
          .jobs()
          .runOrDie(
              Lane.COPY,
              filesOf(suspects),
              () -> unsound(suspects),
              found -> {
                examining.remove(source);
                damaged.addAll(found);
                expected.get().restoreOwnBytes(filesOf(suspects));
              });
    }
  }

  /** As {@link #examine}, before it returns. Gives whether there is anything to repair. */
  public boolean examineNow(CorruptDataException report) {
    damaged.addAll(unsound(suspects(report.source())));
    gap = expected.get().gap().orElse(null);
    isGapWanted = gap != null && gap.blob().name().equals(report.source());
    return isGapWanted || !damaged.isEmpty();
  }

  /** Notes that the log cannot be recovered, though no piece that a peer could send is damaged. */
  public void lackOwnFile(CorruptDataException report) {
    lostOwnFile =
        OWN_FILES.stream()
            .filter(file -> file.name().equals(report.source()))
            .findAny()
            .orElse(CHECKPOINT);
  }

  /** How many of the copies that peers have sent were damaged too. */
  public long damagedCopies() {
    return damagedCopies;
  }

  /**
   * Verifies the damaged pieces again, since a disk may fail reads only for a while. It {@linkplain
   * #isExamining is examining} meanwhile.
   *
   * @param done told whether the disk reads what has just been written. If not, what it says of any
   *     piece or copy shows nothing, and a new log could not be read either.
   */
  public void examineAgain(Consumer<Boolean> done) {
    List<RepairUnit> suspects = List.copyOf(damaged);
    List<DataFile> uses = new ArrayList<>(filesOf(suspects));
    Optional<DataFile> trial = scratchIfRoom();
    trial.ifPresent(uses::add);
    examiningAgain = true;
    Consumer<Boolean> ended =
        reads -> {
          examiningAgain = false;
          trial.ifPresent(context.directory()::discard);
          done.accept(reads);
        };
    context
        .jobs()
        .run(
            Lane.COPY,
            uses,
            () ->
                trial.map(Repairer::readsBack).orElse(true)
                    ? Optional.of(soundAndSynced(suspects))
                    : Optional.<List<RepairUnit>>empty(),
            sound -> {
              sound.ifPresent(found -> found.forEach(damaged::remove));
              ended.accept(sound.isPresent());
            },
            failure -> {
              context.absorb(failure);
              ended.accept(true);
            });
  }

  private Optional<DataFile> scratchIfRoom() {
    try {
      return Optional.of(context.directory().createScratch());
    } catch (DiskFullException full) {
      context.absorb(full);
      return Optional.empty();
    }
  }

  /** A disk with no room for the trial is trusted. */
  private static boolean readsBack(DataFile trial) {
    try {
      trial.write(0, new byte[1]);
      IntStream.range(0, TRIAL_READS).forEach(_ -> trial.probe(0));
      return true;
    } catch (DiskFullException full) {
      return true;
    } catch (CorruptDataException unreadable) {
      return false;
    }
  }

  /** A repair that ran out of room may have left one sound only in the cache. */
  private static List<RepairUnit> soundAndSynced(List<RepairUnit> pieces) {
    List<RepairUnit> sound = pieces.stream().filter(piece -> piece.extent().isSound()).toList();
    filesOf(sound).forEach(DataFile::sync);
    return sound;
  }

  /** Whether {@link #wanted} may yet change without a peer. */
  public boolean isExamining() {
    return examiningAgain || !examining.isEmpty();
  }

  /** The damaged pieces that the store still has a use for. */
  public List<Blob> wanted() {
    if (lostOwnFile != null) {
      return List.of(lostOwnFile);
    }
    if (!damaged.isEmpty()) {
      damaged.retainAll(new HashSet<>(expected.get().pieces()));
    }
    if (copy != null && !writing && !damaged.contains(copy.piece)) {
      dropCopy();
    }
    return Stream.concat(
            Stream.ofNullable(gap).filter(_ -> isGapWanted).map(LogGap::blob),
            damaged.stream().map(RepairUnit::blob))
        .toList();
  }

  /**
   * What to ask peers for, in this order: a record that none knows by its checksum may have
   * another.
   */
  public List<Blob> worthAsking() {
    return Stream.concat(wanted().stream(), Stream.ofNullable(gap).map(LogGap::blob))
        .filter(piece -> !OWN_FILES.contains(piece))
        .distinct()
        .toList();
  }

  /**
   * Repairs a piece from a backup's file that an operator has put in the directory, which it then
   * removes. It {@linkplain #isExamining is examining} meanwhile.
   */
  public void lookInDirectory(GroupId group) {
    for (Blob blob : wanted()) {
      String name = "%s.%08x".formatted(GroupImages.Name.of(group, blob.name()), blob.checksum());
      Optional<DataFile> found = writing ? Optional.empty() : wholeFile(name, blob.lengthBytes());
      if (found.isPresent() && findDamaged(blob).isPresent()) {
        dropCopy();
        copy = new Copy(findDamaged(blob).orElseThrow(), found.get());
        copy.receivedBytes = blob.lengthBytes();
        examining.add(name);
        write(blob, new byte[0], () -> examining.remove(name));
      }
    }
  }

  /** One that is still being copied in is left alone, and so is one that cannot be read. */
  private Optional<DataFile> wholeFile(String name, long lengthBytes) {
    try {
      Optional<Disk.File> file = disk.openToRead(name);
      if (file.isPresent() && file.get().length() == lengthBytes) {
        return Optional.of(context.directory().adopt(name, file.get()));
      }
      file.ifPresent(Disk.File::close);
    } catch (UncheckedIOException refused) {
      if (unreadable.add(name)) {
        LOG.error("Let this node's user read {}: {}", name, String.valueOf(refused.getCause()));
      }
    }
    return Optional.empty();
  }

  /** How often damage has been reported, whether or not it has been repaired since. */
  public long reports() {
    return reports;
  }

  /** See {@link ExpectedData#doWithout}. The pieces leave {@link #wanted} a little later. */
  public boolean doWithout() {
    return expected.get().doWithout(damaged);
  }

  /** Forgets all damage, because the store has given up what it was in. */
  public void forget() {
    damaged.clear();
    lostOwnFile = null;
    gap = null;
    dropCopy();
  }

  @Override
  public boolean holds(Blob blob) {
    return !isGap(blob) && findDamaged(blob).isEmpty();
  }

  @Override
  public void read(Blob blob, long offset, int length, Consumer<Optional<byte[]>> done) {
    if (blobs.serves(blob, offset + length)) {
      blobs.read(blob, offset, length, done);
      return;
    }
    Optional<LogGap.Span> span = LogGap.Span.parse(blob.name());
    if (span.isPresent()) {
      describe(span.get(), done);
      return;
    }
    Optional<Extent> found = expected.get().offered(blob).map(RepairUnit::extent);
    blobs.read(found.orElse(null), offset, length, done);
  }

  @Override
  public long received(Blob blob) {
    return copy != null && copy.piece.blob().equals(blob) ? copy.receivedBytes : 0;
  }

  @Override
  public void write(Blob blob, byte[] bytes, Runnable done) {
    if (gap != null && isGap(blob)) {
      frame(gap, bytes);
      context.jobs().later(done);
      return;
    }
    Copy target = writing ? null : copyOf(blob);
    if (target == null) {
      context.jobs().later(done);
      return;
    }
    long offset = target.receivedBytes;
    target.receivedBytes += bytes.length;
    boolean last = target.receivedBytes >= blob.lengthBytes();
    // Repairing a record repairs the parts inside it, and the other way round.
    List<RepairUnit> affected = last ? List.copyOf(damaged) : List.of();
    List<DataFile> uses = new ArrayList<>(filesOf(affected));
    uses.add(target.file);
    writing = true;
    context
        .jobs()
        .run(
            Lane.COPY,
            uses,
            () -> {
              if (bytes.length > 0) {
                target.file.write(offset, bytes);
              }
              if (last) {
                overwrite(target.piece, target.file);
              }
              return affected.stream()
                  .filter(
                      piece ->
                          piece.extent().file() == target.piece.extent().file()
                              && piece.extent().isSound())
                  .toList();
            },
            repaired -> {
              writing = false;
              repaired.forEach(
                  piece -> LOG.info("Mended {} from a peer's copy", piece.blob().name()));
              repaired.forEach(damaged::remove);
              if (last) {
                dropCopy();
              }
              done.run();
            },
            failure -> {
              writing = false;
              dropCopy();
              if (failure instanceof CorruptDataException) {
                damagedCopies++;
                LOG.warn(
                    "A peer's copy of {} is damaged too, or this disk cannot read it", blob.name());
              } else {
                context.absorb(failure);
              }
              done.run();
            });
  }

  private void describe(LogGap.Span span, Consumer<Optional<byte[]>> done) {
    List<RepairUnit> records = expected.get().records(span.recordNames());
    context
        .jobs()
        .run(
            Lane.COPY,
            filesOf(records),
            () -> span.describe(records.stream().map(RepairUnit::extent).toList()),
            done,
            failure -> {
              context.absorb(failure);
              done.accept(Optional.empty());
            });
  }

  /** On the loop, as the recovery is that follows it. */
  private void frame(LogGap lost, byte[] described) {
    try {
      if (markers.run(lost.place(), () -> lost.frame(described))) {
        LOG.info("Framed {} from a peer's word", lost.blob().name());
        damaged.removeIf(lost::hasOutdated);
        gap = null;
      }
    } catch (DiskFullException full) {
      context.absorb(full);
    }
  }

  private boolean isGap(Blob blob) {
    return gap != null && gap.blob().equals(blob);
  }

  private void overwrite(RepairUnit piece, DataFile source) {
    Extent place = piece.extent();
    var inPlaceRepair =
        new InPlaceRepair(place, new Extent(source, 0, place.lengthBytes(), place.checksum()));
    if (!markers.run(place, inPlaceRepair::apply)) {
      throw new CorruptDataException(source.name(), "wrong checksum");
    }
    context.directory().sync();
  }

  /** The copy that is under way or now begins, or null if the blob is not to be written. */
  private @Nullable Copy copyOf(Blob blob) {
    if (!wanted().contains(blob)) {
      return null;
    }
    if (received(blob) == 0) {
      dropCopy();
      try {
        copy = new Copy(findDamaged(blob).orElseThrow(), context.directory().createScratch());
      } catch (DiskFullException full) {
        context.absorb(full);
      }
    }
    return copy;
  }

  private void dropCopy() {
    if (copy != null) {
      copy.lease.release();
      context.directory().discard(copy.file);
      copy = null;
    }
  }

  private Optional<RepairUnit> findDamaged(Blob blob) {
    return damaged.stream().filter(piece -> piece.blob().equals(blob)).findFirst();
  }

  private List<RepairUnit> suspects(String source) {
    return expected.get().pieces().stream().filter(piece -> piece.isIn(source)).toList();
  }

  private static List<RepairUnit> unsound(List<RepairUnit> pieces) {
    return pieces.stream().filter(piece -> !piece.extent().isSound()).toList();
  }

  private static List<DataFile> filesOf(List<RepairUnit> pieces) {
    return pieces.stream().map(piece -> piece.extent().file()).distinct().toList();
  }
}
