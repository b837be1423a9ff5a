import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.ranking.ModelFiles;
import tessera.index.ranking.Ranking;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchJson;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Times the `shop` workload's results pages with each feature of a shop's own ranking, from the request's bytes to the answer's, in one thread's CPU.
 * Each query gets one feature by lot, so that none finds caches that another has warmed for it. See journal/own-ranking.md.
 *
 * <p>Arguments: a store and its queries as for InStep, a scratch folder, the folder of wands_model.py's models, and how many searches warm up and are timed.
 * The property `only` picks features by a pattern.
 */
public final class RankingCost {
  private static final String FEATURES = "(relevance, words, headline, whole_word, exact_form, adjacent, title_share, rank, popularity, price / 20, stock, price, 3)";

  public static void main(String[] args) throws Exception {
    IndexView plain = new Player(Path.of(args[0]), Path.of(args[2], "copy")).view;
    Map<String, String> stored = new TreeMap<>();
    stored.put("models.lightgbm", ModelFiles.read(Files.readAllBytes(Path.of(args[3], "lightgbm-0.txt"))).toString());
    stored.put("models.xgboost", ModelFiles.read(Files.readAllBytes(Path.of(args[3], "xgboost-0.json"))).toString());
    stored.put("presets.b", "{\"score\":\"relevance * log(2 + popularity) - 0.1 * price\"}");
    for (int i = 0; i < 1000; i++) {
      stored.put("rules.r" + i, "{\"contains\":\"brand%d sale now\",\"pinned\":[\"a\"]}".formatted(i));
    }
    Ranking ranking = new Ranking(stored);
    System.out.printf("steps: lightgbm %d, xgboost %d%n", ranking.model("lightgbm").steps(), ranking.model("xgboost").steps());
    IndexView view = new IndexView(plain.schema(), plain.segments(), plain.synonyms(), ranking, plain.cache(), false);
    Searcher searcher = new Searcher();
    BytesRefBuilder answer = new BytesRefBuilder();
    searcher.search(view, SearchRequest.parse(json("{'limit':5,'facets':['brand'],'facet_limit':50}"), view), null, () -> {}, answer);
    JsonNode sample = Json.read(("{" + answer.get().utf8ToString() + "}").getBytes(UTF_8));
    ObjectNode brands = json("{'field':'brand','values':{}}");
    sample.at("/facets/brand").forEach(brand -> brands.withObjectProperty("values").put(brand.get("value").stringValue(), 30));

    Map<String, Consumer<ObjectNode>> features = new LinkedHashMap<>();
    features.put("none", _ -> {});
    features.put("none, again", _ -> {});
    features.put("formula", search -> search.put("score", "relevance * log(2 + popularity) - 0.1 * price"));
    features.put("preset, and 1,000 rules", search -> search.put("preset", "b").put("rules", true));
    features.put("50 values", search -> search.putArray("boosts").add(brands));
    features.put("50 values, 20 candidates", search -> search.putArray("boosts").add(brands.deepCopy().put("candidates", 20)));
    features.put("filter, 20 candidates", search -> search.setAll(json("{'boosts':[{'filter':{'stock':{'lt':5}},'points':30,'candidates':20}]}")));
    features.put("rare filter, 20 candidates", search -> search.setAll(json("{'boosts':[{'filter':{'price':{'gte':20,'lt':20.5}},'points':30,'candidates':20}]}")));
    features.put("one brand, 20 candidates", search -> search.putArray("boosts").addObject().put("points", 30).put("candidates", 20).putObject("filter").set("brand", sample.at("/facets/brand/9/value")));
    features.put("200 trees of LightGBM", search -> search.put("score", "models.lightgbm" + FEATURES));
    features.put("200 trees of XGBoost", search -> search.put("score", "models.xgboost" + FEATURES));
    features.put("spread by seller", search -> search.setAll(json("{'spread':{'field':'seller','max':3}}")));
    features.put("spread by category", search -> search.setAll(json("{'spread':{'field':'category','max':3}}")));
    features.put("pins at positions", search -> {
      for (int i = 0; i < 2; i++) {
        search.withArrayProperty("pinned").addObject().put("position", 2 + 5 * i).set("id", sample.at("/hits/" + i + "/id"));
      }
    });
    features.put("slots", search -> search.setAll(json("{'candidates':[{'filter':{'stock':{'lt':5}},'positions':[1,5,9]}]}")));
    features.put("slots by price", search -> search.setAll(json("{'candidates':[{'filter':{'stock':{'lt':5}},'sort':'price:desc','positions':[1,5,9]}]}")));
    List<String> names = features.keySet().stream().filter(name -> name.matches(System.getProperty("only", ".*"))).toList();

    int warm = Integer.parseInt(args[4]);
    List<String> lines = Files.lines(Path.of(args[1])).filter(line -> line.startsWith("{\"class\":\"page\"")).limit(warm + Integer.parseInt(args[5])).toList();
    Map<String, List<Long>> nanos = new LinkedHashMap<>();
    names.forEach(name -> nanos.put(name, new ArrayList<>()));
    SplittableRandom lots = new SplittableRandom();
    var cpu = ManagementFactory.getThreadMXBean();
    for (int n = 0; n < lines.size(); n++) {
      ObjectNode search = Json.read(lines.get(n).getBytes(UTF_8)).get("search").asObject().put("rules", false);
      String name = names.get(lots.nextInt(names.size()));
      features.get(name).accept(search);
      byte[] body = search.toString().getBytes(UTF_8);
      answer.clear();
      long start = cpu.getCurrentThreadCpuTime();
      searcher.search(view, SearchRequest.parse(tessera.index.search.request.StoredSearches.spellOut(SearchJson.read(body), view.schema(), ranking), view), null, () -> {}, answer);
      if (n >= warm) {
        nanos.get(name).add(cpu.getCurrentThreadCpuTime() - start);
      }
    }
    double usual = nanos.get("none").stream().mapToLong(Long::longValue).average().orElseThrow();
    nanos.forEach((name, own) -> {
      long[] sorted = own.stream().mapToLong(Long::longValue).sorted().toArray();
      double mean = Arrays.stream(sorted).average().orElseThrow();
      System.out.printf("%-28s %6d searches: mean %5.0f us, %.2f times; median %5d, p99 %5d%n",
          name, sorted.length, mean / 1000, mean / usual, sorted[sorted.length / 2] / 1000, sorted[sorted.length * 99 / 100] / 1000);
    });
    System.exit(0);
  }

  private static ObjectNode json(String text) {
    return Json.read(text.replace('\'', '"').getBytes(UTF_8)).asObject();
  }
}
