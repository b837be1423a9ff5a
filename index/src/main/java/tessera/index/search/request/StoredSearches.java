package tessera.index.search.request;

import java.util.Map;
import java.util.function.Predicate;
import tessera.index.Refusal;
import tessera.index.ranking.EntryKind;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

/** Keeps out of the configuration a preset or a rule that would get shoppers' searches refused. */
public final class StoredSearches {
  private StoredSearches() {}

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
          try {
            if (isChecked.test(key) && !EntryKind.MODELS.has(key)) {
              ObjectNode search = Ranking.effectOf(key, json);
              var _ =
                  SearchRequest.parse(
                      EntryKind.PRESETS.has(key) ? asUsed(search, schema) : search,
                      schema,
                      ranking,
                      false);
            }
          } catch (Refusal refusal) {
            throw refusal.at(key);
          }
        });
  }

  /** A search that names a preset says where its shopper is. One that sets off a rule may not. */
  private static ObjectNode asUsed(ObjectNode search, Schema schema) {
    Scopes.requireNoPair(search);
    Ranking.requireNoRuleFilters(search);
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
