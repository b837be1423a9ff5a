package tessera.store.manifest;

import java.util.List;
import tessera.index.io.CorruptDataException;
import tessera.store.file.Checksums;
import tessera.store.file.Extent;
import tessera.store.log.Edit;
import tessera.store.log.EditCodec;
import tessera.store.part.Part;
import tessera.store.part.StoredPart;
import tessera.store.round.Attempt;

/**
 * A {@code PREPARE} whose round has not been published. Its batches may have been acknowledged.
 *
 * @param parts where this node has those of the record, in their order
 */
public record Prepared(Edit.Prepare edit, List<StoredPart> parts) {
  public Attempt attempt() {
    return edit.attempt();
  }

  Extent locate(Part part) {
    return parts.get(edit.parts().indexOf(part)).extent();
  }

  /** Reads the edit that it holds back, or throws {@link CorruptDataException}. */
  Edit readEdit() {
    Part part = edit.commit();
    Extent place = locate(part);
    byte[] bytes = place.file().read(place.offset(), Math.toIntExact(part.lengthBytes()));
    if (Checksums.of(bytes, bytes.length) != part.checksum()) {
      throw new CorruptDataException(part.id().name(), "wrong checksum");
    }
    return EditCodec.fromBytes(bytes);
  }
}
