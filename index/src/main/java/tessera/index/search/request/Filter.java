package tessera.index.search.request;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.search.request.FilterReader.Entry;

/**
 * A request's {@code scope}, {@code filter} and {@code exclude}, with the nesting undone wherever
 * that can be. So a keyword under {@code $and} or {@code $not} is planned as one at the top is.
 * Immutable.
 */
final class Filter {

  private final List<Entry> scope;
  private final List<Entry> filter;
  private final List<Entry> exclude;

  /** All of these must hold. None is an {@code All} or a {@code Not}. */
  final List<Condition> required;

  /** None of these may hold. None is an {@code Any} or a {@code Not}. */
  final List<Condition> excluded;

  Filter(List<Entry> scope, List<Entry> filter, List<Entry> exclude) {
    this.scope = scope;
    this.filter = filter;
    this.exclude = exclude;
    required = new ArrayList<>(scope.size() + filter.size());
    excluded = new ArrayList<>(exclude.size());
    for (Entry entry : scope) {
      require(entry.condition());
    }
    for (Entry entry : filter) {
      require(entry.condition());
    }
    for (Entry entry : exclude) {
      exclude(entry.condition());
    }
  }

  /** Whether {@code filter} itself has an entry for the field, outside any operator. */
  boolean names(Field field) {
    return filter.stream().anyMatch(entry -> entry.name().equals(field.name()));
  }

  List<Condition> scope() {
    return scope.stream().map(Entry::condition).toList();
  }

  /** What each of {@code filter}, {@code scope} and {@code exclude} requires by itself. */
  Stream<List<Condition>> requiredByEach() {
    return Stream.of(
            new Filter(
                List.of(), filter.stream().filter(entry -> !isOfRule(entry)).toList(), List.of()),
            new Filter(Scopes.withoutTheKeys(scope), List.of(), List.of()),
            scopeAlone(),
            new Filter(List.of(), List.of(), exclude))
        .map(alone -> alone.required);
  }

  /** The same for each rule's filter, which is no part of that. */
  Stream<List<Condition>> requiredByEachRule() {
    return filter.stream()
        .filter(Filter::isOfRule)
        .map(entry -> new Filter(List.of(), List.of(entry), List.of()).required);
  }

  private static boolean isOfRule(Entry entry) {
    return entry.name().startsWith(FilterReader.OF_RULE);
  }

  /** With further entries of {@code filter}. */
  Filter and(List<Entry> further) {
    return further.isEmpty()
        ? this
        : new Filter(scope, Stream.concat(filter.stream(), further.stream()).toList(), exclude);
  }

  boolean hasScope() {
    return !scope.isEmpty();
  }

  boolean hasMoreThanScope() {
    return hasScope()
        ? !filter.isEmpty() || !exclude.isEmpty()
        : !required.isEmpty() || !excluded.isEmpty();
  }

  Filter scopeAlone() {
    return new Filter(scope, List.of(), List.of());
  }

  Filter without(Field field) {
    return new Filter(
        scope,
        filter.stream().filter(entry -> !entry.name().equals(field.name())).toList(),
        exclude);
  }

  Filter and(Condition condition) {
    return and(List.of(new Entry(Integer.MAX_VALUE, "$and", condition)));
  }

  private void require(Condition condition) {
    switch (condition) {
      case Condition.All all -> all.parts().forEach(this::require);
      case Condition.Not not -> exclude(not.part());
      default -> required.add(condition);
    }
  }

  private void exclude(Condition condition) {
    switch (condition) {
      case Condition.Any any -> any.parts().forEach(this::exclude);
      case Condition.Not not -> require(not.part());
      default -> excluded.add(condition);
    }
  }
}
