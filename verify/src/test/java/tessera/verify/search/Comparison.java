package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.segment.IndexView;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Page;
import tessera.verify.oracle.Pages;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Puts reads to the index at once, from any thread, and to the oracle later, in {@link #check}. So
 * the oracle does not slow readers down, and a read that is repeated costs it nothing.
 */
final class Comparison {
  private static final int THREADS = 4;

  /** A read, which has one right answer. */
  private sealed interface Read {}

  /** A search and the pages after it, with the snapshot of each. */
  private record Search(JsonNode body, List<Long> seqs) implements Read {}

  private record Export(JsonNode body, long seq) implements Read {}

  private record Get(String id, long seq) implements Read {}

  private record Gets(JsonNode body, long seq) implements Read {}

  private final Oracle oracle;
  private final ThreadLocal<Reader> readers = ThreadLocal.withInitial(Reader::new);

  /** Each read's distinct answers: its pages, the lines of each of its parts, or its listing. */
  private final Map<Read, Set<List<String>>> answers = new ConcurrentHashMap<>();

  private final Map<IndexView, Partitions> partitioned = new ConcurrentHashMap<>();

  /** 0 for none. The property puts every test's searches to partitions. */
  private int partitionCount = Integer.getInteger("partitions", 0);

  Comparison(Oracle oracle) {
    this.oracle = oracle;
  }

  /** From now on, each search must also give the same bytes in so many partitions. */
  Comparison alsoInPartitions(int count) {
    partitionCount = count;
    return this;
  }

  /** Follows cursors to the end or to the given number of pages, each in the snapshot supplied. */
  void search(ObjectNode body, int maxPages, Supplier<Snapshot> snapshots) {
    List<Long> seqs = new ArrayList<>();
    List<String> pages = new ArrayList<>();
    byte[] after = null;
    do {
      Snapshot snapshot = snapshots.get();
      Reader.Page page = readers.get().search(snapshot, body, after);
      if (partitionCount > 0) {
        partitioned
            .computeIfAbsent(snapshot.index(), whole -> Partitions.byHash(whole, partitionCount))
            .requireSame(page, body, after);
      }
      seqs.add(snapshot.token().seq());
      pages.add(page.json());
      after = page.next();
    } while (after != null && pages.size() < maxPages);
    record(new Search(body.deepCopy(), seqs), pages);
  }

  /**
   * Exports in parts, each of which must be in order and which together must be the whole.
   *
   * @param stretch after so many listings, it resumes from its cursor in the next snapshot supplied
   * @param snapshots all of one seq
   */
  void export(ObjectNode body, int parts, int stretch, Supplier<Snapshot> snapshots) {
    List<String> found = new ArrayList<>();
    for (int i = 0; i < parts; i++) {
      ObjectNode part = body.deepCopy();
      part.putArray("part").add(i).add(parts);
      found.add(Reader.export(part, stretch, snapshots));
    }
    record(new Export(body.deepCopy(), snapshots.get().token().seq()), found);
  }

  /** See {@link Reader#abandon}. This thread's next read has whatever that leaves behind. */
  boolean abandon(JsonNode body, Snapshot snapshot, int atYieldPoint, int atByte) {
    return readers.get().abandon(snapshot, body, atYieldPoint, atByte);
  }

  void get(String id, Snapshot snapshot) {
    record(new Get(id, snapshot.token().seq()), readers.get().get(snapshot, id).stream().toList());
  }

  void gets(JsonNode body, Snapshot snapshot) {
    record(new Gets(body, snapshot.token().seq()), List.of(readers.get().gets(snapshot, body)));
  }

  /** Requires the oracle's answer to every read since the last call. Nothing may be writing. */
  void check() {
    assertThat(answers).as("reads to check").isNotEmpty();
    try (ForkJoinPool pool = new ForkJoinPool(THREADS)) {
      answers.entrySet().stream()
          .map(entry -> pool.submit(() -> failureOf(entry.getKey(), entry.getValue())))
          .toList()
          .forEach(task -> task.join().ifPresent(failure -> fail(failure, pool)));
    }
    answers.clear();
    // Each partition has a node's caches, so a few snapshots' worth would fill the heap.
    partitioned.clear();
  }

  private static void fail(AssertionError failure, ForkJoinPool pool) {
    var _ = pool.shutdownNow();
    throw failure;
  }

  private void record(Read read, List<String> answer) {
    answers.computeIfAbsent(read, _ -> ConcurrentHashMap.newKeySet()).add(answer);
  }

  private Optional<AssertionError> failureOf(Read read, Set<List<String>> distinct) {
    try {
      for (List<String> answer : distinct) {
        switch (read) {
          case Search search -> checkPages(search, answer);
          case Export export -> checkParts(export, answer);
          case Get get -> checkListing(get, answer);
          case Gets gets -> checkListings(gets, Json.parse(answer.getFirst()));
        }
      }
      return Optional.empty();
    } catch (AssertionError failure) {
      return Optional.of(
          new AssertionError(
              "%s, with %d distinct answers: %s"
                  .formatted(read, distinct.size(), failure.getMessage()),
              failure));
    }
  }

  private void checkPages(Search search, List<String> pages) {
    Map<Long, Pages> bySeq = new HashMap<>();
    Page expected = null;
    for (int page = 0; page < pages.size(); page++) {
      long seq = search.seqs().get(page);
      expected =
          bySeq
              .computeIfAbsent(seq, _ -> oracle.pages(seq, search.seqs().getFirst(), search.body()))
              .after(page == 0 ? null : expected.next());
      JsonNode found = Json.parse(pages.get(page));
      assertThat(expected.differenceFrom(found)).as("page %d", page).isEmpty();
      assertThat(found.path("facet_totals").propertyNames())
          .containsExactlyElementsOf(found.path("facets").propertyNames());
      for (int hit = 0; hit < found.path("hits").size(); hit++) {
        assertSame(found.path("hits").get(hit), expected.answer().path("hits").get(hit), seq);
      }
    }
  }

  private void checkParts(Export export, List<String> parts) {
    List<ObjectNode> expected = oracle.export(export.seq(), export.body()).toList();
    Set<JsonNode> allIds = new HashSet<>();
    for (String part : parts) {
      List<JsonNode> found = part.lines().map(Json::parse).toList();
      Set<JsonNode> ids = new HashSet<>();
      for (JsonNode listing : found) {
        assertThat(allIds.add(listing.get("id"))).as("%s comes once", listing.get("id")).isTrue();
        ids.add(listing.get("id"));
      }
      List<ObjectNode> inOrder = expected.stream().filter(l -> ids.contains(l.get("id"))).toList();
      assertThat(found.size()).as("listings in a part").isEqualTo(inOrder.size());
      for (int n = 0; n < found.size(); n++) {
        assertSame(found.get(n), inOrder.get(n), export.seq());
      }
    }
    assertThat(allIds.size()).as("listings in all parts").isEqualTo(expected.size());
  }

  private void checkListing(Get get, List<String> found) {
    Optional<ObjectNode> expected = oracle.get(get.seq(), get.id());
    assertThat(found).hasSize(expected.isPresent() ? 1 : 0);
    expected.ifPresent(listing -> assertSame(Json.parse(found.getFirst()), listing, get.seq()));
  }

  private void checkListings(Gets gets, JsonNode found) {
    JsonNode expected = oracle.gets(gets.seq(), gets.body());
    assertThat(Json.sameDigits(expected, found)).as("%s should be %s", found, expected).isTrue();
  }

  /** Numbers keep their digits, and members come in the schema's order and then by name. */
  private void assertSame(JsonNode found, JsonNode expected, long seq) {
    Schema schema = oracle.schemaAt(seq);
    Comparator<String> order =
        Comparator.<String>comparingInt(
                name -> schema.field(name).map(Field::ordinal).orElse(Integer.MAX_VALUE))
            .thenComparing(Comparator.naturalOrder());
    List<String> names = expected.propertyNames().stream().sorted(order).toList();
    if (!Json.sameDigits(expected, found) || !List.copyOf(found.propertyNames()).equals(names)) {
      throw new AssertionError("%s should be %s, as %s".formatted(found, expected, names));
    }
  }
}
