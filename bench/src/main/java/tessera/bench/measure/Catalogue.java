package tessera.bench.measure;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.PublicText;
import tessera.bench.workload.Variant;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;

/**
 * Which workload a run has, and how large.
 *
 * @param variants of a market; the other mixes have none
 * @param corpus the user's own text for the shop
 * @param publicText which the bazaar needs
 */
public record Catalogue(
    Mix mix, Set<Variant> variants, long listings, Corpus corpus, Optional<PublicText> publicText) {
  private static final String BAZAAR_SCHEMA =
      """
      {"rank": "popularity", "fields": {
        "title": {"type": "text", "headline": true, "language": "en"},
        "brand": {"type": "keyword", "headline": true},
        "type": {"type": "keyword", "searched": true},
        "description": {"type": "text"},
        "product": {"type": "keyword"}, "category": {"type": "keyword"},
        "seller": {"type": "keyword"}, "condition": {"type": "keyword"},
        "tags": {"type": "keyword"}, "markets": {"type": "keyword"},
        "specs": {"type": "attributes"}, "free_shipping": {"type": "boolean"},
        "rating": {"type": "decimal", "places": 1}, "price": {"type": "decimal", "places": 2},
        "stock": {"type": "integer"}, "created": {"type": "time"}, "popularity": {"type": "number"}}}
      """;

  public Catalogue(Mix mix, Set<Variant> variants, long listings, Corpus corpus) {
    this(mix, variants, listings, corpus, Optional.empty());
  }

  public Catalogue(Mix mix, long listings) {
    this(mix, Set.of(), listings, Corpus.NONE);
  }

  public Scenario scenario(long seed) {
    return mix.isMarket()
        ? new MarketScenario(seed, this)
        : new ReferenceScenario(mix, seed, listings);
  }

  public Schema schema() {
    Schema schema =
        mix == Mix.BAZAAR ? Schema.parse(BAZAAR_SCHEMA, Analysis.VERSION) : Schema.listings();
    if (variants.contains(Variant.INDEXED)) {
      schema = schema.with("{\"updated_at\":{\"type\":\"time\"}}");
    }
    if (variants.contains(Variant.SPECS)) {
      schema =
          schema.with(
              "{\"free_shipping\":{\"type\":\"boolean\"},\"specs\":{\"type\":\"attributes\"}}");
    }
    return schema;
  }

  /** Such as {@code market [long, sale]}. */
  public String name() {
    return (mix + (variants.isEmpty() ? "" : " " + new TreeSet<>(variants)))
        .toLowerCase(Locale.ROOT);
  }
}
