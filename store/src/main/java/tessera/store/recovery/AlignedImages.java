package tessera.store.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.file.Extent;
import tessera.store.id.GroupId;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.manifest.ImageReader;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Replay;
import tessera.store.manifest.ReplayParts;
import tessera.store.part.Part;
import tessera.store.round.Alignment;
import tessera.store.round.Round;
import tessera.store.round.SharedState;
import tessera.store.segment.SegmentJournals;

/**
 * Brings the images of a best-effort backup to one round, by the records that would bring their
 * groups there in a new cluster.
 */
final class AlignedImages implements ReplayParts {
  private final Alignment alignment;
  private final SharedState shared;

  /** Takes the state of every group, the primary's first. They need no parts. */
  AlignedImages(List<Manifest> states) {
    alignment = Alignment.of(states.stream().map(Manifest::rounds).toList());
    GroupId furthest = alignment.furthest();
    shared =
        alignment.firstState(
            states.get(furthest.allGroups().indexOf(furthest)).sharedState(), List.of());
  }

  /** The last that any image has. The next is the restore's, and not the alignment's. */
  long lastSeq() {
    return shared.seq() - 1;
  }

  Manifest align(Manifest image, GroupId group) {
    Manifest state = image;
    for (Round round : alignment.dueTo(group)) {
      boolean hasLines = round.prepared().contains(group.partition());
      state = apply(state, new Edit.Publish(round.withoutConfig(), hasLines));
    }
    return apply(state, new Edit.Align(shared));
  }

  private Manifest apply(Manifest state, Edit edit) {
    return Replay.applyInPlace(
        state,
        LogRecord.of(state.id(), state.id().epoch(), state.position(), edit, List.of()),
        this);
  }

  @Override
  public Extent locate(LogRecord record, Part part) {
    throw new IllegalStateException("neither a PUBLISH nor an ALIGN has parts");
  }

  @Override
  public @Nullable SegmentJournals loadedJournals(Part part) {
    return null;
  }

  @Override
  public ImageReader images() {
    return CheckpointCodec::readCopied;
  }
}
