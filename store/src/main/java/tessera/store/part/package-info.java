/**
 * What are the immutable pieces of a state called, and where do they lie?
 *
 * <p>A {@link tessera.store.part.Part} is a segment or a run of keys. Its id, length and checksum
 * are the same on every node; its place, in a log file or a file of its own, is not. One that
 * travels beside the log is a {@link tessera.store.part.Blob}.
 */
@NullMarked
package tessera.store.part;

import org.jspecify.annotations.NullMarked;
