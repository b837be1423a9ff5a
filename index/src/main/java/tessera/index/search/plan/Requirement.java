package tessera.index.search.plan;

import java.util.List;

/**
 * What a listing must have, besides what the request's filters ask.
 *
 * @param filters further tests
 */
public record Requirement(List<UnionPostings> words, List<DocFilter> filters) {}
