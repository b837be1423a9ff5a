/**
 * How does a batch that selects listings by a filter become one commit?
 *
 * <p>Such a <i>bulk</i> batch has a flush of its own. If it is slow or large it is drafted and
 * indexed beside the other flushes, and its commit keeps of that work only what is still right.
 * {@code BulkFlusher} and a batch's {@code BulkTask} belong to the loop, and jobs do the selecting
 * and indexing.
 */
@NullMarked
package tessera.store.write.bulk;

import org.jspecify.annotations.NullMarked;
