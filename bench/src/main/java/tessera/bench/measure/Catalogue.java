package tessera.bench.measure;

import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.Variant;
import tessera.index.schema.Schema;

/**
 * Which workload a run has, and how large.
 *
 * @param variants of the market or the shop; the other mixes have none
 * @param corpus the user's own text for the shop
 */
public record Catalogue(Mix mix, Set<Variant> variants, long listings, Corpus corpus) {
  public Catalogue(Mix mix, long listings) {
    this(mix, Set.of(), listings, Corpus.NONE);
  }

  public Scenario scenario(long seed) {
    return mix.isMarket()
        ? new MarketScenario(seed, this)
        : new ReferenceScenario(mix, seed, listings);
  }

  public Schema schema() {
    Schema schema = Schema.listings();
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
