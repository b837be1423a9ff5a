package tessera.bench.aged;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOUtils;
import tessera.bench.engine.Query;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Mix;
import tessera.bench.measure.Scenario;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.Market;
import tessera.bench.workload.Variant;
import tessera.index.Json;
import tessera.index.search.Searcher;
import tessera.index.search.SegmentWarmer;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.RecentSearches;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.store.Store;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;

/**
 * Records what a primary ships, and plays it to a replica's store with the same searches after each
 * record. So two builds meet the same segments, lose the same tables and must give the same bytes.
 * Compile it against the jars of the bench module.
 *
 * <pre>
 * record STORE TAPE SECONDS FIRST_UPDATE   STORE is one that `tessera-bench aged --keep` has left
 * play TAPE SCRATCH
 * </pre>
 */
public final class RecordedStream {
  static final int UPDATES = Integer.getInteger("updates", 60_000);
  static final int SEARCHES = Integer.getInteger("searches", 10_000);
  static final int THREADS = Integer.getInteger("threads", 2);
  static final int WARM_UP_SECONDS = Integer.getInteger("warm", 15);
  static final boolean LISTS_EACH = Boolean.getBoolean("each");
  static final Pattern ONLY = Pattern.compile(System.getProperty("only", ""));
  static final String CLASS = System.getProperty("class", "");

  /**
   * With more than one, the store is asked each search's first round, as one partition of so many.
   */
  static final int PARTITIONS = Integer.getInteger("partitions", 1);

  /** Smaller segments are hidden, which gives wrong answers and shows what those segments cost. */
  static final int LEAST_SEGMENT = Integer.getInteger("least", 0);

  static final Catalogue CATALOGUE =
      new Catalogue(
          Mix.MARKET,
          EnumSet.noneOf(Variant.class),
          Long.getLong("listings", 4_000_000),
          Corpus.NONE);
  static final Scenario SCENARIO = CATALOGUE.scenario(1);
  static final ThreadMXBean CPU = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  record Tally(LongAdder count, LongAdder nanos, LongAdder bytes) {}

  static final Map<String, Tally> TALLIES = new ConcurrentSkipListMap<>();
  static final LongAdder CHECKSUM = new LongAdder();
  static final ThreadLocal<Searcher> SEARCHER = ThreadLocal.withInitial(Searcher::new);
  static final ThreadLocal<BytesRefBuilder> ANSWER = ThreadLocal.withInitial(BytesRefBuilder::new);

  static tessera.index.segment.SegmentCache shared;

  public static void main(String[] args) throws Exception {
    if (args[0].equals("record")) {
      record(Path.of(args[1]), Path.of(args[2]), Long.parseLong(args[3]), Long.parseLong(args[4]));
    } else {
      play(Path.of(args[1]), Path.of(args[2]), false);
      if (Boolean.getBoolean("cold")) {
        play(Path.of(args[1]), Path.of(args[2]), true);
      }
    }
    System.exit(0);
  }

  static void record(Path directory, Path tape, long seconds, long first) throws Exception {
    Path files = tape.resolve("files");
    Files.createDirectories(tape);
    try (var local = LocalStore.open(directory, CATALOGUE.schema(), 16L << 30);
        var out = new DataOutputStream(Files.newOutputStream(tape.resolve("records")))) {
      var store = (Store) field(local, "store");
      var loop = (ThreadLoop) field(local, "loop");
      LogPosition[] at = new LogPosition[1];
      Callable<Void> copyRecords =
          () -> {
            while (store.log().committed().position().isAfter(at[0])) {
              at[0] = at[0].next();
              LogRecord record = store.log().read(at[0]);
              for (Blob blob : record.needs()) {
                Files.deleteIfExists(files.resolve(blob.name()));
                Files.createLink(files.resolve(blob.name()), directory.resolve(blob.name()));
              }
              out.writeInt(record.bytes().length);
              out.write(record.bytes());
            }
            return null;
          };
      while (local.isLoading()) {
        Thread.sleep(20);
      }
      try (var _ = new Updates(local, SCENARIO::update, first, Long.MAX_VALUE, UPDATES)) {
        Thread.sleep(25_000); // For the compiler, and until the files of the run before have gone.
        at[0] =
            on(
                loop,
                () -> {
                  copy(directory, files);
                  return store.log().last().position();
                });
        long end = System.nanoTime() + seconds * 1_000_000_000;
        while (System.nanoTime() < end) {
          on(loop, copyRecords);
          Thread.sleep(50);
        }
      }
    }
  }

  /** A second play has compiled code but no segment's tables, as after a merge of everything. */
  static void play(Path tape, Path directory, boolean isSecond) throws Exception {
    copy(tape.resolve("files"), directory);
    var loop = new ThreadLoop("store", 16L << 30, ThreadLoop::halt);
    FileDisk disk = FileDisk.open(directory);
    Store store =
        on(loop, () -> Store.open(disk, loop, new Random(1), Tuning.DEFAULT, ThreadLoop::halt));
    while (on(loop, () -> store.recovery().isLoading() || store.recovery().isSurveying())) {
      Thread.sleep(20);
    }
    var pool = Executors.newFixedThreadPool(THREADS);
    var next = new AtomicLong(isSecond ? 10_000_000 : 0);
    long first = next.get();
    long commits = 0;
    long segments = 0;
    try (var in =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(tape.resolve("records"))))) {
      while (in.available() > 0) {
        LogRecord record = LogRecord.decode(in.readNBytes(in.readInt()));
        on(loop, () -> apply(store, record));
        if (!(record.edit() instanceof tessera.store.log.Edit.Commit)) {
          continue;
        }
        if (isSecond && commits > 0 && commits % 25 == 0) {
          Tally mix = TALLIES.remove("~mix");
          System.out.printf("%d ", mix.nanos.sum() / 1000 / mix.count.sum());
          if (commits >= 50 * Integer.getInteger("coldSeconds", 10)) {
            break;
          }
        }
        if (++commits == (isSecond ? 1 : WARM_UP_SECONDS * 50L)) {
          TALLIES.clear();
          System.err.println("warm");
        }
        long end = first + commits * SEARCHES / 50;
        try (Snapshot snapshot = store.snapshots().newest()) {
          IndexView own = snapshot.index();
          shared = isSecond ? shared : own.cache();
          var whole = new IndexView(own.schema(), own.segments(), own.synonyms(), shared);
          IndexView view =
              LEAST_SEGMENT == 0
                  ? whole
                  : whole.with(
                      whole.segments().stream()
                          .filter(live -> live.segment().size() >= LEAST_SEGMENT)
                          .toList());
          if (isSecond && commits == 1) {
            long until = System.nanoTime() + Long.getLong("warmMillis", 0) * 1_000_000;
            int count =
                SegmentWarmer.warm(
                    view.segments().getFirst(), view, () -> System.nanoTime() < until);
            System.out.println("warmed by " + count);
          }
          segments += view.segments().size();
          if (Boolean.getBoolean("sizes") && commits % 100 == 0) {
            System.out.println(view.segments().stream().map(s -> s.segment().size()).toList());
          }
          Callable<Void> searches = () -> searchUntil(next, end, view);
          for (var done : pool.invokeAll(java.util.Collections.nCopies(THREADS, searches))) {
            done.get();
          }
          next.set(end);
        }
      }
    }
    TALLIES.forEach(
        (kind, tally) ->
            System.out.printf(
                "%-12s %7d %7.1f us %6.1f KB%n",
                kind,
                tally.count.sum(),
                tally.nanos.sum() / 1e3 / tally.count.sum(),
                tally.bytes.sum() / 1e3 / tally.count.sum()));
    System.out.printf(
        "%d commits, %.1f segments, %x%n", commits, (double) segments / commits, CHECKSUM.sum());
    on(loop, Executors.callable(store::close));
  }

  static Void apply(Store store, LogRecord record) {
    if (record.id().epoch().isAfter(store.identity().promised())) {
      store.identity().promise(record.id().epoch());
    }
    store.log().append(record);
    store.log().commit(record.id().position());
    return null;
  }

  static Void searchUntil(AtomicLong next, long end, IndexView view) {
    BytesRefBuilder answer = ANSWER.get();
    for (long n = next.getAndIncrement(); n < end; n = next.getAndIncrement()) {
      Query query = CLASS.isEmpty() ? SCENARIO.query(n) : SCENARIO.query(n, CLASS);
      if (query.isGet() || !ONLY.matcher(query.argument()).find()) {
        continue;
      }
      byte[] body = query.argument().getBytes(UTF_8);
      boolean turnsPage = n % 2 == 0 && query.kind().equals(Market.PAGED);
      SearchAfter after = turnsPage ? search(view, body, null, answer) : null;
      byte[] ask = PARTITIONS == 1 ? null : firstAsk(view, body, after);
      answer.clear();
      long bytes = -CPU.getCurrentThreadAllocatedBytes();
      long nanos = -CPU.getCurrentThreadCpuTime();
      if (ask == null) {
        search(view, body, after, answer);
      } else {
        SEARCHER.get().reply(view, ask, () -> {}, answer);
      }
      nanos += CPU.getCurrentThreadCpuTime();
      bytes += CPU.getCurrentThreadAllocatedBytes();
      for (String kind : List.of(query.kind(), "~mix")) {
        Tally tally =
            TALLIES.computeIfAbsent(
                kind, _ -> new Tally(new LongAdder(), new LongAdder(), new LongAdder()));
        tally.count.increment();
        tally.nanos.add(nanos);
        tally.bytes.add(bytes);
      }
      if (LISTS_EACH && ask == null) {
        String text = answer.get().utf8ToString();
        String total = text.substring(text.lastIndexOf("\"total\":")).split("}", 2)[0];
        System.out.printf("%d\t%d\t%s\t%s\t%s%n", n, nanos, query.kind(), total, query.argument());
      }
      var crc = new CRC32C();
      crc.update(answer.bytes(), 0, answer.length());
      CHECKSUM.add(crc.getValue() ^ n);
    }
    return null;
  }

  static byte[] firstAsk(IndexView view, byte[] body, SearchAfter after) {
    var members = Json.read(body);
    SearchRequest request = SearchRequest.parse(members, view.schema());
    var gather = Gather.search(members, view.schema(), request, after, PARTITIONS);
    return gather.nextAsks(() -> {}).get(1).bytes();
  }

  static SearchAfter search(IndexView view, byte[] body, SearchAfter after, BytesRefBuilder into) {
    into.clear();
    var members = Json.read(body);
    SearchRequest request = SearchRequest.parse(members, view.schema());
    RecentSearches.of(view).note(request, members);
    return SEARCHER.get().search(view, request, after, () -> {}, into).orElse(null);
  }

  /** Parts never change, so they are linked. */
  static void copy(Path from, Path to) throws IOException {
    IOUtils.rm(to);
    Files.createDirectories(to);
    try (var files = Files.list(from)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.startsWith("segment-")) {
          Files.createLink(to.resolve(name), file);
        } else if (!name.equals("ballast")) {
          Files.copy(file, to.resolve(name));
        }
      }
    }
  }

  static <T> T on(ThreadLoop loop, Callable<T> task) throws Exception {
    var result = new FutureTask<>(task);
    loop.execute(result);
    return result.get();
  }

  static Object field(Object of, String name) throws ReflectiveOperationException {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
