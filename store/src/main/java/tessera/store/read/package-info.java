/**
 * Which snapshots can be read, and who is reading them?
 *
 * <p>Replay never waits for a reader: it revokes the snapshot, whose memory stays mapped until the
 * reader has left. Old snapshots have a share of the heap, past which unread ones are evicted.
 * Readers are on any thread and take no lock.
 */
@NullMarked
package tessera.store.read;

import org.jspecify.annotations.NullMarked;
