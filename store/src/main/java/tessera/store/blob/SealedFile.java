package tessera.store.blob;

import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.segment.CatchUpRound;
import tessera.store.segment.SegmentJournals;
import tessera.store.segment.StoredSegment;

/**
 * A part's file that is durable, warm, and cheap for the loop to put to use.
 *
 * @param journals those that a segment starts with
 * @param round which round of a merge's late changes it is, if it is one
 */
public record SealedFile(
    Part part, Extent extent, @Nullable SegmentJournals journals, @Nullable CatchUpRound round) {
  /** Syncs a finished file and reads all of it. Slow, so for a job. */
  public static SealedFile seal(DataFile file, DataDirectory directory) {
    if (file.length() == 0) {
      throw new CorruptDataException(file.name(), "it is empty");
    }
    return seal(Extent.allOf(file), directory);
  }

  /** The same, for a file whose checksum nobody knows, since no record names it. */
  static SealedFile sealUnnamed(DataFile file, DataDirectory directory) {
    file.writeEndAgain();
    SealedFile sealed = seal(file, directory);
    // A round is put to use before a record has said which checksum it should have.
    if (sealed.round != null) {
      CatchUpRound.check(sealed.extent);
    }
    return sealed;
  }

  /** The same, for all of a file whose checksum was taken as it was written. */
  static SealedFile seal(Extent extent, DataDirectory directory) {
    DataFile file = extent.file();
    file.sync();
    directory.sync();
    PartId id = PartId.parse(file.name()).orElseThrow();
    SegmentJournals journals = id.kind().isSegment() ? StoredSegment.loadJournals(extent) : null;
    CatchUpRound round = id.kind() == PartId.Kind.CHANGES ? CatchUpRound.of(extent) : null;
    // Or the first searches would each pay for some of its page faults.
    if (journals != null && directory.memoryBudget().shares().listingsOnDiskBytes() == 0) {
      journals.bytes().fetchStored();
    } else if (journals == null && round == null && extent.bytes().isMapped()) {
      extent.bytes().load();
    }
    return new SealedFile(Part.filling(id, extent), extent, journals, round);
  }

  public Blob blob() {
    return part.blob();
  }

  /** Gives this, if it is what was meant to be written. */
  public SealedFile expect(Blob meant) {
    if (!blob().equals(meant)) {
      throw new CorruptDataException(meant.name(), "wrong length or checksum");
    }
    return this;
  }
}
