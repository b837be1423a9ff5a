package tessera.verify.oracle;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * Those of a snapshot's listings that are in a request's {@code scope}, and pass the operators of
 * its {@code q}.
 */
record Scoped(Listings all, Predicate<Item> isInScope) implements Listings {
  static Listings of(Listings all, JsonNode request, Schema schema) {
    List<Phrases.Operator> operators = new Phrases(schema).read(request).operators();
    Predicate<Item> isInScope =
        new Filters(schema)
            .of(request.path("scope"))
            .and(item -> operators.stream().allMatch(operator -> operator.admits(item)));
    return request.has("scope") || !operators.isEmpty() ? new Scoped(all, isInScope) : all;
  }

  @Override
  public Stream<Item> holding(List<List<Term>> required, List<List<Term>> wanted, int mayLack) {
    return all.holding(required, wanted, mayLack).filter(isInScope);
  }

  @Override
  public Optional<Term> termOfId(String id) {
    return all.termOfId(id);
  }

  @Override
  public Unheld unheld() {
    return all.unheld();
  }
}
