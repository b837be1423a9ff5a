/**
 * Which words stand for a query's, with a prefix, typos or synonyms, and how near is a match?
 *
 * <p>Near matches are looked for only when the exact ones do not settle the answer. What is
 * remembered between searches changes no answer.
 */
@NullMarked
package tessera.index.search.fuzzy;

import org.jspecify.annotations.NullMarked;
