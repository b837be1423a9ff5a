package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Json;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.index.io.Paging.OnDisk;
import tessera.index.search.ExportScan;
import tessera.index.search.Searcher;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.index.vector.Codebook;
import tessera.index.vector.KMeans;
import tessera.store.config.ConfigChange;
import tessera.store.memory.MemoryUse;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;

/** A store with one large segment, which is given less and less memory. */
@EnabledOnOs(OS.LINUX)
class MemoryTest {
  private static final int LISTINGS = 27_000;
  private static final int BATCHES = 3;
  private static final int WORDS = 2_000;
  private static final Duration A_FEW_REVIEWS = Duration.ofSeconds(2);

  private static final List<String> SHAPES =
      List.of(
          "{\"q\":\"%s\",\"limit\":40}",
          "{\"q\":\"%s kettle\",\"facets\":[\"brand\"],\"filter\":{\"stock\":{\"gt\":0}}}",
          "{\"q\":\"kettle\",\"sort\":\"stock:desc\",\"exclude\":{\"brand\":\"%s\"}}",
          "{\"q\":\"%s\",\"prefix\":true,\"typos\":true,\"facets\":[\"brand\"]}");

  @TempDir Path path;
  private Rig rig;
  private MemoryUse ample;

  @BeforeEach
  void fill() {
    rig = new Rig(path).lead();
    for (int batch = 0; batch < BATCHES; batch++) {
      rig.save(listings(batch * LISTINGS / BATCHES, LISTINGS / BATCHES));
    }
    rig.rest();
    ample = use();
    assertThat(view().segments()).hasSize(1);
    assertThat(largest().paging().mayBeOnDisk()).isTrue();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void storedListingsAreTheFirstToStayOnTheDisk() {
    List<String> expected = answers();
    restartWith(2 * ample.segments() + ample.listings() / 4);

    assertThat(largest().isLoaded()).isTrue();
    assertThat(largest().paging().onDisk()).isEqualTo(OnDisk.LISTINGS);
    assertThat(answers()).isEqualTo(expected);
    assertThat(use().listings()).isZero();
    assertThat(use().listingCache()).isPositive();
    assertWithinLimit();
  }

  @Test
  void aSegmentThatIsNotLoadedHasTablesAndTheSameAnswers() {
    List<String> expected = answers();
    restartWith(ample.segments() * 3 / 4);
    long tablesBefore = use().tables();

    assertThat(largest().paging().onDisk()).isEqualTo(OnDisk.EVERYTHING);
    assertThat(answers()).isEqualTo(expected);
    assertThat(use().segments()).isZero();
    assertThat(use().blockCache()).isPositive();
    assertThat(use().tables()).isGreaterThan(tablesBefore);
    Segment searched = view().read(readers -> readers.segments().getFirst().segment());
    assertThat(searched.bytes().isLasting()).isTrue();
    assertThat(view().<Segment>read(readers -> readers.segments().getFirst().segment()))
        .isSameAs(searched);
  }

  @Test
  void aDamagedListingIsNeitherServedFromTheDiskNorCached() throws IOException {
    String first = answer("{\"limit\":1}");
    restartWith(2 * ample.segments());
    flipFirstListing();
    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(() -> answer("{\"limit\":1}")).isInstanceOf(CorruptDataException.class);
    }
    flipFirstListing();
    assertThat(answer("{\"limit\":1}")).isEqualTo(first);
  }

  @Test
  void patchesPushASegmentOutWhenItsReadersHaveLeft() {
    restartWith((ample.segments() + ample.journals()) * 9 / 8);
    assertThat(largest().isLoaded()).isTrue();
    try (Snapshot old = rig.store.snapshots().newest()) {
      ExportScan export = exportOf(old.index());
      List<String> exported = new ArrayList<>(take(export, 100));
      SegmentAccess.of(
          old.index().segments(),
          readers -> {
            rig.save(
                IntStream.range(0, LISTINGS / 3)
                    .mapToObj(n -> Rig.patch("k" + n, 77))
                    .collect(joining()));
            rig.loop.pass(A_FEW_REVIEWS);
            assertThat(largest().isLoaded()).isFalse();
            assertThat(use().segments()).isEqualTo(ample.segments());
            assertThat(readers.getFirst().find("k7".getBytes(UTF_8))).isNotNegative();
            return true;
          });
      rig.loop.pass(A_FEW_REVIEWS);
      assertThat(use().segments()).isZero();
      assertThat(use().journals()).isGreaterThan(ample.journals());

      exported.addAll(take(export, LISTINGS));
      assertThat(exported).hasSize(LISTINGS).isEqualTo(take(exportOf(old.index()), LISTINGS));
    }
    assertThat(rig.stock()).hasSize(LISTINGS).containsEntry("k7", 77L);
  }

  @Test
  void anOldSnapshotGivesItsMemoryToTheNewest() {
    List<String> expected = answers();
    restartWith(ample.segments() * 3 / 2);
    try (Snapshot old = rig.store.snapshots().newest()) {
      CheckedBytes retired = largest();
      rig.save(
          IntStream.range(0, LISTINGS / 4).mapToObj(n -> Rig.delete("k" + n)).collect(joining()));
      mergeWithoutReclaiming();

      assertThat(largest()).isNotSameAs(retired);
      assertThat(largest().isLoaded()).isTrue();
      assertThat(retired.isLoaded()).isFalse();
      assertThat(use().oldSnapshots()).isPositive().isLessThan(ample.segments() / 4);
      assertThat(answers(old.index())).isEqualTo(expected);
    }
  }

  @Test
  void aNewFieldComesIntoForceWithItsSegmentsLoaded() {
    rig.writer.reconfigure(
        new ConfigChange.AddFields("{\"colour\":{\"type\":\"keyword\"}}"), _ -> {});
    for (int step = 0; !view().schema().field("colour").isPresent(); step++) {
      assertThat(step).isLessThan(1_000);
      rig.loop.pass(Duration.ofMillis(10));
      rig.logMerges();
    }
    assertThat(rig.store.storage().segments()).allMatch(StorageReport.Segment::loaded);
  }

  @Test
  void aCodebookIsInTheBudgetForAsLongAsItIsHeld() {
    int dimensions = 4_096;
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> sample = Stream.generate(() -> new byte[dimensions]).limit(100).toList();
    sample.forEach(code -> code[random.nextInt(dimensions)] = Byte.MAX_VALUE);
    Codebook codebook = KMeans.train(sample, 50);
    assertThat(codebook.offHeapBytes()).isGreaterThan((long) dimensions * codebook.cellCount());

    String field = "{\"look\":{\"type\":\"vector\",\"dimensions\":%d}}".formatted(dimensions);
    rig.writer.reconfigure(new ConfigChange.AddFields(field), _ -> {});
    rig.writer.reconfigure(new ConfigChange.SetCodebook("look", codebook.text()), _ -> {});
    rig.loop.pass(A_FEW_REVIEWS);
    assertThat(use().tables()).isEqualTo(ample.tables() + codebook.offHeapBytes());

    rig.writer.reconfigure(new ConfigChange.CancelFields(), _ -> {});
    rig.rest();
    assertThat(use().tables()).isLessThanOrEqualTo(ample.tables());
  }

  private void mergeWithoutReclaiming() {
    for (int second = 0; second < 10; second++) {
      rig.logMerges();
      rig.loop.pass(Duration.ofSeconds(1));
    }
  }

  private void restartWith(long memoryBytes) {
    rig.loop.indexMemoryBytes = memoryBytes;
    rig.restart();
    rig.lead();
    rig.loop.pass(A_FEW_REVIEWS);
  }

  private void assertWithinLimit() {
    rig.loop.pass(A_FEW_REVIEWS);
    assertThat(use().privateBytes() + use().listings()).isLessThanOrEqualTo(use().limit());
  }

  private void flipFirstListing() throws IOException {
    String name = rig.store.storage().segments().getFirst().name();
    try (var file = new RandomAccessFile(path.resolve(name).toFile(), "rw")) {
      file.seek(20);
      int sound = file.read();
      file.seek(20);
      file.write(sound ^ 1);
    }
  }

  private MemoryUse use() {
    return rig.store.storage().memory();
  }

  private IndexView view() {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      return newest.index();
    }
  }

  private CheckedBytes largest() {
    return view().segments().getFirst().segment().bytes();
  }

  private List<String> answers() {
    return answers(view());
  }

  /** Enough of each shape that the tables for it are built, and then used. */
  private static List<String> answers(IndexView view) {
    return IntStream.range(0, 1_200)
        .mapToObj(n -> answer(view, SHAPES.get(n % SHAPES.size()).formatted(word(n % WORDS))))
        .toList();
  }

  private String answer(String search) {
    return answer(view(), search);
  }

  private static String answer(IndexView view, String search) {
    BytesRefBuilder json = new BytesRefBuilder();
    SearchRequest request = SearchRequest.parse(Json.read(search.getBytes(UTF_8)), view.schema());
    new Searcher().search(view, request, null, () -> {}, json);
    return json.get().utf8ToString();
  }

  private static ExportScan exportOf(IndexView view) {
    byte[] body = "{\"q\":\"kettle\",\"fields\":[\"stock\"]}".getBytes(UTF_8);
    return new ExportScan(
        view, ExportRequest.parse(Json.read(body), view.schema()), null, () -> {});
  }

  private static List<String> take(ExportScan export, int most) {
    List<String> listings = new ArrayList<>();
    for (ExportScan.Step step;
        listings.size() < most && (step = export.advance()) != ExportScan.Step.DONE; ) {
      if (step == ExportScan.Step.LISTING) {
        BytesRefBuilder json = new BytesRefBuilder();
        export.write(json);
        listings.add(json.get().utf8ToString());
      }
    }
    export.confirm();
    return listings;
  }

  private static String listings(int first, int count) {
    SplittableRandom random = new SplittableRandom(first);
    return IntStream.range(first, first + count)
        .mapToObj(
            n ->
                """
                {"put":{"id":"k%d","title":"kettle","brand":"%s","stock":%d,"description":"%s"}}
                """
                    .formatted(
                        n,
                        word(random.nextInt(50)),
                        random.nextInt(20),
                        random
                            .ints(120, 0, WORDS)
                            .mapToObj(MemoryTest::word)
                            .collect(joining(" "))))
        .collect(joining());
  }

  private static String word(int number) {
    return "wo"
        + (char) ('a' + number / 676)
        + (char) ('a' + number / 26 % 26)
        + (char) ('a' + number % 26)
        + "n";
  }
}
