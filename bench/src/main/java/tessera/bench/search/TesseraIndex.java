package tessera.bench.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.bench.workload.Workload;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Overlay;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;
import tools.jackson.databind.JsonNode;

/** The catalogue in Tessera's segments, which are built once and kept as files. */
final class TesseraIndex implements Contestant {
  /** Analysis 2 guesses at words that match nothing, and Lucene's side of the race does not. */
  static final Schema SCHEMA = Schema.listings().changedBy("{\"analysis\":1}");

  private static final Field PRICE = SCHEMA.field("price").orElseThrow();
  private static final Field STOCK = SCHEMA.field("stock").orElseThrow();
  private static final int FLUSH_LISTINGS = 25_000;
  private static final int CHANGES_AHEAD = 50;

  private final Schema schema;
  final IndexView view;
  final Searcher searcher = new Searcher();

  TesseraIndex(Catalogue catalogue, Path directory) throws IOException {
    this(catalogue, SCHEMA, directory);
  }

  /** The schema may differ from {@link #SCHEMA} in its analysis. */
  TesseraIndex(Catalogue catalogue, Schema schema, Path directory) throws IOException {
    this(catalogue, schema, directory, segment -> segment.load(Arena.ofShared()));
  }

  TesseraIndex(Catalogue catalogue, Path directory, Consumer<Segment> putInMemory)
      throws IOException {
    this(catalogue, SCHEMA, directory, putInMemory);
  }

  private TesseraIndex(
      Catalogue catalogue, Schema schema, Path directory, Consumer<Segment> putInMemory)
      throws IOException {
    this.schema = schema;
    Files.createDirectories(directory);
    List<Path> files = new ArrayList<>();
    for (int i = 0; i < catalogue.segments(); i++) {
      Path file = directory.resolve("segment-" + i);
      if (!Files.exists(file)) {
        build(catalogue.workload(), catalogue.first(i), catalogue.first(i + 1), file);
      }
      files.add(file);
    }
    view =
        new IndexView(
            schema, files.parallelStream().map(file -> aged(open(file, putInMemory))).toList());
  }

  @Override
  public Search prepare(JsonNode body) {
    SearchRequest request = SearchRequest.parse(body, schema);
    return json -> searcher.search(view, request, null, () -> {}, json);
  }

  private void build(Workload workload, int from, int to, Path file) throws IOException {
    Path unfinished = file.resolveSibling("unfinished");
    try (Arena scratch = Arena.ofShared();
        OutputStream out = new BufferedOutputStream(Files.newOutputStream(unfinished))) {
      List<LiveSegment> flushes =
          IntStream.range(0, Math.ceilDiv(to - from, FLUSH_LISTINGS))
              .parallel()
              .map(i -> from + i * FLUSH_LISTINGS)
              .mapToObj(n -> flush(workload, n, Math.min(to, n + FLUSH_LISTINGS), scratch))
              .toList();
      SegmentMerger.merge(flushes, schema, Segment.FORMAT, out, scratch);
    }
    Files.move(unfinished, file);
  }

  private LiveSegment flush(Workload workload, int from, int to, Arena arena) {
    List<Document> documents = new ArrayList<>();
    for (int n = from; n < to; n++) {
      byte[] line = ("{\"put\":" + workload.listing(n) + "}").getBytes(UTF_8);
      Operation.Put put = (Operation.Put) OperationReader.parse(line, schema).getFirst();
      documents.add(Document.of(put.listing(), schema));
    }
    byte[] bytes = SegmentBuilder.build(documents, schema, Segment.FORMAT);
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Segment segment = Segment.open("flush", memory, schema);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }

  private Segment open(Path file, Consumer<Segment> putInMemory) {
    try (FileChannel channel = FileChannel.open(file)) {
      MemorySegment bytes =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofShared());
      bytes.load();
      Segment segment = Segment.open(file.toString(), bytes, schema);
      putInMemory.accept(segment);
      return segment;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LiveSegment aged(Segment segment) {
    Arena arena = Arena.ofShared();
    Deletes deletes = Deletes.allocate(segment.size(), arena);
    PatchSet.Builder changes = new PatchSet.Builder();
    BytesRefBuilder id = new BytesRefBuilder();
    for (int position = 0; position < segment.size(); position++) {
      segment.id(position, id);
      long cents = segment.numbers(PRICE).get(position);
      long stock = segment.numbers(STOCK).get(position);
      Catalogue.Fate fate = Catalogue.fate(id.get(), cents, stock);
      if (fate.deleted()) {
        deletes.add(position);
      }
      if (fate.cents() != cents) {
        changes.add(position, price(fate.cents()));
      }
      if (fate.stock() != stock) {
        changes.add(position, stock(fate.stock()));
      }
    }
    Patches patches = Patches.allocate(segment.size(), arena);
    patches.apply(changes.build());
    LiveSegment snapshot = new LiveSegment(segment, deletes, 0, patches, 0).newest();
    runAhead(snapshot);
    return snapshot;
  }

  /** A node's journals are a commit or two ahead of its newest snapshot. */
  private static void runAhead(LiveSegment snapshot) {
    PatchSet.Builder changes = new PatchSet.Builder();
    int size = snapshot.segment().size();
    for (int position = 0; position < size; position += Math.max(100, size / CHANGES_AHEAD)) {
      long cents = snapshot.segment().numbers(PRICE).get(position);
      changes.add(position, price(cents + 1).then(stock(position % 7)));
      if (snapshot.isLive(position)) {
        snapshot.deletes().add(position);
      }
    }
    snapshot.patches().apply(changes.build());
  }

  private static Overlay price(long cents) {
    return Overlay.setting(
        PRICE, BigDecimal.valueOf(cents, PRICE.places()).toPlainString(), SCHEMA);
  }

  private static Overlay stock(long count) {
    return Overlay.setting(STOCK, Long.toString(count), SCHEMA);
  }
}
