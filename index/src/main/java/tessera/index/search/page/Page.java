package tessera.index.search.page;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Score;
import tessera.index.search.request.ShownHits;

/**
 * The hits of one answer.
 *
 * @param scores by identity, of those hits that a score has placed
 * @param distinctTotal if the request counts the hits of all pages: their number, or any past its
 *     bound
 * @param members for each hit, if the request asks for them
 * @param shown what the next page must pass over
 */
public record Page<H extends Ranked>(
    List<SortedHit<H>> hits,
    Function<H, @Nullable Score> scores,
    long distinctTotal,
    List<List<H>> members,
    ShownHits shown) {}
