package tessera.store.manifest;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.updates.PatchSet;
import tessera.store.changes.ChangeHistory;
import tessera.store.changes.IdRun;
import tessera.store.file.Extent;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.SourceShare;
import tessera.store.round.Round;
import tessera.store.segment.ForeignIds;
import tessera.store.segment.SegmentJournals;
import tessera.store.segment.StoredSegment;

/**
 * Applies a follower's copies of its source's records, each as the source did. The follower keeps
 * only what belongs to its own log: ids, rounds' numbers, its group and its reclaim point.
 *
 * <p>In another layout it keeps the source's segments whole, since later records name positions in
 * them, and deletes what is not its own as each comes.
 */
final class CopyReplay implements ReplayParts {
  private final LogRecord record;
  private final ReplayParts own;
  private final Function<Part, Extent> places;
  private final Edit.Copy copy;
  private final SourceShare share;

  private CopyReplay(
      LogRecord record, ReplayParts own, Function<Part, Extent> places, Edit.Copy copy) {
    this.record = record;
    this.own = own;
    this.places = places;
    this.copy = copy;
    this.share = copy.share();
  }

  /** The state with any copies applied that this record brings or publishes. */
  static Manifest applyCopies(Manifest before, LogRecord record, ReplayParts parts) {
    Prepared held = before.prepared();
    return switch (record.edit()) {
      case Edit.Copy copy ->
          new CopyReplay(record, parts, part -> parts.locate(record, part), copy).apply(before);
      case Edit.DecideCopy decided ->
          new CopyReplay(record, parts, part -> parts.locate(record, part), decided.copy())
              .apply(before);
      case Edit.Publish(Round round, _, _) when round.isCopy() -> {
        if (held == null || !held.attempt().equals(round.attempt())) {
          throw new IllegalStateException("record " + record.id() + " publishes no prepared copy");
        }
        yield new CopyReplay(record, parts, held::locate, (Edit.Copy) held.readEdit())
            .apply(before.withoutPrepared());
      }
      default -> before;
    };
  }

  private Manifest apply(Manifest before) {
    LogId source = copy.through().getFirst().after();
    Manifest state = before;
    long firstSeq = before.seq() + 1;
    for (int index = 0; index < copy.edits().size(); index++) {
      Edit edit = copy.edits().get(index);
      if (edit instanceof Edit.Adopt adopt) {
        state =
            index == 0
                ? replace(state, read(adopt, index))
                : join(state, read(adopt, index), index);
        firstSeq = state.seq() + 1;
      } else {
        state = Replay.applyCopy(numberedFor(edit, state), record, edit, source, this);
      }
    }
    EpochHistory history = state.history();
    if (share.sourcePartitions() == 1 && share.group().isPartitioned()) {
      history = history.withRoundsIn(history.lastEpoch(), firstSeq);
    }
    LogState log = state.log();
    return new Manifest(
        log.withRounds(before.round(), before.log().untrimmed())
            .withFollowing(history, log.following().at(copy.through())),
        state.settings(),
        share.hasEqualLayout()
            ? state.index()
            : state.index().withChanges(state.changes().sharedWith(share.group())));
  }

  private static Manifest numberedFor(Edit edit, Manifest state) {
    long round =
        switch (edit) {
          case Edit.Prepare prepare -> prepare.round() - 1;
          case Edit.EndsRound ending -> ending.round().number() - 1;
          default -> state.round();
        };
    return state.with(state.log().withRounds(round, List.of()));
  }

  /** One stream's image, with this group's names and listings. */
  private Manifest read(Edit.Adopt adopt, int stream) {
    Map<PartId, Part> files = adopt.files().stream().collect(toMap(Part::id, part -> part));
    UnaryOperator<Part> fileOf =
        part -> {
          Part file = files.get(share.rename(stream, part.id()));
          if (file == null) {
            throw new CorruptDataException(part.id().name(), "the image came without it");
          }
          return file;
        };
    Manifest image =
        own.images()
            .read(
                places.apply(adopt.checkpoint()),
                part -> places.apply(fileOf.apply(part)),
                (part, place, schema) ->
                    StoredSegment.open(
                        share.rename(stream, part),
                        place,
                        pristine(own.loadedJournals(fileOf.apply(part))),
                        schema),
                new LostParts(part -> !share.takes(stream, part.kind())));
    ChangeHistory changes = image.changes();
    List<IdRun> runs =
        changes.runs().stream()
            .map(run -> new IdRun(share.rename(stream, run.part()), run.extent(), run.lastSeq()))
            .toList();
    return image.withListings(
        image.segments().stream().map(this::ownShare).toList(),
        image.versions().stream().map(this::ownShare).toList(),
        new ChangeHistory(runs, changes.knownAfterSeq(), changes.share()));
  }

  /** No earlier state stays readable, since the source may have given its writes up. */
  private Manifest replace(Manifest before, Manifest image) {
    FollowState theirs = image.log().following();
    Lineage lineage = theirs.lineage().inHistory(before.lineage().historyId());
    long retiredBytes = before.parts().stream().mapToLong(each -> each.part().lengthBytes()).sum();
    LogState log =
        image
            .log()
            .inLog(
                before.log(),
                before.turnoverBytes() + retiredBytes,
                new Edit.Reclaim(record.id().position(), image.seq()));
    return image.with(
        log.withFollowing(
            log.history(), before.log().following().copying(lineage, theirs.fence())));
  }

  private Manifest join(Manifest state, Manifest image, int stream) {
    // The primary's group of a source with partitions holds no listings, and knows of no changes.
    boolean isFirstWithListings = stream == 1 && share.group().ordersWrites();
    return state.withListings(
        Stream.concat(state.segments().stream(), image.segments().stream()).toList(),
        Stream.concat(state.versions().stream(), image.versions().stream()).toList(),
        isFirstWithListings ? image.changes() : state.changes().and(image.changes()));
  }

  /** A merge's late changes may be later than the image. */
  private static @Nullable SegmentJournals pristine(@Nullable SegmentJournals loaded) {
    return loaded != null && loaded.rounds() == 0 && loaded.ahead().sizeBytes() == 0
        ? loaded
        : null;
  }

  @Override
  public StoredSegment ownShare(StoredSegment whole) {
    if (share.isSplit()) {
      return whole.delete(ForeignIds.positionsIn(whole, share.group()));
    }
    return share.repeatsSharedRows(whole.id())
        ? whole.delete(ForeignIds.sharedPositionsIn(whole))
        : whole;
  }

  @Override
  public int[] ownPositions(StoredSegment segment, int[] positions) {
    return share.hasEqualLayout()
        ? positions
        : IntStream.of(positions).filter(segment.live()::isLive).toArray();
  }

  @Override
  public PatchSet ownPatches(StoredSegment segment, PatchSet patches) {
    return share.hasEqualLayout() ? patches : patches.only(segment.live()::isLive);
  }

  @Override
  public Extent locate(LogRecord outer, Part part) {
    return places.apply(part);
  }

  @Override
  public @Nullable SegmentJournals loadedJournals(Part part) {
    return own.loadedJournals(part);
  }

  @Override
  public LostParts lostParts() {
    return own.lostParts();
  }

  @Override
  public ImageReader images() {
    return own.images();
  }
}
