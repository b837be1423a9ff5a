package tessera.cli.feed;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** One reading of a file. A pool works on chunks of rows, whose results are taken in order. */
final class ImportPass<T> {
  private static final int CHUNK_ROWS = 1000;
  private static final int CHUNK_CHARS = 1 << 20;
  private static final int CHUNKS_AHEAD = 8;

  /** Takes the results, on the reading thread. */
  interface Taker<T> {
    void take(T result) throws IOException;
  }

  private final Function<List<Row>, T> work;
  private final Taker<T> taker;
  private final Queue<CompletableFuture<T>> ahead = new ArrayDeque<>();
  private final LongAccumulator floor = new LongAccumulator(Math::max, 0);
  private List<Row> chunk = new ArrayList<>();
  private long chunkChars;

  private ImportPass(Function<List<Row>, T> work, Taker<T> taker) {
    this.work = work;
    this.taker = taker;
  }

  /** Returns the version floor that the file carries, or 0. Its row is not passed on. */
  static <T> long over(Rows rows, Function<List<Row>, T> work, Taker<T> taker) throws IOException {
    var pass = new ImportPass<>(work, taker);
    rows.readInto(pass::add);
    pass.endChunk(0);
    return pass.floor.get();
  }

  private void add(Row row) throws IOException {
    chunk.add(row);
    chunkChars += row.sizeChars();
    if (chunk.size() == CHUNK_ROWS || chunkChars >= CHUNK_CHARS) {
      endChunk(CHUNKS_AHEAD);
    }
  }

  private void endChunk(int mayStayAhead) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted");
    }
    List<Row> full = chunk;
    ahead.add(supplyAsync(() -> work.apply(full.stream().flatMap(this::unlessFloor).toList())));
    chunk = new ArrayList<>();
    chunkChars = 0;
    while (ahead.size() > mayStayAhead) {
      try {
        taker.take(ahead.remove().join());
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }

  private Stream<Row> unlessFloor(Row row) {
    try {
      ObjectNode members = row.members().get();
      OptionalLong carried = MetadataMembers.floorIn(members);
      carried.ifPresent(floor::accumulate);
      return carried.isPresent()
          ? Stream.empty()
          : Stream.of(new Row(row.line(), row.sizeChars(), () -> members));
    } catch (BadRow fault) {
      return Stream.of(
          new Row(
              row.line(),
              row.sizeChars(),
              () -> {
                throw fault;
              }));
    }
  }
}
