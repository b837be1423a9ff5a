/**
 * Which listings of a snapshot match a request, and in what order?
 *
 * <p>An answer is a pure function of the request and the snapshot. It never depends on how the
 * listings are divided among segments: order comes from values and ids, never from positions or
 * corpus statistics.
 *
 * <p>Requests and places are immutable. A {@link tessera.index.search.Searcher} belongs to one
 * thread; an {@link tessera.index.search.Export} may move between threads. The caller keeps the
 * view's segments mapped for as long as either reads them.
 */
@NullMarked
package tessera.index.search;

import org.jspecify.annotations.NullMarked;
