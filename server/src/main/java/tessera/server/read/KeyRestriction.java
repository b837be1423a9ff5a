package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.cluster.secrets.ApiKey;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.search.request.Scopes;
import tessera.index.search.request.ScoreFormula;
import tessera.index.search.request.SuggestedQueries;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps a search within its key's scope and fields. Only members that are known here pass, so one
 * that searches gain later is refused until someone has said which fields it reads.
 */
final class KeyRestriction {
  /** The members, at any depth, that name no field and hold no filter. */
  private static final Set<String> HARMLESS =
      Set.of(
          "preset",
          "prefix",
          "typos",
          "match",
          "synonyms",
          "also",
          "window",
          "weights",
          "scores",
          "pinned",
          "count_distinct",
          "members",
          "limit",
          "offset",
          "facet_limit",
          "count_up_to",
          "ranges",
          "buckets",
          "separator",
          "ignore_own_filter",
          "points",
          "params",
          "values",
          "positions",
          "max",
          "per",
          "depth",
          "from",
          "to");

  private final List<String> visible;

  /** The names of the fields in which the search's words are sought. */
  private final List<String> searched;

  private KeyRestriction(List<String> visible, JsonNode in, Schema schema) {
    searched =
        in.isArray()
            ? in.valueStream().map(name -> name.stringValue("")).toList()
            : schema.searched().fields.stream().map(Field::name).toList();
    this.visible = visible;
  }

  /** The search that is run in its place. Throws {@code invalid_request} if there is none. */
  static Search apply(@Nullable ApiKey key, Search search, Schema schema) {
    Scopes.requireNoPair(search.members());
    if (key == null || !key.limits().onlySearches()) {
      return search;
    }
    ObjectNode members = Json.MAPPER.createObjectNode().setAll((ObjectNode) search.members());
    List<String> fields = key.limits().fields();
    if (fields != null) {
      var restriction = new KeyRestriction(fields, members.path("in"), schema);
      // Every order, score and cursor tells of it.
      restriction.requireVisible(schema.rank().name());
      restriction.checkMembers(members);
      if (members.hasNonNull("suggest")) {
        fields.forEach(members.putArray(SuggestedQueries.KEY_FIELDS)::add);
      }
      if (!members.hasNonNull("fields")) {
        fields.stream()
            .filter(name -> schema.vectorFields().stream().noneMatch(it -> it.name().equals(name)))
            .forEach(members.putArray("fields")::add);
      }
    }
    ObjectNode scope = key.limits().scope();
    if (scope != null && members.hasNonNull("scope")) {
      members.set("scope", Scopes.join(scope, members.get("scope")));
    } else if (scope != null) {
      members.set("scope", scope);
    }
    return new Search(search.cursor(), search.newest(), /* isProfiled= */ false, members);
  }

  private void checkMembers(JsonNode object) {
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      try {
        if (!member.getValue().isNull() && !HARMLESS.contains(member.getKey())) {
          checkMember(member.getKey(), member.getValue());
        }
      } catch (Refusal refusal) {
        throw refusal.at(Json.excerpt(member.getKey()));
      }
    }
  }

  private void checkMember(String name, JsonNode value) {
    switch (name) {
      case "q", "explain", "suggest" -> searched.forEach(this::requireVisible);
      case "in" -> checkEach(value, this::requireVisible);
      case "scope", "filter", "exclude" -> checkFilter(value);
      case "rules" -> value.forEach(this::checkFilter);
      case "fields" -> checkEach(value, this::requireVisible);
      case "field", "distinct", "highlight", "boosts", "candidates", "spread" ->
          checkEach(value, this::checkFieldOrAttribute);
      case "score" ->
          checkEach(
              value, text -> ScoreFormula.fieldsIn(text).forEach(this::checkFieldOrAttribute));
      // A facet's q is sought among its own values.
      case "facets" ->
          value.forEach(
              facet ->
                  checkEach(
                      facet.isObject() ? facet.deepCopy().asObject().without("q") : facet,
                      this::checkFieldOrAttribute));
      case "similar" -> checkEach(value.path("field"), this::requireVisible);
      case "sort" -> checkEach(value, this::checkSortKey);
      default -> throw INVALID_REQUEST.because("is no member that a key with fields may send");
    }
  }

  /** Takes a name, an object, or a list of those. */
  private void checkEach(JsonNode value, Consumer<String> checkName) {
    if (value.isString()) {
      checkName.accept(value.stringValue());
    } else if (value.isObject()) {
      checkMembers(value);
    } else {
      value.forEach(element -> checkEach(element, checkName));
    }
  }

  private void checkFilter(JsonNode filter) {
    if (filter.isArray()) {
      filter.forEach(this::checkFilter);
    }
    for (Map.Entry<String, JsonNode> entry : filter.properties()) {
      switch (entry.getKey()) {
        case "$and", "$or", "$not" -> checkFilter(entry.getValue());
        default -> checkFieldOrAttribute(entry.getKey());
      }
    }
  }

  private void checkSortKey(String key) {
    if (!key.equals("best_match") && !key.equals("relevance")) {
      checkFieldOrAttribute(key.contains(":") ? key.substring(0, key.lastIndexOf(':')) : key);
    }
  }

  private void checkFieldOrAttribute(String name) {
    requireVisible(name.contains(".") ? name.substring(0, name.indexOf('.')) : name);
  }

  private void requireVisible(String name) {
    if (!name.equals("id") && !visible.contains(name)) {
      throw INVALID_REQUEST.because(
          "this needs the field " + Json.excerpt(name) + ", which is not one of the key's");
    }
  }
}
