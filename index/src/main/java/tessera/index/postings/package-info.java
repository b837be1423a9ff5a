/**
 * Which docs of a segment have a term?
 *
 * <p>A list is a bitmap, a sorted array or a few docs inside its dictionary entry, as its size and
 * its segment's decide. Lists are immutable and give the same answers at every vector width.
 */
@NullMarked
package tessera.index.postings;

import org.jspecify.annotations.NullMarked;
