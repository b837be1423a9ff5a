/**
 * What has changed in a segment since it was written?
 *
 * <p>Deletes and patches are journals, and a snapshot is a place in each. One thread writes while
 * any number read, without locks. They stay off the heap.
 */
@NullMarked
package tessera.index.updates;

import org.jspecify.annotations.NullMarked;
