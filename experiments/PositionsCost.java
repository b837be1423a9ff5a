import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.ByteBuffersDirectory;

/**
 * What stored positions cost and gain in Lucene, on the listings and queries of {@link RefinedCost}.
 * Each search counts to 1,000 in one segment, and its phrase is its last two words.
 *
 * <pre>
 * java -cp 'cli/target/*:cli/target/lib/*' experiments/PositionsCost.java WANDS_DIR LISTINGS
 * </pre>
 */
class PositionsCost {
  void main(String[] arguments) throws Exception {
    List<String> texts =
        RefinedCost.rows(Path.of(arguments[0], "product.csv.xz")).stream()
            .map(row -> row.getField("product_name") + " | " + RefinedCost.descriptionOf(row))
            .toList();
    List<String[]> queries =
        RefinedCost.rows(Path.of(arguments[0], "query.csv.xz")).stream()
            .map(row -> row.getField("query").split(" +"))
            .toList();
    int listings = Integer.parseInt(arguments[1]);
    for (IndexOptions options :
        List.of(IndexOptions.DOCS, IndexOptions.DOCS_AND_FREQS_AND_POSITIONS)) {
      FieldType type = new FieldType();
      type.setIndexOptions(options);
      type.setOmitNorms(true);
      var directory = new ByteBuffersDirectory();
      var config = new IndexWriterConfig(new WhitespaceAnalyzer());
      config.setMergeScheduler(new SerialMergeScheduler());
      long startNanos = cpuNanos();
      try (IndexWriter writer = new IndexWriter(directory, config)) {
        for (int text : new Random(1).ints(listings, 0, texts.size()).toArray()) {
          writer.addDocument(List.of(new Field("text", texts.get(text), type)));
        }
        writer.forceMerge(1);
      }
      long bytes = 0;
      for (String file : directory.listAll()) {
        bytes += directory.fileLength(file);
      }
      System.out.printf(
          "%s: %d bytes and %.1f us a listing%n",
          options, bytes / listings, (cpuNanos() - startNanos) / 1e3 / listings);
      IndexSearcher searcher = new IndexSearcher(DirectoryReader.open(directory));
      searcher.setQueryCache(null);
      for (int run = 0; run < 6 && options != IndexOptions.DOCS; run++) {
        System.out.printf(
            "words %.0f us, with a phrase %.0f us%n",
            micros(searcher, queries, false), micros(searcher, queries, true));
      }
    }
  }

  private static double micros(IndexSearcher searcher, List<String[]> queries, boolean hasPhrase)
      throws Exception {
    long startNanos = cpuNanos();
    for (String[] words : queries) {
      var all = new BooleanQuery.Builder();
      int apart = hasPhrase && words.length > 1 ? words.length - 2 : words.length;
      for (int i = 0; i < apart; i++) {
        all.add(new TermQuery(new Term("text", words[i])), BooleanClause.Occur.FILTER);
      }
      if (apart < words.length) {
        var phrase = new PhraseQuery("text", words[apart], words[apart + 1]);
        all.add(phrase, BooleanClause.Occur.FILTER);
      }
      searcher.search(new ConstantScoreQuery(all.build()), 20);
    }
    return (cpuNanos() - startNanos) / 1e3 / queries.size();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
