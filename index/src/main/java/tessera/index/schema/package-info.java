/**
 * Which fields are indexed, and how do their values compare?
 *
 * <p>Every numeric type maps to a {@code long} that sorts as its values do, with zero at zero, so
 * segments and search know one kind of number. Everything here is immutable.
 */
@NullMarked
package tessera.index.schema;

import org.jspecify.annotations.NullMarked;
