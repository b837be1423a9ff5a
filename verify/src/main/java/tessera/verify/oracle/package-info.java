/**
 * What is the right answer? A naive index in memory that keeps every version of every listing.
 *
 * <p>It shares only the splitting of text into words and the list of schema fields with the
 * product, so that a mistake in parsing, comparing or ordering is not made twice. It takes valid
 * input only. One thread applies batches; any number may read once it has stopped.
 */
@NullMarked
package tessera.verify.oracle;

import org.jspecify.annotations.NullMarked;
