package tessera.index.search.request;

import static tessera.index.ranking.Ranking.RULES;
import static tessera.index.search.request.SuggestedQueries.KEY_FIELDS;

import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.ranking.EntryKind;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds stored presets and rules to searches, and keeps out of the configuration any that would get
 * shoppers' searches refused.
 */
public final class StoredSearches {
  private StoredSearches() {}

  /**
   * A search with what its stored preset and the rules add, or the same object if they add nothing.
   * Call it once for a search, since rules would add their members again.
   */
  public static JsonNode spellOut(JsonNode search, Schema schema, Ranking ranking) {
    requireNoneOfANode(search);
    JsonNode preset = ranking.preset(search.path("preset").stringValue(Ranking.SHOPPER));
    JsonNode full = preset == null ? search : withPreset(search, preset);
    if (!ranking.hasRules() || !full.hasNonNull("q") || !full.path(RULES).booleanValue(true)) {
      return full;
    }
    try {
      RequestBody body = SearchRequest.withDefaults(full, ranking);
      return ranking.withRules(full, Query.textOf(body, schema), Relevance.isAskedFor(body));
    } catch (Refusal refusedAgainWhenParsed) {
      return full;
    }
  }

  private static JsonNode withPreset(JsonNode search, JsonNode preset) {
    ObjectNode all = Json.MAPPER.createObjectNode().setAll(preset.asObject());
    // A shopper who sorts by price has no use for the preset's scores.
    if (search.hasNonNull("sort") && !Relevance.isNamedBy(search.get("sort"))) {
      all.remove(Relevance.MEMBERS);
    }
    search.forEachEntry(
        (name, own) -> {
          if (name.equals(ScoreFormula.PARAMS) && own.isObject() && preset.hasNonNull(name)) {
            ObjectNode both = all.putObject(name).setAll(preset.get(name).asObject());
            own.propertyStream()
                .filter(each -> !each.getValue().isNull())
                .forEach(each -> both.set(each.getKey(), each.getValue()));
          } else if (!own.isNull() && !name.equals("preset")) {
            all.set(name, own);
          }
        });
    return all;
  }

  /** Takes the members that a client has sent, or a preset's. Some only a node may add. */
  private static void requireNoneOfANode(JsonNode members) {
    RequestBody.require(
        !members.hasNonNull(RULES) || members.get(RULES).isBoolean(),
        RULES + ": must be true or false");
    RequestBody.require(!members.has(KEY_FIELDS), "unknown member \"" + KEY_FIELDS + "\"");
  }

  /**
   * Parses some presets and rules, each as a search by itself.
   *
   * @param entries all those of a {@link Ranking}
   * @param isChecked picks them by their keys
   * @throws Refusal naming the first that is not valid
   */
  public static void check(
      Map<String, String> entries, Predicate<String> isChecked, Schema schema) {
    Ranking ranking = new Ranking(entries);
    entries.forEach(
        (key, json) -> {
          if (isChecked.test(key)) {
            faultOf(key, json, ranking, schema).ifPresent(StoredSearches::refuse);
          }
        });
  }

  /** As {@link #check}, of all that are valid before a change of the schema. */
  public static void checkChange(Map<String, String> entries, Schema before, Schema after) {
    Ranking ranking = new Ranking(entries);
    entries.forEach(
        (key, json) ->
            faultOf(key, json, ranking, after)
                .filter(_ -> faultOf(key, json, ranking, before).isEmpty())
                .ifPresent(StoredSearches::refuse));
  }

  private static void refuse(Refusal fault) {
    throw fault;
  }

  private static Optional<Refusal> faultOf(
      String key, String json, Ranking ranking, Schema schema) {
    try {
      if (!EntryKind.MODELS.has(key)) {
        ObjectNode search = Ranking.effectOf(key, json);
        var _ =
            SearchRequest.parse(
                EntryKind.PRESETS.has(key) ? asUsed(search, schema) : search,
                schema,
                ranking,
                false);
      }
      return Optional.empty();
    } catch (Refusal refusal) {
      return Optional.of(refusal.at(key));
    }
  }

  /** A search that names a preset says where its shopper is. One that sets off a rule may not. */
  private static ObjectNode asUsed(ObjectNode search, Schema schema) {
    Scopes.requireNoPair(search);
    requireNoneOfANode(search);
    RequestBody.require(
        search.path("preset").stringValue(Ranking.SHOPPER).equals(Ranking.SHOPPER),
        "preset: may only be \"shopper\"");
    if (search.hasNonNull("scope")) {
      var _ = Scopes.read(search.get("scope"), schema);
    }
    ObjectNode scope = search.putObject("scope");
    for (Field field : schema.fields()) {
      if (field.type() == FieldType.POINT) {
        scope.putObject(field.name()).putArray("near").add(0).add(0);
      }
    }
    return search;
  }
}
