/**
 * Which files are open, and who may still use them?
 *
 * <p>Only {@link tessera.store.file.DataDirectory} deletes or unmaps a file, and never one that is
 * leased to a job. The bookkeeping belongs to the loop; reads, writes and syncs may be on any
 * thread.
 */
@NullMarked
package tessera.store.file;

import org.jspecify.annotations.NullMarked;
