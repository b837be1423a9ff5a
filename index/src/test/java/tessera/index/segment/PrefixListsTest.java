package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.listing.Listing;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.terms.Term;
import tessera.index.updates.Deletes;
import tessera.index.write.PrefixLists;
import tessera.index.write.SegmentMerger;

class PrefixListsTest {
  private static final int SIZE = 2 * PrefixLists.MIN_SEGMENT_SIZE;

  private final Arena arena = Arena.ofAuto();

  @Test
  void aStartOfManyWordsHasTheUnionOfTheirLists() {
    Segment segment = RandomListings.open(build(0, SIZE), arena);

    for (String start : List.of("a", "ab", "abx", "ж", "жж", "q", "qq")) {
      Postings union = segment.postings(Term.start(new BytesRef(start)));
      TreeSet<Integer> members = new TreeSet<>();
      TreeSet<Integer> headline = new TreeSet<>();
      IntsRefBuilder pool = new IntsRefBuilder();
      new WordIterator(segment)
          .gather(
              new BytesRef(start),
              WordIterator.NO_BLOCK,
              pool,
              list -> {
                members.addAll(members(list, false));
                headline.addAll(members(list, true));
              });
      for (int i = 0; i < pool.length(); i++) {
        members.add(PostingList.docOf(pool.intAt(i)));
        if (PostingList.headlineBitOf(pool.intAt(i)) == 1) {
          headline.add(PostingList.docOf(pool.intAt(i)));
        }
      }
      assertThat(members(union, false)).as(start).isEqualTo(List.copyOf(members)).isNotEmpty();
      assertThat(members(union, true)).as(start).isEqualTo(List.copyOf(headline));
    }
    assertThat(segment.postings(Term.start(new BytesRef("q"))).isDense()).isFalse();
    assertThat(segment.postings(Term.start(new BytesRef("abx7")))).isNull();
  }

  @Test
  void aMergeWritesThemAfresh() throws IOException {
    List<LiveSegment> inputs = new ArrayList<>();
    for (int from : List.of(0, SIZE / 2)) {
      Segment half = RandomListings.open(build(from, from + SIZE / 2), arena);
      inputs.add(new LiveSegment(half, Deletes.allocate(half.size(), arena), 0));
    }
    ByteArrayOutputStream merged = new ByteArrayOutputStream();
    SegmentMerger.merge(inputs, RandomListings.SCHEMA, Segment.FORMAT, merged, arena);
    assertThat(merged.toByteArray()).isEqualTo(build(0, SIZE));
  }

  private static byte[] build(int from, int to) {
    return RandomListings.build(
        IntStream.range(from, to).mapToObj(PrefixListsTest::listing).toList());
  }

  private static Listing listing(int n) {
    String title = n % 3 == 0 ? "abx" + n : n % 5 == 0 ? "жж" + n : "plain";
    String description = n % 2 == 0 ? "abx" + n + "y" : "also";
    for (int i = 0; n % 64 == 0 && i < 5; i++) {
      description += ", qqa" + n + "x" + i;
    }
    return RandomListings.parse(
        "{\"id\":\"%d\",\"title\":\"%s\",\"description\":\"%s\"}".formatted(n, title, description));
  }

  private static List<Integer> members(Postings list, boolean inHeadline) {
    int[] docs = new int[list.size()];
    int count = list.decode(0, SIZE, docs, docs.length);
    count = inHeadline ? list.keepHeadline(docs, count) : count;
    return IntStream.of(docs).limit(count).boxed().toList();
  }
}
