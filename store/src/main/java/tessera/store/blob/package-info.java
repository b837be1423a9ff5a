/**
 * Which parts does this node have in files of their own, and which are on their way?
 *
 * <p>A blob is held only once it is verified and durable, and a record is appended only once its
 * blob is held. Belongs to the loop; files are read and written on the copy lane.
 */
@NullMarked
package tessera.store.blob;

import org.jspecify.annotations.NullMarked;
