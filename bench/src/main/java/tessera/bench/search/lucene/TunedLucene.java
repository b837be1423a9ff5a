package tessera.bench.search.lucene;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.bench.search.Catalogue;
import tessera.bench.search.Contestant;
import tools.jackson.databind.JsonNode;

/** The plan: all segments share one count and one set of best hits. */
public final class TunedLucene implements Contestant {
  static final int COUNT = 1_000;

  private final List<Leaf> leaves;
  private final Facets facets;
  private final List<Leaf> active = new ArrayList<>();
  private final Top top = new Top();

  private TunedLucene(List<Leaf> leaves, Facets facets) {
    this.leaves = leaves;
    this.facets = facets;
  }

  /** Builds whichever segments the directory lacks. */
  public static TunedLucene open(Catalogue catalogue, Path home) throws IOException {
    List<LeafReader> readers = new ArrayList<>();
    for (Path path : Builder.buildAbsent(catalogue, Files.createDirectories(home))) {
      MMapDirectory directory = new MMapDirectory(path);
      directory.setPreload(MMapDirectory.ALL_FILES);
      DirectoryReader.open(directory).leaves().forEach(leaf -> readers.add(leaf.reader()));
    }
    List<BytesRef[]> facetValues = new ArrayList<>();
    for (String field : Builder.FACETS) {
      facetValues.add(allValues(readers, field));
    }
    List<int[]> ranks = Columns.ranks(readers);
    List<Leaf> leaves = new ArrayList<>();
    for (int i = 0; i < readers.size(); i++) {
      Columns columns = new Columns(readers.get(i), ranks.get(i), facetValues);
      leaves.add(new Leaf(readers.get(i), columns, catalogue.listings()));
    }
    return new TunedLucene(leaves, new Facets(facetValues));
  }

  @Override
  public Search prepare(JsonNode request) {
    Ask ask = Ask.parse(request);
    return json -> search(ask, json);
  }

  static void append(String ascii, BytesRefBuilder json) {
    for (int i = 0; i < ascii.length(); i++) {
      json.append((byte) ascii.charAt(i));
    }
  }

  private void search(Ask ask, BytesRefBuilder json) throws IOException {
    active.clear();
    for (Leaf leaf : leaves) {
      if (leaf.open(ask)) {
        active.add(leaf);
      }
    }
    int total = ask.facets() ? countInRankOrder(ask) : count(ask);
    page(ask);
    append("\"hits\":[", json);
    for (int i = 0; i < top.count; i++) {
      append(i == 0 ? "" : ",", json);
      json.append(top.leaves[i].hit(top.docs[i]));
    }
    String counted =
        "{\"value\":" + Math.min(total, COUNT) + ",\"exact\":" + (total <= COUNT) + "}";
    append("],\"total\":" + counted, json);
    if (ask.facets()) {
      facets.write(active, json);
      String before = ",\"facet_totals\":{\"";
      for (String field : Builder.FACETS) {
        append(before + field + "\":" + counted, json);
        before = ",\"";
      }
      append("}", json);
    }
  }

  private int count(Ask ask) throws IOException {
    int total = 0;
    for (Leaf leaf : active) {
      leaf.find(ask, leaf.maxDoc, COUNT + 1 - total);
      total += leaf.found.length();
    }
    return total;
  }

  /** All segments go on to one rank, which is lowered until enough matches lie before it. */
  private int countInRankOrder(Ask ask) throws IOException {
    long cost = 1;
    for (Leaf leaf : active) {
      cost += leaf.cost();
    }
    for (double reach = Leaf.FENCES * 1.05 * COUNT / (double) cost; ; ) {
      int fence = (int) Math.min(Leaf.FENCES, Math.ceil(reach));
      int total = 0;
      for (Leaf leaf : active) {
        leaf.find(ask, leaf.fences[fence], COUNT + 1 - leaf.found.length());
        total += leaf.found.length();
      }
      if (total > COUNT || fence == Leaf.FENCES) {
        return total;
      }
      reach = fence * Math.min(32, 1.1 * (COUNT + 1) / (total + 1));
    }
  }

  private void page(Ask ask) throws IOException {
    top.count = 0;
    Ask.Order order = ask.order();
    for (Leaf leaf : active) {
      if (order != null) {
        leaf.offerSorted(ask, order, top);
      } else if (!ask.words().isEmpty()) {
        leaf.offerFirstTier(ask, top);
      }
    }
    if (order == null && !top.isFull()) {
      for (Leaf leaf : active) {
        leaf.offerSecondTier(ask, top);
      }
    }
  }

  private static BytesRef[] allValues(List<LeafReader> readers, String field) throws IOException {
    TreeSet<BytesRef> values = new TreeSet<>();
    for (LeafReader reader : readers) {
      TermsEnum terms = reader.terms(field).iterator();
      for (BytesRef value; (value = terms.next()) != null; ) {
        values.add(BytesRef.deepCopyOf(value));
      }
    }
    return values.toArray(BytesRef[]::new);
  }
}
