package tessera.store.upkeep;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.Blob;
import tessera.store.Image;
import tessera.store.blob.BlobStore;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataFile;
import tessera.store.file.Host;
import tessera.store.log.Position;
import tessera.store.manifest.Ledger;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.part.Piece;
import tessera.store.part.Stored;
import tessera.store.read.KeptStates;
import tessera.store.read.State;

/**
 * The background work on one ledger, and the policy of which files are needed.
 *
 * <p>Every kept state is the checkpoint plus some records after it. So whatever recovery needs
 * covers the kept states too, and only readers of revoked states need anything more.
 */
public final class Upkeep implements Holdings {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final Duration TICK = Duration.ofMillis(250);
  private static final int TICKS_PER_SWEEP = 4;

  /** With this share of the open files taken, those that no snapshot needs go at once. */
  private static final double CROWDED = 0.75;

  private final Host host;
  private final Ledger ledger;
  private final KeptStates kept;
  private final BlobStore blobs;
  private final Checkpointer checkpointer;
  private final Images images;
  private final Scrubber scrubber;
  private final Residence residence;
  private final DiskWatch diskWatch;
  private long ticks;
  private boolean stopped;

  Upkeep(
      Host host,
      long diskId,
      Ledger ledger,
      Checkpoint checkpoint,
      KeptStates kept,
      BlobStore blobs) {
    this.host = host;
    this.ledger = ledger;
    this.kept = kept;
    this.blobs = blobs;
    this.checkpointer =
        new Checkpointer(host, diskId, ledger.log(), checkpoint, this::checkpointed);
    this.images = new Images(host, blobs);
    this.scrubber = new Scrubber(host, () -> durablePieces().stream().map(Piece::extent).toList());
    this.residence = new Residence(host, ledger, kept);
    this.diskWatch = new DiskWatch(host, ledger);
  }

  public Ledger ledger() {
    return ledger;
  }

  /**
   * Starts the work. A node that {@code leads} frees room by reclaiming, not by dropping states.
   */
  public void start(BooleanSupplier leads) {
    sweep();
    diskWatch.measure(checkpointer.durable().manifest(), true);
    scrubber.start();
    residence.review();
    host.jobs().after(TICK, () -> tick(leads));
  }

  /** Whether the segments that it started with are still being loaded. Any thread. */
  public boolean isLoading() {
    return !residence.hasCaughtUp();
  }

  /** The ledger has committed further records. */
  public void onCommit() {
    kept.oldest().ifPresent(oldest -> checkpointer.consider(oldest, kept.pinnedBytes(), false));
  }

  /** The files that neither the newest state nor a backup needs, whatever else keeps them. */
  public long pinnedBytes() {
    return kept.pinnedBytes()
        + kept.oldest().map(checkpointer::garbageBytes).orElse(0L)
        + images.bytesBefore(ledger.committed().position());
  }

  public void image(boolean isForPeer, Consumer<Optional<Image>> done) {
    images.make(ledger.committed(), isForPeer, done);
  }

  /**
   * Small parts count by themselves too: a peer may have one, and no longer the record around it.
   */
  @Override
  public List<Piece> pieces() {
    Stream<Piece> ofStates = kept.parts().stream().map(Piece::of);
    return Stream.concat(durablePieces().stream(), ofStates).distinct().toList();
  }

  /** A copy often asks for a file that is gone, so the cost must not follow how much is kept. */
  @Override
  public Optional<Piece> offered(Blob blob) {
    return Stream.of(
            PartId.parse(blob.name()).flatMap(kept::part).map(Piece::of).stream(),
            ledger.log().record(blob.name()).stream(),
            checkpointPieces().stream())
        .flatMap(pieces -> pieces)
        .filter(piece -> piece.blob().equals(blob))
        .findFirst();
  }

  @Override
  public List<Piece> records(List<String> names) {
    return names.stream().flatMap(name -> ledger.log().record(name).stream()).toList();
  }

  @Override
  public void restoreOwnBytes(Collection<DataFile> files) {
    try {
      ledger.log().restoreFraming(files);
    } catch (DiskFullException full) {
      host.absorb(full);
    }
  }

  @Override
  public boolean doWithout(Collection<Piece> damaged) {
    Manifest newest = ledger.committed();
    Set<Blob> needed = new HashSet<>(ledger.log().needsAfter(newest.position()));
    newest.parts().forEach(stored -> needed.add(stored.part().blob()));
    ledger.log().recordsAfter(newest.position()).forEach(record -> needed.add(record.blob()));
    if (damaged.stream().map(Piece::blob).anyMatch(needed::contains)) {
      return false;
    }
    damaged.forEach(piece -> blobs.dropIfSpare(piece.blob()));
    images.dropAll();
    sweep();
    if (!Collections.disjoint(pieces(), damaged)) {
      kept.revokeBefore(newest.position());
      checkpointer.force(newest);
    }
    return true;
  }

  /** Ends all work on the ledger, because another replaces it or the store closes. */
  public void stop() {
    stopped = true;
    checkpointer.stop();
    images.stop();
    scrubber.stop();
    residence.stop();
    ledger.log().abandon();
  }

  private void tick(BooleanSupplier leads) {
    if (stopped) {
      return;
    }
    host.jobs().after(TICK, () -> tick(leads));
    residence.review();
    double crowding =
        host.directory().crowdingBeside(Set.copyOf(ledger.committed().files()).size());
    host.directory().setHurried(host.room().isWanted() || crowding > CROWDED);
    boolean settled = !checkpointer.isWriting() && !host.directory().isSweeping();
    // Or the ballast could take back the room that it gave to the checkpoint.
    diskWatch.measure(checkpointer.durable().manifest(), !checkpointer.isWriting());
    boolean wanted = settled && host.room().takeWanted();
    if (wanted || ++ticks % TICKS_PER_SWEEP == 0) {
      sweep();
    }
    // The record that would free room may lie behind ones that need it, so replay makes its own.
    if (wanted
        && !leads.getAsBoolean()
        && kept.oldest().map(checkpointer::garbageBytes).orElse(1L) == 0) {
      dropOlderHalf();
    } else if (settled && crowding > 1 && kept.pinnedBytes() > 0) {
      LOG.warn("Giving up old snapshots, which keep too many files open; raise `ulimit -Hn`");
      dropOlderHalf();
    }
    boolean urgent =
        wanted
            || (settled && (host.room().isCramped() || crowding > CROWDED))
            || kept.oldest().filter(checkpointer::holdsMemory).isPresent();
    kept.oldest().ifPresent(oldest -> checkpointer.consider(oldest, kept.pinnedBytes(), urgent));
  }

  private void dropOlderHalf() {
    long keptBytes = kept.pinnedBytes() / 2;
    long newestBytes = ledger.committed().turnoverBytes();
    kept.states().stream()
        .map(State::manifest)
        .filter(manifest -> newestBytes - manifest.turnoverBytes() <= keptBytes)
        .findFirst()
        .ifPresent(manifest -> kept.revokeBefore(manifest.position()));
  }

  private void checkpointed() {
    // A write that lacked room before now is no reason to drop more.
    host.room().takeWanted();
    sweep();
  }

  private void sweep() {
    Position oldest = kept.oldest().map(Manifest::position).orElse(Position.START);
    Set<DataFile> needed = new HashSet<>(ledger.log().files());
    Set<String> named = new HashSet<>(images.retainFrom(oldest, ledger.committed().position()));
    for (DataFile file : checkpointer.durable().files()) {
      needed.add(file);
      named.add(file.name());
    }
    ledger.log().needs().forEach(blob -> named.add(blob.name()));
    blobs.prune(named, needed);
    needed.addAll(kept.filesOfRevoked());
    host.directory().sweep(needed);
  }

  /** All that recovery would rest on, with no byte twice. */
  private List<Piece> durablePieces() {
    List<Piece> pieces = new ArrayList<>(ledger.log().recordsAfter(ledger.log().retainedAfter()));
    pieces.addAll(checkpointPieces());
    pieces.addAll(blobs.pieces());
    return pieces;
  }

  /** The checkpoint's own file, and those of its parts that lie in the log. */
  private List<Piece> checkpointPieces() {
    List<Piece> pieces = new ArrayList<>();
    Checkpoint checkpoint = checkpointer.durable();
    checkpoint.file().ifPresent(own -> pieces.add(Piece.of(own.file().name(), own)));
    for (Stored part : checkpoint.manifest().parts()) {
      if (!part.hasOwnFile()) {
        pieces.add(Piece.of(part));
      }
    }
    return pieces;
  }
}
