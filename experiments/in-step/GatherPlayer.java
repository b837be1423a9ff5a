import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;

/**
 * A {@link Player} for partitions, whose stores are the folders 0, 1 and so on. One thread gathers and answers every ask.
 * Give {@code -Dplayer=GatherPlayer} to {@link InStep}. It prints its means after every 10,000 searches.
 */
public final class GatherPlayer implements BiFunction<byte[], Boolean, byte[]> {
  private static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();
  private static final int SPAN = 10_000;

  private final List<IndexView> views = new ArrayList<>();
  private final Searcher searcher = new Searcher();
  private final BytesRefBuilder out = new BytesRefBuilder();
  private final String name;
  private long searches, firstNanos, laterNanos, laterAsks, withLater, replyBytes;

  public GatherPlayer(Path stores, Path copy) throws IOException, InterruptedException {
    name = copy.getFileName().toString();
    for (int i = 0; Files.exists(stores.resolve("" + i)); i++) {
      views.add(new Player(stores.resolve("" + i), copy.resolve("" + i)).view);
    }
  }

  @Override
  public byte[] apply(byte[] body, Boolean goesOn) {
    Schema schema = views.getFirst().schema();
    var members = Json.read(body);
    Gather<?> gather = Gather.search(members, schema, SearchRequest.parse(members, schema), null, views.size());
    int round = 0;
    for (List<Gather.Ask> asks; !(asks = gather.nextAsks(() -> {})).isEmpty(); round++) {
      long start = CPU.getCurrentThreadCpuTime();
      for (Gather.Ask ask : asks) {
        out.clear();
        searcher.reply(views.get(ask.partition()), ask.bytes(), () -> {}, out);
        gather.accept(ask.partition(), out.toBytesRef().bytes);
        replyBytes += out.length();
      }
      long nanos = CPU.getCurrentThreadCpuTime() - start;
      firstNanos += round == 0 ? nanos : 0;
      laterNanos += round == 0 ? 0 : nanos;
      laterAsks += round == 0 ? 0 : asks.size();
    }
    withLater += round > 1 ? 1 : 0;
    if (++searches % SPAN == 0) {
      System.out.printf("%s: first wave %d us, later waves %d us, %.2f later asks, %.1f%% have a later wave, %.1f KB replied%n", name,
          firstNanos / SPAN / 1000, laterNanos / SPAN / 1000, 1.0 * laterAsks / SPAN, 100.0 * withLater / SPAN, replyBytes / 1e3 / SPAN);
      firstNanos = laterNanos = laterAsks = withLater = replyBytes = 0;
    }
    out.clear();
    gather.write(out);
    return Arrays.copyOf(out.bytes(), out.length());
  }
}
