import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOUtils;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.store.Store;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;

/** One build's searcher, on its own copy of a store. It merges nothing, so all meet the same segments. */
public final class Player implements BiFunction<byte[], Boolean, byte[]> {
  final IndexView view;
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
    var loop = new ThreadLoop("store", 16L << 30, ThreadLoop::halt);
    FileDisk disk = FileDisk.open(copy);
    Store store = on(loop, () -> Store.open(disk, loop, new Random(1), Tuning.DEFAULT, ThreadLoop::halt));
    var committed = new CompletableFuture<Boolean>();
    loop.execute(() -> store.log().sync(() -> {
      store.log().commit(store.log().durable());
      committed.complete(true);
    }));
    committed.join();
    do {
      Thread.sleep(300);
    } while (on(loop, store.recovery()::isLoading));
    IndexView whole = store.snapshots().newest().index();
    var own = new java.util.Properties();
    try (var in = Player.class.getResourceAsStream("/player.properties")) {
      own.load(in == null ? java.io.InputStream.nullInputStream() : in);
    }
    int least = Integer.parseInt(own.getProperty("least", System.getProperty("least", "0")));
    int most = Integer.getInteger("most", Integer.MAX_VALUE);
    view = whole.with(whole.segments().stream().filter(live -> live.segment().size() >= least && live.segment().size() <= most).toList());
    System.err.println("live/size " + view.segments().stream().map(live -> live.liveCount() + "/" + live.segment().size()).toList());
  }

  /** The answer, with its cursor. It may go on from the search before. */
  @Override
  public byte[] apply(byte[] body, Boolean goesOn) {
    answer.clear();
    try {
      SearchRequest request = SearchRequest.parse(Json.read(body), view.schema());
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
