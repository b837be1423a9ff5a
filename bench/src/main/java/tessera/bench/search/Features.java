package tessera.bench.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static tessera.bench.search.TesseraIndex.SCHEMA;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.Timings;
import tessera.bench.search.Contestant.Search;
import tessera.bench.workload.Typist;
import tessera.index.Json;
import tessera.index.listing.Projection;
import tessera.index.search.ExportScan;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tools.jackson.databind.JsonNode;

/** Times each kind of request that the API allows and the mix lacks, drawn anew every time. */
final class Features {
  /** Each kind is warmed up for this long, and then timed for as long. */
  private static final Duration SPELL = Duration.ofMillis(500);

  private static final int EXPORTED = 100_000;

  /** The workload's commonest words, the first of which is in nearly every listing. */
  private static final List<String> COMMON =
      List.of("bada", "dada", "fada", "gada", "hada", "jada");

  private final Catalogue catalogue;
  private final TesseraIndex index;
  private final SplittableRandom random = new SplittableRandom(1);
  final Map<String, Supplier<Search>> kinds = new LinkedHashMap<>();

  Features(Catalogue catalogue, TesseraIndex index) {
    this.catalogue = catalogue;
    this.index = index;
    kinds.put("get", this::get);
    addWords();
    addFilters();
    addSorts();
    addPagesAndCounts();
    Typist.searches().forEach((name, members) -> add(name, () -> members.apply(typist())));
    kinds.put("export 100,000 of all", () -> export("'q':''"));
    kinds.put("export 100,000, two fields", () -> export("'fields':['price','stock']"));
    kinds.put("export 100,000, part of 8", () -> export("'part':[3,8]"));
    kinds.put("export a seller", () -> export(filter("seller", 1)));
  }

  void time(Pattern chosen) throws IOException {
    for (Map.Entry<String, Supplier<Search>> kind : kinds.entrySet()) {
      if (chosen.matcher(kind.getKey()).find()) {
        spell(kind.getValue());
        System.out.printf("%-42s %22s%n", kind.getKey(), Race.cell(spell(kind.getValue())));
      }
    }
  }

  private void addWords() {
    add("no words, no filter", () -> "'q':''");
    add("a word", () -> words(1));
    add("a word that no listing has", () -> "'q':'nowhere" + random.nextInt() + "'");
    add("ten words of a title", () -> words(10));
    for (int count : List.of(1, 4, 6)) {
      add(count + " of the commonest words", () -> common(count));
    }
  }

  private void addFilters() {
    add("a seller", () -> filter("seller", 1));
    add("a seller, by price", () -> filter("seller", 1) + ",'sort':'price:asc'");
    add("10 categories", () -> filter("category", 10));
    add("10 categories, by price", () -> filter("category", 10) + ",'sort':'price:asc'");
    add("a word, 10 categories", () -> words(1) + "," + filter("category", 10));
    add("100 sellers", () -> filter("seller", 100));
    add("5,000 sellers", () -> filter("seller", 5_000));
    add("a word, 5,000 sellers", () -> words(1) + "," + filter("seller", 5_000));
    add("100 ids", () -> filter("id", 100));
    add("a word, exclude a condition", () -> words(1) + ",'exclude':{'condition':'new'}");
    for (int count : List.of(100, 5_000)) {
      add(
          "a word, exclude %,d sellers".formatted(count),
          () -> words(1) + ",'exclude':{'seller':" + values("seller", count) + "}");
    }
    add("one price", () -> "'filter':{'price':" + listing().path("price") + "}");
    add("price >= 5,000", () -> "'filter':{'price':{'gte':5000}}");
    add("one stock", () -> "'filter':{'stock':" + random.nextInt(500) + "}");
    add("one time", () -> "'filter':{'created':" + listing().path("created") + "}");
    add("price >= 200, by price", () -> "'filter':{'price':{'gte':200}},'sort':'price:asc'");
    add(
        "a word, price >= 200, by price",
        () -> words(1) + ",'filter':{'price':{'gte':200}},'sort':'price:asc'");
  }

  private void addSorts() {
    for (String field : List.of("price", "stock", "created", "popularity")) {
      for (String sort : List.of(field + ":asc", field + ":desc")) {
        add("all, " + sort, () -> "'sort':'" + sort + "'");
        add("a word, " + sort, () -> words(1) + ",'sort':'" + sort + "'");
      }
    }
  }

  private void addPagesAndCounts() {
    add("a word, 1,000 hits", () -> words(1) + ",'limit':1000");
    for (String sort : List.of("best_match", "price:asc", "created:desc")) {
      for (int depth : List.of(1_000, 100_000)) {
        String members = common(1) + ",'sort':'" + sort + "'";
        kinds.put("after %,d hits, %s".formatted(depth, sort), new DeepPage(members, depth));
      }
    }
    add("a word, count all", () -> words(1) + ",'count_up_to':'all'");
    add("4 of the commonest words, count all", () -> common(4) + ",'count_up_to':'all'");
    add("in stock, count all", () -> "'filter':{'stock':{'gt':0}},'count_up_to':'all'");
    for (String field : List.of("condition", "brand")) {
      add("facet all by " + field, () -> "'facets':['" + field + "'],'count_up_to':'all'");
    }
    add("a word, facet all by brand", () -> words(1) + ",'facets':['brand'],'count_up_to':'all'");
  }

  private static Timings spell(Supplier<Search> kind) throws IOException {
    var times = new Timings(Timings.Window.fromNow());
    BytesRefBuilder json = new BytesRefBuilder();
    for (long end = System.nanoTime() + SPELL.toNanos(); System.nanoTime() < end; ) {
      Search search = kind.get();
      json.clear();
      long start = System.nanoTime();
      search.answer(json);
      times.record(start, true);
    }
    return times;
  }

  private void add(String name, Supplier<String> members) {
    kinds.put(name, () -> index.prepare(page(members.get())));
  }

  private Search get() {
    byte[] id = listing().path("id").asString().getBytes(UTF_8);
    Projection all = Projection.all(SCHEMA);
    return json -> index.searcher.get(index.view, id, all, json);
  }

  private Search export(String members) {
    ExportRequest request = ExportRequest.parse(object(members), SCHEMA);
    return json -> {
      ExportScan export = new ExportScan(index.view, request, null, () -> {});
      int count = 0;
      for (ExportScan.Step step;
          count < EXPORTED && (step = export.advance()) != ExportScan.Step.DONE; ) {
        if (step == ExportScan.Step.LISTING) {
          json.clear();
          export.write(json);
          count++;
        }
      }
    };
  }

  /** The page after so many hits. Finding its cursor is not timed. */
  private final class DeepPage implements Supplier<Search> {
    private final String members;
    private final int depth;
    private @Nullable SearchAfter after;

    DeepPage(String members, int depth) {
      this.members = members;
      this.depth = depth;
    }

    @Override
    public Search get() {
      if (after == null) {
        SearchRequest stride = SearchRequest.parse(page(members + ",'limit':1000"), SCHEMA);
        for (int passed = 0; passed < depth; passed += 1_000) {
          after = search(stride, new BytesRefBuilder()).orElse(after);
        }
      }
      SearchRequest request = SearchRequest.parse(page(members), SCHEMA);
      return json -> search(request, json);
    }

    private Optional<SearchAfter> search(SearchRequest request, BytesRefBuilder json) {
      return index.searcher.search(index.view, request, after, () -> {}, json);
    }
  }

  private Typist typist() {
    return new Typist(
        listing().path("title").asString(), listing().path("title").asString(), random);
  }

  private String words(int count) {
    Stream<String> title = Stream.of(listing().path("title").asString().split(" "));
    return title.limit(count).collect(joining(" ", "'q':'", "'"));
  }

  private static String common(int count) {
    return "'q':'" + String.join(" ", COMMON.subList(0, count)) + "'";
  }

  private String filter(String field, int count) {
    return "'filter':{'" + field + "':" + values(field, count) + "}";
  }

  private String values(String field, int count) {
    return Stream.generate(() -> listing().path(field).toString())
        .limit(count)
        .collect(joining(",", "[", "]"));
  }

  private JsonNode listing() {
    long n = random.nextLong(catalogue.listings());
    return Json.read(catalogue.workload().listing(n).getBytes(UTF_8));
  }

  private static JsonNode page(String members) {
    return object(members + ",'fields':['title','price','stock']");
  }

  private static JsonNode object(String members) {
    return Json.read(("{" + members.replace('\'', '"') + "}").getBytes(UTF_8));
  }
}
