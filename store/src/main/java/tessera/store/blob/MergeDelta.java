package tessera.store.blob;

import java.util.List;
import tessera.store.part.Blob;

/**
 * Which ranges of one chunk of a merge's output can be copied from the merge's inputs. A node that
 * has those inputs needs only the rest of the chunk, its <em>literals</em>.
 *
 * @param steps see {@link tessera.store.blob.DeltaSteps}
 */
public record MergeDelta(List<Blob> sources, byte[] steps) {}
