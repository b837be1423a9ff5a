/**
 * What are the immutable pieces of a state called, and where do they lie?
 *
 * <p>A part is a segment or a run of keys. Its id, length and checksum are the same on every node;
 * its place, in a log file or a file of its own, is not. All here is immutable.
 */
@NullMarked
package tessera.store.part;

import org.jspecify.annotations.NullMarked;
