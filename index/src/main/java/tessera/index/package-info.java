/**
 * What the index is made of: schema, analysis, listings, segments and search. No I/O, no threads.
 */
@NullMarked
package tessera.index;

import org.jspecify.annotations.NullMarked;
