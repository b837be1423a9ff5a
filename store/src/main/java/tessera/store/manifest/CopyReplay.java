package tessera.store.manifest;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.store.file.Extent;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Round;
import tessera.store.segment.SegmentJournals;

/**
 * Applies a follower's copies of its source's records, each as the source did. The follower keeps
 * only what belongs to its own log: ids, rounds' numbers, its group and its reclaim point.
 */
final class CopyReplay implements Replay.Parts {
  private final LogRecord record;
  private final Replay.Parts own;
  private final Function<Part, Extent> places;

  private CopyReplay(LogRecord record, Replay.Parts own, Function<Part, Extent> places) {
    this.record = record;
    this.own = own;
    this.places = places;
  }

  /** The state with any copies applied that this record brings or publishes. */
  static Manifest applyCopies(Manifest before, LogRecord record, Replay.Parts parts) {
    var inRecord = new CopyReplay(record, parts, part -> parts.locate(record, part));
    Prepared held = before.prepared();
    return switch (record.edit()) {
      case Edit.Copy copy -> inRecord.apply(before, copy);
      case Edit.DecideCopy decided -> inRecord.apply(before, decided.copy());
      case Edit.Publish(Round round, _, _) when round.isCopy() -> {
        if (held == null || !held.attempt().equals(round.attempt())) {
          throw new IllegalStateException("record " + record.id() + " publishes no prepared copy");
        }
        yield new CopyReplay(record, parts, held::locate)
            .apply(before.withoutPrepared(), (Edit.Copy) held.readEdit());
      }
      default -> before;
    };
  }

  private Manifest apply(Manifest before, Edit.Copy copy) {
    LogId source = copy.through().after();
    Manifest state = before;
    for (Edit edit : copy.edits()) {
      state =
          edit instanceof Edit.Adopt image
              ? adopt(state, image)
              : Replay.applyCopy(numberedFor(edit, state), record, edit, source, this);
    }
    LogState log = state.log();
    return state.with(
        log.withRounds(before.round(), before.log().untrimmed())
            .withFollowing(log.following().at(copy.through())));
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

  /** No earlier state stays readable, since the source may have given its writes up. */
  private Manifest adopt(Manifest before, Edit.Adopt adopt) {
    Map<PartId, Part> files = adopt.files().stream().collect(toMap(Part::id, part -> part));
    Manifest image =
        own.images()
            .read(
                places.apply(adopt.checkpoint()),
                part -> places.apply(fileOf(part, files)),
                part -> pristine(own.loadedJournals(fileOf(part, files))),
                new LostParts(
                    part ->
                        own.lostParts().has(part)
                            || (part.kind() == PartId.Kind.KEYS && !files.containsKey(part))));
    FollowState theirs = image.log().following();
    Lineage lineage = theirs.lineage().inHistory(before.lineage().historyId());
    long retiredBytes = before.parts().stream().mapToLong(each -> each.part().lengthBytes()).sum();
    LogState log =
        image
            .log()
            .inLog(
                before.log(),
                before.turnoverBytes() + retiredBytes,
                new Edit.Reclaim(record.id().position(), image.seq()))
            .withFollowing(before.log().following().copying(lineage, theirs.fence()));
    return image.with(log);
  }

  private static Part fileOf(Part part, Map<PartId, Part> files) {
    Part file = files.get(part.id());
    if (file == null) {
      throw new CorruptDataException(part.id().name(), "the image came without it");
    }
    return file;
  }

  /** A merge's late changes may be later than the image. */
  private static @Nullable SegmentJournals pristine(@Nullable SegmentJournals loaded) {
    return loaded != null && loaded.rounds() == 0 && loaded.ahead().sizeBytes() == 0
        ? loaded
        : null;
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
