package tessera.store;

import java.util.List;

/**
 * Which ranges of one chunk of a merge's output can be copied from the merge's inputs. A node that
 * has those inputs needs only the rest of the chunk, its <em>literals</em>.
 *
 * @param steps see {@link tessera.store.blob.RecipeSteps}
 */
public record Recipe(List<Blob> sources, byte[] steps) {}
