package tessera.store.write.copy;

import java.util.List;
import tessera.store.log.Edit;

/**
 * Copies that are ready to be logged.
 *
 * @param inlineParts the bytes of those of the copy's parts that travel in its record
 */
record Parcel(Edit.Copy copy, List<byte[]> inlineParts) {}
