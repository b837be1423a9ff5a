/**
 * Which listings of a snapshot match a request, and in what order?
 *
 * <p>An answer is a pure function of the request and the snapshot. It never depends on how the
 * listings are divided among segments: order comes from values and ids, never from docs or corpus
 * statistics.
 *
 * <p>A request's {@code Query} becomes one {@code Plan} for each segment: the rarest {@code Clause}
 * lists candidates a batch at a time, and each {@code DocFilter} thins them. The count, the page
 * and the facets are separate passes over those {@code Matches}. A page or a cut in rank order
 * comes from {@code RankOrder}, and an export from a {@code RankMerge}; an order by value comes
 * from a {@code SortedPage}.
 *
 * <p>With a prefix, typos or synonyms each word is a {@code QueryTerm} with several lists, which
 * make a {@code UnionPostings}. A {@code Sieve} lists the docs that may have enough of the words,
 * and the {@code Grader} says how well each has them. Each {@code Level} of matches takes its own
 * from that one pass, and stands in a plan as one clause. {@code MatchTiers} divides the matches
 * into exact and near ones, with several plans for a segment; a {@code GradedPage} orders the near
 * ones.
 *
 * <p>A search checks its {@code SearchContext} between steps that are short and take little memory.
 * That may throw, or wait for other searches. So no lock is held there, and a table that searches
 * share is either whole there or marked as unusable.
 *
 * <p>Requests and places are immutable. A {@link tessera.index.search.Searcher} belongs to one
 * thread; an {@link tessera.index.search.ExportScan} may move between threads. The caller keeps the
 * view's segments mapped for as long as either reads them.
 */
@NullMarked
package tessera.index.search;

import org.jspecify.annotations.NullMarked;
