package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.io.Scratch;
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
  void soHasOneWhosePostingsOutnumberTheListingsManyTimes() {
    Segment segment =
        RandomListings.open(
            RandomListings.build(
                IntStream.range(0, SIZE).mapToObj(PrefixListsTest::wordyListing).toList()),
            arena);
    for (String start : List.of("k", "ka", "kab", "kb", "kbc", "l")) {
      TreeSet<Integer> members = new TreeSet<>();
      for (int n = 0; n < SIZE; n++) {
        if (wordsOf(n).anyMatch(word -> word.startsWith(start))) {
          members.add(segment.find(Integer.toString(n).getBytes(UTF_8)));
        }
      }
      assertThat(members(segment.postings(Term.start(new BytesRef(start))), false))
          .as(start)
          .isEqualTo(List.copyOf(members));
    }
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

    // With no memory for its buffers, and a disk that is full for every third chunk.
    var scratch =
        new Scratch() {
          int chunks;

          @Override
          public Arena newArena() {
            return Arena.ofConfined();
          }

          @Override
          public boolean mayKeep(long sizeBytes) {
            return sizeBytes < 4096;
          }

          @Override
          public Optional<Spilled> spill(byte[] chunk) {
            byte[] copy = chunk.clone();
            return ++chunks % 3 == 0 ? Optional.empty() : Optional.of(() -> copy);
          }
        };
    ByteArrayOutputStream spilled = new ByteArrayOutputStream();
    SegmentMerger.merge(inputs, RandomListings.SCHEMA, Segment.FORMAT, spilled, arena, scratch);
    assertThat(scratch.chunks).isGreaterThan(6);
    assertThat(spilled.toByteArray()).isEqualTo(merged.toByteArray());
  }

  private static byte[] build(int from, int to) {
    return RandomListings.build(
        IntStream.range(from, to).mapToObj(PrefixListsTest::listing).toList());
  }

  private static Listing wordyListing(int n) {
    String words = wordsOf(n).collect(joining(", "));
    return RandomListings.parse("{\"id\":\"%d\",\"description\":\"%s\"}".formatted(n, words));
  }

  /** Each listing has a run of its own among the words of one start, so none may be lost. */
  private static Stream<String> wordsOf(int n) {
    String start = List.of("kab", "kac", "kbc", "kbd", "lab").get(n % 5);
    return IntStream.range(0, 12)
        .mapToObj(i -> Integer.toString(100_000 + n * 12 + i))
        .map(digits -> digits.chars().mapToObj(c -> Character.toString(c - '0' + 'f')))
        .map(letters -> start + letters.collect(joining()));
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
