package tessera.index.segment;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Listing;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;

/**
 * A listing, analysed and ready for a segment. Immutable, so many threads can prepare them at once.
 */
public final class Document {
  static final Comparator<Document> RANK_ORDER =
      (a, b) ->
          a.rank != b.rank ? Long.compare(b.rank, a.rank) : Arrays.compareUnsigned(a.id, b.id);

  private static final int USUAL_TERM_COUNT = 64;

  private final Listing listing;
  private final byte[] id;
  private final long rank;
  private final OptionalLong[] numbersByOrdinal;
  private final TermTable terms = new TermTable(USUAL_TERM_COUNT);
  private final BitSet headlineTerms = new BitSet();

  private Document(Listing listing, Schema schema) {
    this.listing = listing;
    id = listing.id();
    numbersByOrdinal = new OptionalLong[schema.fields().size()];
    BytesRefBuilder key = new BytesRefBuilder();
    for (Field field : schema.fields()) {
      if (field.type().isNumeric()) {
        numbersByOrdinal[field.ordinal()] = listing.number(field);
      } else if (field.type() != FieldType.ID) {
        for (String value : listing.strings(field)) {
          addTerms(field, value, key);
        }
      }
    }
    rank = number(schema.rank()).orElseThrow();
  }

  public static Document of(Listing listing, Schema schema) {
    return new Document(listing, schema);
  }

  public Listing listing() {
    return listing;
  }

  byte[] id() {
    return id;
  }

  OptionalLong number(Field field) {
    return numbersByOrdinal[field.ordinal()];
  }

  TermTable terms() {
    return terms;
  }

  int headlineBit(int term) {
    return headlineTerms.get(term) ? 1 : 0;
  }

  private void addTerms(Field field, String value, BytesRefBuilder key) {
    if (field.type() == FieldType.KEYWORD) {
      addTerm(field.ordinal(), new BytesRef(value), false, key);
    }
    if (field.searched()) {
      Analysis.indexWords(value, word -> addTerm(Term.WORD, word, field.headline(), key));
    }
  }

  private void addTerm(int kind, BytesRef text, boolean headline, BytesRefBuilder key) {
    key.clear();
    key.append((byte) kind);
    key.append(text);
    int term = terms.add(key.get());
    if (headline) {
      headlineTerms.set(term);
    }
  }
}
