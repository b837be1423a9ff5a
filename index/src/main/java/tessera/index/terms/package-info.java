/**
 * Where in a segment is the list of a word or of a keyword?
 *
 * <p>The dictionary is sorted, for merges and prefixes, and has a hash index, for searches. It is
 * immutable, and each cursor belongs to one thread. A look-up gives a {@code TermLocation}, which
 * can be kept and opened later.
 */
@NullMarked
package tessera.index.terms;

import org.jspecify.annotations.NullMarked;
