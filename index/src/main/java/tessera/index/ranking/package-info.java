/**
 * How does a shop rank its own way?
 *
 * <p>A {@code Formula} and its {@code TreeModel}s turn columns of numbers into scores. They read
 * nothing else, and use only arithmetic that gives the same bits on every processor. A {@code
 * Ranking} is what a snapshot's configuration stores: models, and the presets and rules that
 * rewrite a search before it is parsed. Everything here is immutable, and any thread may use it.
 */
@NullMarked
package tessera.index.ranking;

import org.jspecify.annotations.NullMarked;
