package tessera.bench.recall;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.QueryBuilder;

/** Products in Lucene, in memory, with its English analyzer and its default scoring. */
final class Bm25 {
  private final Analyzer analyzer = new EnglishAnalyzer();
  private final IndexSearcher searcher;

  Bm25(List<Product> products) throws IOException {
    var directory = new ByteBuffersDirectory();
    try (var writer = new IndexWriter(directory, new IndexWriterConfig(analyzer))) {
      for (Product product : products) {
        String head = product.title() + "\n" + product.manufacturer();
        writer.addDocument(
            List.of(
                new StoredField("id", product.id()),
                new TextField("head", head, Field.Store.NO),
                new TextField("all", head + "\n" + product.description(), Field.Store.NO)));
      }
    }
    searcher = new IndexSearcher(DirectoryReader.open(directory));
  }

  /** The ids of the best products with any of the words, by the sum of their fields' scores. */
  List<String> search(String text, int limit, String... fields) {
    var sum = new BooleanQuery.Builder();
    for (String field : fields) {
      Query anyWord = new QueryBuilder(analyzer).createBooleanQuery(field, text);
      if (anyWord != null) {
        sum.add(anyWord, BooleanClause.Occur.SHOULD);
      }
    }
    try {
      List<String> ids = new ArrayList<>();
      for (ScoreDoc hit : searcher.search(sum.build(), limit).scoreDocs) {
        ids.add(searcher.storedFields().document(hit.doc).get("id"));
      }
      return ids;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
