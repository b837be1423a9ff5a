import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOUtils;
import tessera.index.Refusal;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchJson;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.store.Store;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.read.Snapshot;

/**
 * One build's searcher, on its own copy of a store. It merges nothing, so all meet the same segments.
 * The property `tape` names a folder with the primary's later `records`, each after its length, and in
 * `later` the files that they need.
 */
public final class Player implements BiFunction<byte[], Boolean, byte[]>, Runnable {
  IndexView view;
  private final ThreadLoop loop = new ThreadLoop("store", 16L << 30, ThreadLoop::halt);
  private final Store store;
  private final int least;
  private DataInputStream records;
  private Snapshot snapshot;
  private final Searcher searcher = new Searcher();
  private final BytesRefBuilder answer = new BytesRefBuilder();
  private SearchAfter next;

  public Player(Path kept, Path copy) throws IOException, InterruptedException {
    IOUtils.rm(copy);
    Files.createDirectories(copy);
    try (var files = Files.list(kept)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.startsWith("segment-")) {
          Files.createLink(copy.resolve(name), file);
        } else if (!name.equals("ballast")) {
          Files.copy(file, copy.resolve(name));
        }
      }
    }
    FileDisk disk = FileDisk.open(copy);
    store = on(loop, () -> Store.open(disk, loop, new Random(1), Tuning.DEFAULT, ThreadLoop::halt));
    var committed = new CompletableFuture<Boolean>();
    loop.execute(() -> store.log().sync(() -> {
      store.log().commit(store.log().durable());
      committed.complete(true);
    }));
    committed.join();
    do {
      Thread.sleep(300);
    } while (on(loop, store.recovery()::isLoading));
    var own = new java.util.Properties();
    try (var in = Player.class.getResourceAsStream("/player.properties")) {
      own.load(in == null ? java.io.InputStream.nullInputStream() : in);
    }
    least = Integer.parseInt(own.getProperty("least", System.getProperty("least", "0")));
    pinNewest();
    System.err.println("live/size " + view.segments().stream().map(live -> live.liveCount() + "/" + live.segment().size()).toList());
  }

  /** Plays the tape up to its next flush, if it has one. */
  @Override
  public void run() {
    Path tape = Path.of(System.getProperty("tape"));
    try {
      records = records != null ? records : new DataInputStream(new BufferedInputStream(Files.newInputStream(tape.resolve("records"))));
      for (boolean isFlush = false; !isFlush && records.available() > 0; ) {
        LogRecord record = LogRecord.decode(records.readNBytes(records.readInt()));
        for (var blob : record.needs()) {
          receive(blob, tape.resolve("later").resolve(blob.name()));
        }
        on(loop, () -> {
          store.log().append(record);
          store.log().commit(record.id().position());
          return true;
        });
        isFlush = record.edit() instanceof Edit.Commit;
      }
      while (on(loop, store.recovery()::isLoading)) {
        Thread.sleep(2);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
    snapshot.close();
    pinNewest();
  }

  private void receive(Blob blob, Path file) throws IOException, InterruptedException {
    try (var in = Files.newInputStream(file)) {
      for (byte[] chunk; !on(loop, () -> store.blobs().holds(blob)) && (chunk = in.readNBytes(Blobs.CHUNK_BYTES)).length > 0; ) {
        byte[] bytes = chunk;
        var written = new CompletableFuture<Boolean>();
        loop.execute(() -> store.blobs().write(blob, bytes, () -> written.complete(true)));
        written.join();
      }
    }
    while (!on(loop, () -> store.blobs().holds(blob))) {
      Thread.sleep(1);
    }
  }

  private void pinNewest() {
    snapshot = store.snapshots().newest();
    IndexView whole = snapshot.index();
    int most = Integer.getInteger("most", Integer.MAX_VALUE);
    view = whole.with(whole.segments().stream().filter(live -> live.segment().size() >= least && live.segment().size() <= most).toList());
  }

  /** The answer, with its cursor. It may go on from the search before. */
  @Override
  public byte[] apply(byte[] body, Boolean goesOn) {
    answer.clear();
    try {
      SearchRequest request = SearchRequest.parse(SearchJson.read(body), view.schema());
      next = searcher.search(view, request, goesOn ? next : null, () -> {}, answer).orElse(null);
    } catch (Refusal refusal) {
      next = null;
      return refusal.toString().getBytes(UTF_8);
    }
    if (next != null) {
      byte[] cursor = next.encodeWithSynonyms();
      answer.append(cursor, 0, cursor.length);
    }
    return java.util.Arrays.copyOf(answer.bytes(), answer.length());
  }

  private static <T> T on(ThreadLoop loop, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::execute).join();
  }
}
