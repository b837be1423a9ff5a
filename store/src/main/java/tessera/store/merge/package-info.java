/**
 * What does the primary merge, and when is a merge logged?
 *
 * <p>A merge reads committed parts, no part is in two merges, and a merge changes no answer. The
 * policy is a pure function; the bookkeeping belongs to the loop, and the work runs on the merge
 * lane.
 */
@NullMarked
package tessera.store.merge;

import org.jspecify.annotations.NullMarked;
