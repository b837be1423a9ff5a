package tessera.peers.lucene;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.util.QueryBuilder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One of the workload's searches, by Lucene's stock queries and collectors. */
record Search(IndexSearcher searcher, JsonNode request) {
  private static final int LIMIT = 20;
  private static final int COUNT_UP_TO = 1_000;
  private static final int FACET_LIMIT = 10;

  ObjectNode answer() throws IOException {
    TopDocs all = top("all", request.has("facets") ? COUNT_UP_TO : LIMIT, COUNT_UP_TO);
    Set<Integer> documents = new LinkedHashSet<>();
    if (request.has("q") && !request.has("sort") && all.scoreDocs.length > 1) {
      Arrays.stream(top("head", LIMIT, LIMIT).scoreDocs).forEach(hit -> documents.add(hit.doc));
    }
    Arrays.stream(all.scoreDocs).limit(LIMIT).forEach(hit -> documents.add(hit.doc));

    ObjectNode answer = Documents.JSON.createObjectNode();
    ArrayNode hits = answer.putArray("hits");
    for (int document : documents.stream().limit(LIMIT).toList()) {
      LeafReaderContext leaf = leafOf(document);
      ObjectNode listing =
          Documents.parse(Documents.source(leaf.reader(), document - leaf.docBase));
      hits.add(listing.retain("id", "title", "price", "stock"));
    }
    long total = all.totalHits.value();
    answer
        .putObject("total")
        .put("value", Math.min(total, COUNT_UP_TO))
        .put("exact", total <= COUNT_UP_TO);
    for (JsonNode field : request.path("facets")) {
      ArrayNode facet = answer.withObject("/facets").putArray(field.asString());
      count(field.asString(), all.scoreDocs).entrySet().stream()
          .sorted(
              Map.Entry.<String, Integer>comparingByValue()
                  .reversed()
                  .thenComparing(Map.Entry::getKey))
          .limit(FACET_LIMIT)
          .forEach(
              entry ->
                  facet.addObject().put("value", entry.getKey()).put("count", entry.getValue()));
    }
    return answer;
  }

  private TopDocs top(String field, int limit, int countUpTo) throws IOException {
    List<SortField> order = new ArrayList<>(List.of(Documents.RANK_ORDER.getSort()));
    if (request.has("sort")) {
      String[] sort = request.path("sort").asString().split(":", 2);
      order.addFirst(new SortField(sort[0], SortField.Type.LONG, sort[1].equals("desc")));
    }
    var sort = new Sort(order.toArray(SortField[]::new));
    return searcher.search(query(field), new TopFieldCollectorManager(sort, limit, countUpTo));
  }

  private Query query(String field) {
    var query = new BooleanQuery.Builder();
    if (request.has("q")) {
      String words = request.path("q").asString();
      query.add(
          new QueryBuilder(Documents.ANALYZER).createBooleanQuery(field, words, Occur.MUST),
          Occur.FILTER);
    }
    request
        .path("filter")
        .forEachEntry((name, wanted) -> query.add(filter(name, wanted), Occur.FILTER));
    return query.build();
  }

  private static Query filter(String field, JsonNode wanted) {
    if (!wanted.isObject()) {
      return new TermQuery(new Term(field, wanted.asString()));
    }
    long low =
        wanted.has("gt")
            ? Documents.number(field, wanted.path("gt")) + 1
            : Documents.number(field, wanted.path("gte"));
    long high = wanted.has("lte") ? Documents.number(field, wanted.path("lte")) : Long.MAX_VALUE;
    Query byColumn = NumericDocValuesField.newSlowRangeQuery(field, low, high);
    return field.equals("price")
        ? new IndexOrDocValuesQuery(LongPoint.newRangeQuery(field, low, high), byColumn)
        : byColumn;
  }

  private Map<String, Integer> count(String field, ScoreDoc[] hits) throws IOException {
    int[] documents = Arrays.stream(hits).mapToInt(hit -> hit.doc).sorted().toArray();
    Map<String, Integer> byValue = new HashMap<>();
    for (int i = 0; i < documents.length; ) {
      LeafReaderContext leaf = leafOf(documents[i]);
      SortedDocValues values = DocValues.getSorted(leaf.reader(), field);
      Map<Integer, Integer> byOrdinal = new HashMap<>();
      for (; i < documents.length && documents[i] < leaf.docBase + leaf.reader().maxDoc(); i++) {
        if (values.advanceExact(documents[i] - leaf.docBase)) {
          byOrdinal.merge(values.ordValue(), 1, Integer::sum);
        }
      }
      for (Map.Entry<Integer, Integer> entry : byOrdinal.entrySet()) {
        byValue.merge(
            values.lookupOrd(entry.getKey()).utf8ToString(), entry.getValue(), Integer::sum);
      }
    }
    return byValue;
  }

  private LeafReaderContext leafOf(int document) {
    List<LeafReaderContext> leaves = searcher.getLeafContexts();
    return leaves.get(ReaderUtil.subIndex(document, leaves));
  }
}
