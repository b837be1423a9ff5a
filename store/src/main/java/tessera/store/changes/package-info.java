/**
 * Which listings have changed since a seq?
 *
 * <p>A commit brings the ids that it changed as immutable sorted runs, which the log carries and
 * the primary merges. So all nodes give the same answer. A reader looks each id up in its own
 * snapshot, and nothing is kept of what a listing was. All but the cursors are thread-safe.
 */
@NullMarked
package tessera.store.changes;

import org.jspecify.annotations.NullMarked;
