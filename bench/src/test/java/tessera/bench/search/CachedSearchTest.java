package tessera.bench.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.search.Contestant.Search;
import tessera.index.Json;
import tessera.index.io.BlockCache;
import tessera.index.io.CheckedBytes;
import tessera.index.io.DiskRead;
import tessera.index.io.GracePeriods;
import tessera.index.io.HugePages;
import tessera.index.io.ListingCache;
import tessera.index.io.Paging;
import tessera.index.io.SegmentStorage;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.Segment;

/**
 * A block that is not in the cache reads as zeros. So with the cache emptied before each search, a
 * byte that is used without having been required changes an answer here.
 */
@EnabledOnOs(OS.LINUX)
class CachedSearchTest {
  private static final Catalogue CATALOGUE = new Catalogue(120_000, 2);

  @TempDir static Path home;
  private static TesseraIndex loaded;

  private final AtomicLong limitBytes = new AtomicLong();
  private final BlockCache cache = new BlockCache(limitBytes::get);
  private final TesseraIndex cached =
      new TesseraIndex(CATALOGUE, home, segment -> segment.bytes().cacheIn(cache, Arena.global()));

  CachedSearchTest() throws IOException {}

  @BeforeAll
  static void build() throws IOException {
    loaded = new TesseraIndex(CATALOGUE, home);
  }

  @Test
  void everyFeatureRequiresAllThatItReads() throws IOException {
    Features actual = new Features(CATALOGUE, cached);
    for (var kind : new Features(CATALOGUE, loaded).kinds.entrySet()) {
      for (int n = 0; n < 5 && !kind.getKey().startsWith("export"); n++) {
        Search search = actual.kinds.getOrDefault(kind.getKey(), kind.getValue()).get();
        empty();
        assertThat(answer(search)).as(kind.getKey()).isEqualTo(answer(kind.getValue().get()));
      }
    }
  }

  @Test
  void theMixRequiresAllThatItReads() {
    for (SearchRequest request : mix()) {
      empty();
      assertThat(answer(cached, request)).isEqualTo(answer(loaded, request));
      assertThat(cache.usedBytes()).isPositive();
    }
  }

  /** What an earlier search left behind must not count on the blocks that it had required. */
  @Test
  void aSharedReaderRequiresAllThatItsTablesPointTo() throws IOException {
    TesseraIndex shared = new TesseraIndex(CATALOGUE, home, this::leaveOnDisk);
    Features actual = new Features(CATALOGUE, shared);
    for (var kind : new Features(CATALOGUE, loaded).kinds.entrySet()) {
      for (int n = 0; n < 40 && !kind.getKey().startsWith("export"); n++) {
        Search search = actual.kinds.getOrDefault(kind.getKey(), kind.getValue()).get();
        String expected = answer(kind.getValue().get());
        for (int repeat = 0; repeat < 3; repeat++) {
          empty();
          assertThat(answer(search)).as(kind.getKey()).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void evictionSparesWhatOtherThreadsAreReading() {
    limitBytes.set(4 << 20);
    mix().parallelStream()
        .forEach(request -> assertThat(answer(cached, request)).isEqualTo(answer(loaded, request)));
    cache.trim();
    assertThat(cache.usedBytes()).isBetween(1L, limitBytes.get());
  }

  private void leaveOnDisk(Segment segment) {
    CheckedBytes bytes = segment.bytes();
    DiskRead.File file =
        (offset, into) -> into.copyFrom(bytes.file().asSlice(offset, into.byteSize()));
    CheckedBytes.Memory tables = (sizeBytes, _) -> HugePages.allocate(sizeBytes, Arena.ofAuto());
    bytes.cacheIn(cache, Arena.global());
    bytes
        .paging()
        .settleIn(
            new SegmentStorage(file, 0, new GracePeriods(), new ListingCache(0, () -> 0), tables));
    bytes.paging().leaveOnDisk(Paging.OnDisk.EVERYTHING);
  }

  private void empty() {
    limitBytes.set(0);
    cache.trim();
    cache.trim();
    assertThat(cache.usedBytes()).isZero();
    limitBytes.set(1 << 30);
  }

  private static List<SearchRequest> mix() {
    return IntStream.range(0, 2_000)
        .mapToObj(n -> Json.read(CATALOGUE.workload().query(n).getBytes(UTF_8)))
        .filter(query -> query.has("search"))
        .map(query -> SearchRequest.parse(query.path("search"), TesseraIndex.SCHEMA))
        .toList();
  }

  private static String answer(TesseraIndex index, SearchRequest request) {
    return answer(json -> new Searcher().search(index.view, request, null, () -> {}, json));
  }

  private static String answer(Search search) {
    BytesRefBuilder json = new BytesRefBuilder();
    try {
      search.answer(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return json.get().utf8ToString();
  }
}
