package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;
import tessera.index.terms.TermIndex;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

class TermIndexTest {
  private static final Schema SCHEMA = RandomListings.SCHEMA;
  private static final Field SELLER = SCHEMA.field("seller").orElseThrow();

  private final Arena arena = Arena.ofAuto();

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 6, 7, 8, 9, 11, 17, 64, 65, 1_000, 20_000})
  void segmentsOfBothFormatsFindJustTheirOwnTerms(int count) {
    List<String> all = IntStream.range(0, 2 * count + 300).mapToObj(n -> "s" + n).toList();

    checkFinds(all.subList(0, count), all);
  }

  /** Their hashes differ, but all lead to the last buckets, from which probes go round. */
  @Test
  void termsThatCrowdOneBucketAreFoundByTheirOrder() {
    List<String> all =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "s" + n)
            .filter(seller -> termOf(seller).hash() >>> 24 == 0xFF)
            .limit(1_200)
            .toList();
    List<String> held = all.subList(0, 600);
    TermIndex index = segmentOf(held, Segment.FORMAT).segment().dictionary().index();
    assertThat(held.stream().map(seller -> index.firstBlock(termOf(seller).hash(), _ -> false)))
        .contains(TermIndex.CROWDED);

    checkFinds(held, all);
  }

  @Test
  void theFlatTableSeldomNamesAWrongBlock() {
    int count = 20_000;
    List<String> held = IntStream.range(0, count).mapToObj(n -> "s" + n).sorted().toList();
    TermIndex index = segmentOf(held, Segment.FORMAT).segment().dictionary().index();

    assertThat(
            IntStream.range(0, count)
                .filter(
                    n ->
                        index.likelyBlock(termOf(held.get(n)).hash())
                            != n >>> TermDictionary.BLOCK_SHIFT)
                .count())
        .isLessThan(count / 40);
    assertThat(
            IntStream.range(0, count)
                .filter(n -> index.likelyBlock(termOf("t" + n).hash()) != TermIndex.NONE)
                .count())
        .isLessThan(count / 25);
  }

  private void checkFinds(List<String> held, List<String> sought) {
    List<LiveSegment> segments = List.of(segmentOf(held, 5), segmentOf(held, Segment.FORMAT));
    Set<String> present = Set.copyOf(held);
    for (List<String> some : sought.stream().gather(Gatherers.windowFixed(40)).toList()) {
      List<Term> terms = some.stream().map(TermIndexTest::termOf).toList();
      TermFinder finder = TermFinder.ofEach(segments, terms);
      for (int s = 0; s < segments.size(); s++) {
        Segment segment = segments.get(s).segment();
        for (int i = 0; i < some.size(); i++) {
          String id = some.get(i);
          List<Integer> expected =
              present.contains(id) ? List.of(segment.find(id.getBytes(UTF_8))) : List.of();
          assertThat(docsOf(finder.postings(s, i), segment)).as(id).isEqualTo(expected);
          assertThat(docsOf(segment.postings(terms.get(i)), segment)).as(id).isEqualTo(expected);
        }
      }
    }
  }

  private static List<Integer> docsOf(Postings postings, Segment segment) {
    int[] docs = new int[1_024];
    int count = postings == null ? 0 : postings.decode(0, segment.size(), docs, docs.length);
    return IntStream.of(docs).limit(count).boxed().toList();
  }

  /** Each seller has one listing, whose id is the seller's name. */
  private LiveSegment segmentOf(List<String> sellers, int format) {
    List<Document> documents = new ArrayList<>();
    for (String seller : sellers) {
      String json = "{\"id\":\"%s\",\"seller\":\"%s\"}".formatted(seller, seller);
      documents.add(Document.of(RandomListings.parse(json), SCHEMA));
    }
    Segment segment = RandomListings.open(SegmentBuilder.build(documents, SCHEMA, format), arena);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }

  private static Term termOf(String seller) {
    return Term.keyword(SELLER, new BytesRef(seller));
  }
}
