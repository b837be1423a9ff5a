package tessera.peers.lucene;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.en.EnglishMinimalStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** How a listing is laid out in Lucene: with what the workload's searches need, and no more. */
final class Documents {
  static final JsonMapper JSON = new JsonMapper();
  static final Sort RANK_ORDER =
      new Sort(
          new SortField("popularity", SortField.Type.LONG, true),
          new SortField("id", SortField.Type.STRING));

  static final Analyzer ANALYZER =
      new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String field) {
          var words = new StandardTokenizer();
          return new TokenStreamComponents(
              words,
              new EnglishMinimalStemFilter(new ASCIIFoldingFilter(new LowerCaseFilter(words))));
        }
      };

  private static final String SOURCE = "source";
  private static final FieldType WORDS = wordsOnly();

  private Documents() {}

  static List<Field> of(JsonNode listing, BytesRef source) {
    String headline = listing.path("title").asString("") + " " + listing.path("brand").asString("");
    List<Field> fields = new ArrayList<>(24);
    fields.add(new Field("head", headline, WORDS));
    fields.add(new Field("all", headline + " " + listing.path("description").asString(""), WORDS));
    for (String name : List.of("id", "brand", "category", "seller", "condition")) {
      if (listing.has(name)) {
        var value = new BytesRef(listing.path(name).asString());
        fields.add(new StringField(name, value, Field.Store.NO));
        fields.add(new SortedDocValuesField(name, value));
      }
    }
    for (String name : List.of("price", "stock", "created", "popularity")) {
      if (listing.has(name)) {
        long value = number(name, listing.path(name));
        fields.add(new NumericDocValuesField(name, value));
        // Points let a sort or a narrow range skip; stock's one filter matches nearly everything.
        if (name.equals("price") || name.equals("created")) {
          fields.add(new LongPoint(name, value));
        }
      }
    }
    // Not a stored field, which every patch would have to decompress.
    fields.add(new BinaryDocValuesField(SOURCE, source));
    return fields;
  }

  static long number(String field, JsonNode value) {
    return switch (field) {
      case "price" -> Math.round(100 * value.asDouble());
      case "created" -> Instant.parse(value.asString()).getEpochSecond();
      default -> value.asLong();
    };
  }

  static BytesRef source(LeafReader segment, int document) throws IOException {
    BinaryDocValues sources = segment.getBinaryDocValues(SOURCE);
    sources.advanceExact(document);
    return sources.binaryValue();
  }

  static ObjectNode parse(BytesRef source) {
    return (ObjectNode) JSON.readTree(source.bytes, source.offset, source.length);
  }

  private static FieldType wordsOnly() {
    var type = new FieldType();
    type.setIndexOptions(IndexOptions.DOCS);
    type.setOmitNorms(true);
    type.freeze();
    return type;
  }
}
