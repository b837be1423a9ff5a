package tessera.store.checkpoint;

import java.util.List;
import tessera.store.id.LogId;
import tessera.store.part.Blob;
import tessera.store.part.PartId;

/** A store's whole committed state after one record, as the blobs that another node must copy. */
public record Image(LogId at, List<Blob> blobs) {
  /** The blob that names all the others. */
  public Blob checkpoint() {
    return blobs.getLast();
  }

  /** Its checkpoint still names them, so only a restore can read it. */
  public Image withoutKeys() {
    return new Image(
        at,
        blobs.stream()
            .filter(blob -> PartId.parse(blob.name()).orElseThrow().kind() != PartId.Kind.KEYS)
            .toList());
  }
}
