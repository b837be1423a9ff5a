package tessera.index.search.request;

import java.util.List;
import java.util.Optional;
import tessera.index.Json;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives the queries that a shopper would send by taking one of a search's suggestions. */
public final class SuggestedQueries {
  /** The member in which a node lists the fields that a search's API key is limited to. */
  public static final String KEY_FIELDS = "$key_fields";

  private static final List<String> MEMBERS =
      List.of("q", "in", "synonyms", "preset", Ranking.RULES);

  private final RequestBody search;
  private final Query query;
  private final Schema schema;

  SuggestedQueries(RequestBody search, Query query, Schema schema) {
    this.search = search;
    this.query = query;
    this.schema = schema;
  }

  /**
   * One for every word of a text, finished and with no typo, under the filters of the rules that it
   * sets off. Empty if it would be refused, for its length or for a field that the key lacks.
   */
  public Optional<Query> of(String suggestion) {
    if (suggestion.length() > Query.MAX_TEXT_CHARS) {
      return Optional.empty();
    }
    ObjectNode members =
        Json.MAPPER
            .createObjectNode()
            .put("q", suggestion)
            .put("synonyms", query.matchOptions().synonyms())
            .put("preset", query.matchOptions().shopper() ? Ranking.SHOPPER : null);
    if (!query.searched().areAll()) {
      query.searched().fields.stream().map(Field::name).forEach(members.putArray("in")::add);
    }
    RequestBody body = new RequestBody(members, MEMBERS);
    if (search.ranking.hasRules()
        && search.read(Ranking.RULES, rules -> rules.booleanValue(true)).orElse(true)) {
      JsonNode ruled = search.ranking.withRules(members, Query.textOf(body, schema), false);
      members.set(Ranking.RULES, ruled.get(Ranking.RULES));
    }
    return Optional.of(new Query(body, schema, Slice.WHOLE)).filter(_ -> mayReadRulesOf(body));
  }

  /** Whether a suggestion is made would otherwise tell of a field that the key may not read. */
  private boolean mayReadRulesOf(RequestBody body) {
    Optional<List<String>> allowed = search.read(KEY_FIELDS, RequestBody::names);
    return allowed.isEmpty()
        || Query.ofRules(body, schema).stream()
            .flatMap(entry -> entry.condition().fieldsRead())
            .map(field -> field.name().split("\\.", 2)[0])
            .allMatch(name -> name.equals("id") || allowed.get().contains(name));
  }
}
