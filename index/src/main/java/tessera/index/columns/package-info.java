/**
 * Which values does a doc have?
 *
 * <p>A column answers by doc id, for filters, sorts and facets. It is immutable, and a numeric one
 * shows the patches of one snapshot.
 */
@NullMarked
package tessera.index.columns;

import org.jspecify.annotations.NullMarked;
