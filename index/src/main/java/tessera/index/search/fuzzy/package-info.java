/**
 * Which words stand for a query's, with a prefix, typos or synonyms, and how near is a match?
 *
 * <p>Near matches are looked for only when the exact ones do not settle the answer. Each word is
 * reduced to a few lists in each segment ({@code SettledForms}), and a {@code SegmentMatcher}
 * grades those who have enough of them. Both are remembered between searches, which changes no
 * answer.
 */
@NullMarked
package tessera.index.search.fuzzy;

import org.jspecify.annotations.NullMarked;
