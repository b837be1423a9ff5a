package tessera.store.blob;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.index.segment.IndexView;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.part.MergeChanges;
import tessera.store.part.PartId;
import tessera.store.part.RepairUnit;
import tessera.store.part.StoredPart;
import tessera.store.segment.CatchUpRound;
import tessera.store.segment.SegmentJournals;

/**
 * The parts that have a file of their own.
 *
 * <p>A file is written under its final name. That is safe because it is durable before any record
 * or checkpoint names it, and one that nothing names is read in full before it is believed.
 */
public final class BlobStore implements Blobs {
  private static final Logger LOG = LoggerFactory.getLogger(BlobStore.class);
  private static final Duration SPARE_LIFETIME = Duration.ofMinutes(10);

  /** A copy that has stood still for so long is not passed on any more. */
  private static final Duration STALLED = Duration.ofSeconds(10);

  private final StoreContext context;
  private final DeltaCache deltas;
  private final Supplier<Optional<IndexView>> newestIndex;
  private final Map<String, Held> held = new TreeMap<>();
  private final Map<String, Incoming> arriving = new TreeMap<>();

  /** Files that are being checked, with the writes that wait for the verdict. */
  private final Map<String, List<Runnable>> surveying = new HashMap<>();

  /** What the records need that are not yet committed. */
  private final NavigableMap<LogPosition, List<Blob>> uncommitted = new TreeMap<>();

  private Map<Blob, Extent> lent = Map.of();
  private LogId committed = LogId.START;
  private Lineage.Role role = Lineage.Role.OPEN;
  private long progressNanos;

  /** {@code committedParts} gives those of the newest state, from which deltas may copy. */
  public BlobStore(
      StoreContext context,
      Supplier<List<StoredPart>> committedParts,
      Supplier<Optional<IndexView>> newestIndex) {
    this.newestIndex = newestIndex;
    this.context = context;
    this.deltas = new DeltaCache(context, this::extentOf, this::arrivedThrough, committedParts);
    this.progressNanos = context.jobs().nanos();
  }

  @Override
  public boolean holds(Blob blob) {
    return find(blob) != null;
  }

  @Override
  public boolean isPrepared(Blob blob) {
    Held own = find(blob);
    return own != null
        && (own.round == null
            || held.values().stream()
                .map(each -> each.preparedJournals)
                .noneMatch(journals -> journals != null && journals.isApplying(own.extent)));
  }

  public DeltaCache deltas() {
    return deltas;
  }

  public boolean isSurveying() {
    return !surveying.isEmpty();
  }

  @Override
  public void read(Blob blob, long offset, int length, Consumer<Optional<byte[]>> done) {
    Held own = find(blob);
    Extent whole = own != null ? own.extent : lent.get(blob);
    read(
        whole != null ? whole : arrivedThrough(blob, offset + length).orElse(null),
        offset,
        length,
        done);
  }

  /** As {@link Blobs#read}, of any extent. */
  public void read(
      @Nullable Extent extent, long offset, int length, Consumer<Optional<byte[]>> done) {
    if (extent == null
        || !extent.isPresent()
        || offset < 0
        || length < 0
        || offset > extent.lengthBytes()) {
      context.jobs().later(() -> done.accept(Optional.empty()));
      return;
    }
    int available = (int) Math.min(length, extent.lengthBytes() - offset);
    // The receiver verifies it, and a peer with damage of its own may lack only what can be read.
    context
        .jobs()
        .run(
            Lane.COPY,
            List.of(extent.file()),
            () -> Optional.of(extent.file().salvage(extent.offset() + offset, available)),
            done,
            failure -> {
              context.absorb(failure);
              done.accept(Optional.empty());
            });
  }

  @Override
  public long received(Blob blob) {
    Incoming copy = arriving.get(blob.name());
    return copy != null && copy.isOf(blob) ? copy.incoming.acceptedBytes() : 0;
  }

  @Override
  public List<Arrival> arrivals() {
    long now = context.jobs().nanos();
    return arriving.values().stream()
        .filter(copy -> copy.incoming.isWriting() || now - copy.since.nanos < STALLED.toNanos())
        .map(copy -> copy.incoming)
        .filter(IncomingBlob::isLarge)
        .map(incoming -> new Arrival(incoming.blob(), incoming.writtenBytes()))
        .toList();
  }

  @Override
  public void write(Blob blob, byte[] bytes, Runnable done) {
    write(blob, List.of(bytes), done);
  }

  @Override
  public void write(Blob blob, List<byte[]> chunks, Runnable done) {
    List<Runnable> waiting = surveying.get(blob.name());
    if (waiting != null) {
      waiting.add(() -> write(blob, chunks, done));
      return;
    }
    Incoming copy = copyOf(blob);
    if (copy == null) {
      context.jobs().later(done);
      return;
    }
    copy.since = now();
    copy.incoming.accept(chunks, done);
  }

  @Override
  public void hurry(Blob blob) {
    Incoming copy = arriving.get(blob.name());
    if (copy != null) {
      copy.incoming.hurry();
    }
  }

  /** Holds a file that was made here. */
  public void adopt(SealedFile finished) {
    Held own = new Held(finished.blob(), finished.extent(), finished.round(), now());
    held.put(own.blob.name(), own);
    SegmentJournals journals = finished.journals();
    if (journals != null) {
      PartId id = finished.part().id();
      own.preparedJournals =
          new PreparedJournals(context, own.extent.file(), journals, ordinal -> round(id, ordinal));
    }
    // A round may have been waiting for its output, or the output for a round.
    held.values().stream()
        .map(each -> each.preparedJournals)
        .filter(Objects::nonNull)
        .forEach(PreparedJournals::advance);
  }

  /** Keeps a spare blob as long as if it had just arrived. */
  public void renew(Blob blob) {
    Optional.ofNullable(find(blob)).ifPresent(own -> own.since = now());
  }

  /** Where a held blob is. */
  public Extent locate(Blob blob) {
    return require(blob).extent;
  }

  /** Notes that a record or checkpoint names a held blob, so that it goes when none does. */
  public void claim(Blob blob) {
    require(blob).claimed = true;
  }

  /** Notes which blobs are needed by a record that has just been appended, and so is the last. */
  public void expectCommit(LogPosition record, List<Blob> needs) {
    uncommitted.tailMap(record, true).clear();
    if (!needs.isEmpty()) {
      uncommitted.put(record, needs);
    }
  }

  /** On a primary: the files that it has made, and that may yet be brought into use. */
  public List<Blob> pending() {
    List<Blob> pending = new ArrayList<>();
    uncommitted.values().forEach(pending::addAll);
    for (var own : held.values()) {
      if (!own.claimed && own.extent.file().isLeased()) {
        pending.add(own.blob);
      }
    }
    return pending;
  }

  /** Holds and claims a blob that recovery found named. Its content is checked as it is used. */
  public Extent recover(Blob blob) {
    DataFile file = context.directory().open(blob.name());
    if (file.length() < blob.lengthBytes()) {
      throw new CorruptDataException(blob.name(), "it has been cut short");
    }
    Extent extent = new Extent(file, 0, blob.lengthBytes(), (int) blob.checksum());
    held.put(blob.name(), new Held(blob, extent, null, now()));
    claim(blob);
    return extent;
  }

  /** Hands over, once, the journals that were loaded when a segment was finished. */
  public @Nullable SegmentJournals takeJournals(Blob blob) {
    Held own = find(blob);
    if (own == null || own.preparedJournals == null) {
      return null;
    }
    SegmentJournals journals = own.preparedJournals.take();
    own.preparedJournals = null;
    return journals;
  }

  /**
   * Applies to a held segment, off the loop, all its rounds and then changes that its merge's
   * record has or will start with. The rounds must be held.
   *
   * @return false if nothing is left that is worth a job, and {@code done} will not run
   */
  public boolean applyAhead(Blob blob, MergeChanges changes, Runnable done) {
    Held own = find(blob);
    return own != null
        && own.preparedJournals != null
        && own.preparedJournals.finishWith(changes, done);
  }

  /** Whether {@link #read} would find the bytes before {@code end}. */
  public boolean serves(Blob blob, long end) {
    return holds(blob) || lent.containsKey(blob) || arrivedThrough(blob, end).isPresent();
  }

  /** Lets peers read these parts too, which lie in the log. */
  public void lend(Map<Blob, Extent> parts) {
    lent = parts;
  }

  /** The blobs that are held. */
  public List<RepairUnit> pieces() {
    return held.values().stream().map(own -> new RepairUnit(own.blob, own.extent)).toList();
  }

  @Override
  public void dropIfSpare(Blob blob) {
    dropSpares(blob::equals);
  }

  /** The same, for every other blob. */
  public void dropSparesOtherThan(Collection<Blob> wanted) {
    dropSpares(blob -> !wanted.contains(blob));
  }

  private void dropSpares(Predicate<Blob> chosen) {
    held.values().removeIf(own -> !own.claimed && chosen.test(own.blob));
    arriving
        .values()
        .removeIf(copy -> !copy.incoming.isWriting() && chosen.test(copy.incoming.blob()));
  }

  /** Tells it how far the log has been applied, by which it judges spare blobs. */
  public void advanceTo(LogId newlyCommitted, Lineage.Role newRole) {
    role = newRole;
    committed = newlyCommitted;
    uncommitted.headMap(newlyCommitted.position(), true).clear();
  }

  /** Stops holding anything. The files stay for {@link #recover} or {@link #survey}. */
  public void forgetAll() {
    held.clear();
    uncommitted.clear();
    lent = Map.of();
  }

  /** Checks the files that are not held, and holds each as whatever it proves to be. */
  public void survey() {
    for (String name : context.directory().names()) {
      if (PartId.parse(name).isPresent()
          && !held.containsKey(name)
          && !arriving.containsKey(name)
          && surveying.putIfAbsent(name, new ArrayList<>()) == null) {
        DataFile file = context.directory().open(name);
        context
            .jobs()
            .run(
                Lane.COPY,
                List.of(file),
                () -> SealedFile.sealUnnamed(file, context.directory()),
                finished -> {
                  adopt(finished);
                  surveyed(name);
                },
                failure -> {
                  discard(name, failure);
                  surveyed(name);
                });
      }
    }
  }

  /**
   * Drops the blobs that were claimed and are no longer named, and spare ones that never will be.
   * Adds the files of the rest to {@code needed}.
   */
  public void prune(Set<String> named, Collection<DataFile> needed) {
    held.values()
        .removeIf(
            own ->
                !named.contains(own.blob.name())
                    && (own.claimed
                        || (!own.extent.file().isLeased() && isAbandoned(own.blob, own.since))));
    arriving
        .values()
        .removeIf(
            copy -> !copy.incoming.isWriting() && isAbandoned(copy.incoming.blob(), copy.since));
    deltas.prune(blob -> holds(blob) || arriving.containsKey(blob.name()));
    held.values().forEach(own -> needed.add(own.extent.file()));
    arriving.values().forEach(copy -> needed.add(copy.incoming.file()));
  }

  /**
   * A node that applies records is not gathering an image, so its spare blob is a merge's output,
   * which no record names once its epoch is over. One that gathers keeps all while it progresses.
   */
  private boolean isAbandoned(Blob blob, Moment since) {
    long now = context.jobs().nanos();
    if (role == Lineage.Role.COPYING || !committed.position().isAfter(since.committed.position())) {
      return now - Math.max(progressNanos, since.nanos) > SPARE_LIFETIME.toNanos();
    }
    // A follower's files are named by the epochs of its source.
    return (role != Lineage.Role.FOLLOWING && committed.epoch().isAfter(idOf(blob).epoch()))
        || now - since.nanos > SPARE_LIFETIME.toNanos();
  }

  /** The copy that is under way or now begins, or null if the blob is not to be written. */
  private @Nullable Incoming copyOf(Blob blob) {
    Incoming copy = arriving.get(blob.name());
    if (copy != null && copy.isOf(blob)) {
      return copy;
    }
    Held namesake = held.get(blob.name());
    if (PartId.parse(blob.name()).isEmpty()
        || (copy != null && copy.incoming.isWriting())
        || (namesake != null && (namesake.claimed || namesake.blob.equals(blob)))) {
      return null;
    }
    try {
      context.space().requireBallast(blob.name());
      context.space().requireRoomForCopy(blob.name(), blob.lengthBytes());
      held.remove(blob.name());
      arriving.remove(blob.name());
      copy = new Incoming(blob, context.directory().create(blob.name()));
    } catch (DiskFullException full) {
      context.absorb(full);
      return null;
    }
    arriving.put(blob.name(), copy);
    return copy;
  }

  /** A bad file that nothing names is no damage to this store. */
  private void discard(String name, Exception failure) {
    if (failure instanceof CorruptDataException) {
      LOG.info("Discarding {}: {}", name, failure.getMessage());
    } else {
      context.absorb(failure);
    }
  }

  private void surveyed(String name) {
    List<Runnable> waiting = surveying.remove(name);
    if (waiting != null) {
      waiting.forEach(Runnable::run);
    }
  }

  private Optional<Extent> round(PartId output, int ordinal) {
    CatchUpRound wanted = new CatchUpRound(output.withOrigin(0).number(), ordinal);
    return held.values().stream()
        .filter(own -> wanted.equals(own.round) && idOf(own.blob).epoch().equals(output.epoch()))
        .filter(own -> idOf(own.blob).origin() == output.origin())
        .map(own -> own.extent)
        .findAny();
  }

  private static PartId idOf(Blob blob) {
    return PartId.parse(blob.name()).orElseThrow();
  }

  private Held require(Blob blob) {
    Held own = find(blob);
    if (own == null) {
      throw new IllegalStateException(blob + " is not held");
    }
    return own;
  }

  private Optional<Extent> extentOf(Blob blob) {
    return Optional.ofNullable(find(blob)).map(own -> own.extent);
  }

  /** The start of a large blob that is arriving, if it is written so far. It has no checksum. */
  private Optional<Extent> arrivedThrough(Blob blob, long end) {
    return Optional.ofNullable(arriving.get(blob.name()))
        .filter(copy -> copy.isOf(blob))
        .map(copy -> copy.incoming)
        .filter(incoming -> incoming.isLarge() && end > 0 && end <= incoming.writtenBytes())
        .map(incoming -> new Extent(incoming.file(), 0, end, 0));
  }

  private @Nullable Held find(Blob blob) {
    Held own = held.get(blob.name());
    return own != null && own.blob.equals(blob) ? own : null;
  }

  private Moment now() {
    return new Moment(context.jobs().nanos(), committed);
  }

  private record Moment(long nanos, LogId committed) {}

  private static final class Held {
    final Blob blob;
    final Extent extent;
    Moment since;
    final @Nullable CatchUpRound round;
    @Nullable PreparedJournals preparedJournals;
    boolean claimed;

    Held(Blob blob, Extent extent, @Nullable CatchUpRound round, Moment since) {
      this.blob = blob;
      this.extent = extent;
      this.round = round;
      this.since = since;
    }
  }

  /** An arrival, and when it was last fed. */
  private final class Incoming implements IncomingBlob.Listener {
    final IncomingBlob incoming;
    Moment since = now();

    Incoming(Blob blob, DataFile file) {
      incoming = new IncomingBlob(context, blob, file, newestIndex, this);
    }

    boolean isOf(Blob blob) {
      return incoming.blob().equals(blob);
    }

    @Override
    public void progressed() {
      progressNanos = context.jobs().nanos();
    }

    @Override
    public void sealed(SealedFile file) {
      adopt(file);
      arriving.remove(incoming.blob().name());
    }

    @Override
    public void failed(Exception failure) {
      discard(incoming.blob().name(), failure);
      arriving.remove(incoming.blob().name());
    }
  }
}
