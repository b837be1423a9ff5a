package tessera.index.search.plan;

import java.util.List;

/**
 * What a listing must have, besides what the request's filters ask.
 *
 * @param filters further tests
 * @param clauses further tests that may lead a plan
 */
public record Requirement(List<WordClause> words, List<DocFilter> filters, List<Clause> clauses) {
  public Requirement(List<WordClause> words, List<DocFilter> filters) {
    this(words, filters, List.of());
  }
}
