package tessera.bench.search.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.IntPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TaskExecutor;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import tessera.bench.search.Catalogue;
import tessera.bench.workload.Workload;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/** Writes each segment of the catalogue as an index of its own, with its present values. */
final class Builder {
  static final List<String> FACETS = List.of("brand", "category", "condition");
  static final Term IN_STOCK = new Term("flag", "in stock");

  private static final Term DELETED = new Term("flag", "deleted");
  private static final FieldType TEXT = new FieldType();
  private static final int CHUNK = 10_000;
  private static final int BUILT_AT_ONCE = 3;

  static {
    TEXT.setIndexOptions(IndexOptions.DOCS);
    TEXT.setOmitNorms(true);
    TEXT.freeze();
  }

  private Builder() {}

  /** Returns the directory of each segment. A few are built at a time, as a merge is one thread. */
  static List<Path> buildAbsent(Catalogue catalogue, Path home) throws IOException {
    List<Callable<Path>> builds = new ArrayList<>();
    for (int i = 0; i < catalogue.segments(); i++) {
      int segment = i;
      builds.add(() -> buildIfAbsent(catalogue, segment, home.resolve("segment-" + segment)));
    }
    try (ExecutorService builders = Executors.newFixedThreadPool(BUILT_AT_ONCE)) {
      return new TaskExecutor(builders).invokeAll(builds);
    }
  }

  private static Path buildIfAbsent(Catalogue catalogue, int segment, Path path)
      throws IOException {
    if (Files.exists(path)) {
      return path;
    }
    Path unfinished = path.resolveSibling(path.getFileName() + "-unfinished");
    IOUtils.rm(unfinished);
    int from = catalogue.first(segment);
    int to = catalogue.first(segment + 1);
    try (Directory directory = FSDirectory.open(unfinished);
        IndexWriter writer = new IndexWriter(directory, config())) {
      IntStream.range(0, Math.ceilDiv(to - from, CHUNK))
          .parallel()
          .map(i -> from + i * CHUNK)
          .forEach(first -> add(catalogue.workload(), first, Math.min(to, first + CHUNK), writer));
      writer.forceMerge(1);
      writer.deleteDocuments(DELETED);
    }
    return Files.move(unfinished, path);
  }

  private static IndexWriterConfig config() {
    TieredMergePolicy onlyForced = new TieredMergePolicy().setSegmentsPerTier(1_000);
    onlyForced.setNoCFSRatio(0);
    return new IndexWriterConfig(new WhitespaceAnalyzer())
        .setIndexSort(
            new Sort(
                new SortField("popularity", SortField.Type.INT, true),
                new SortField("id", SortField.Type.STRING)))
        .setMergePolicy(onlyForced)
        .setUseCompoundFile(false)
        .setRAMBufferSizeMB(1_024);
  }

  private static void add(Workload workload, int from, int to, IndexWriter writer) {
    try {
      for (int n = from; n < to; n++) {
        writer.addDocument(document(Json.read(workload.listing(n).getBytes(UTF_8))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Field> document(JsonNode listing) {
    BytesRef id = new BytesRef(listing.path("id").asString());
    Catalogue.Fate fate =
        Catalogue.fate(id, Ask.cents(listing.path("price")), listing.path("stock").asInt());
    String headline = listing.path("title").asString() + " " + listing.path("brand").asString();
    int created = (int) Instant.parse(listing.path("created").asString()).getEpochSecond();
    String hit =
        "{\"id\":%s,\"title\":%s,\"price\":%s,\"stock\":%d}"
            .formatted(
                listing.path("id"),
                listing.path("title"),
                BigDecimal.valueOf(fate.cents(), 2),
                fate.stock());

    List<Field> fields = new ArrayList<>();
    fields.add(new Field("headline", headline, TEXT));
    fields.add(new Field("text", headline + " " + listing.path("description").asString(), TEXT));
    fields.add(new SortedDocValuesField("id", id));
    fields.add(new NumericDocValuesField("popularity", listing.path("popularity").asInt()));
    fields.add(new IntPoint("price", (int) fate.cents()));
    fields.add(new NumericDocValuesField("price", fate.cents()));
    fields.add(new IntPoint("created", created));
    fields.add(new NumericDocValuesField("created", created));
    fields.add(new BinaryDocValuesField("hit", new BytesRef(hit)));
    for (String name : FACETS) {
      fields.add(new StringField(name, listing.path(name).asString(), Field.Store.NO));
      fields.add(new SortedDocValuesField(name, new BytesRef(listing.path(name).asString())));
    }
    if (fate.stock() > 0) {
      fields.add(new StringField(IN_STOCK.field(), IN_STOCK.bytes(), Field.Store.NO));
    }
    if (fate.deleted()) {
      fields.add(new StringField(DELETED.field(), DELETED.bytes(), Field.Store.NO));
    }
    return fields;
  }
}
