package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Quorum;
import tessera.index.search.plan.Sieve;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;

/** Random unions of every kind of list, beside sets of bits. */
class SieveTest {
  private static final int SIZE = 140_000;

  /** One doc in so many has each word. The last two words are only in runs of docs. */
  private static final int[] ODDS = {2, 7, 25, 40, 60, 200, 900, 5_000, 16_000, 40_000, 1, 2};

  private static final List<Model> WORDS = drawWords();
  private static final Segment SEGMENT =
      Titles.loaded(IntStream.range(0, SIZE).toArray(), SieveTest::text).segment();

  private final DocBatch batch = new DocBatch();

  private record Model(BitSet members, BitSet inHeadline) {
    Model() {
      this(new BitSet(), new BitSet());
    }

    void addAll(List<Model> parts, boolean needsHeadline) {
      BitSet anywhere = (BitSet) parts.getFirst().members.clone();
      BitSet inside = (BitSet) parts.getFirst().inHeadline.clone();
      for (Model part : parts) {
        anywhere.and(part.members);
        inside.and(part.inHeadline);
      }
      members.or(needsHeadline ? inside : anywhere);
      inHeadline.or(inside);
    }
  }

  private record Drawn(UnionPostings union, Model model) {}

  static IntStream seeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aUnionListsAndKeepsJustItsMembers(int seed) {
    Random random = new Random(seed);
    Drawn drawn = draw(random, 2);
    assertThat(readAll(drawn.union::read, random)).isEqualTo(drawn.model.members);
    for (int round = 0; round < 20; round++) {
      int span = 1 + random.nextInt(SIZE >> random.nextInt(10));
      int from = random.nextInt(SIZE - span + 1);
      int count = 1 + random.nextInt(DocBatch.CAPACITY >> random.nextInt(10));
      List<Integer> docs =
          new ArrayList<>(random.ints(count, from, from + span).sorted().boxed().toList());
      if (random.nextBoolean()) {
        docs = docs.stream().distinct().toList();
      } else {
        Collections.shuffle(docs, random);
      }
      int[] some = docs.stream().mapToInt(doc -> doc).toArray();
      int[] same = some.clone();
      assertThat(Arrays.stream(some, 0, drawn.union.keep(some, some.length)).boxed().toList())
          .isEqualTo(docs.stream().filter(drawn.model.members::get).toList());
      int kept = drawn.union.keepHeadline(same, same.length);
      assertThat(Arrays.stream(same, 0, kept).boxed().toList())
          .isEqualTo(docs.stream().filter(drawn.model.inHeadline::get).toList());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSieveLeavesOutNoDocThatIsInEnough(int seed) {
    Random random = new Random(seed);
    List<Drawn> all = IntStream.range(0, 1 + seed % 9).mapToObj(_ -> draw(random, 1)).toList();
    int enough = 1 + random.nextInt(all.size() + 1);
    boolean inHeadline = random.nextInt(3) == 0;
    List<Drawn> sufficient = random.nextInt(3) == 0 ? List.of(draw(random, 1)) : List.of();
    int[] held = new int[SIZE];
    for (Drawn one : all) {
      (inHeadline ? one.model.inHeadline : one.model.members).stream().forEach(doc -> held[doc]++);
    }
    BitSet needed = new BitSet();
    IntStream.range(0, SIZE).filter(doc -> held[doc] >= enough).forEach(needed::set);
    sufficient.forEach(one -> needed.or(one.model.members));

    Sieve sieve = new Sieve(unionsOf(all), enough, inHeadline, unionsOf(sufficient), SIZE);
    needed.andNot(readAll(sieve::read, random));

    assertThat(needed.stream().findFirst()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSieveRulesOutNearlyAllOfTwoListsThatSeldomMeet(int seed) {
    List<UnionPostings> two = new ArrayList<>();
    for (int word : List.of(3 + seed % 2, 5)) {
      two.add(new UnionPostings(SIZE, batch));
      two.getLast().add(listOf(word));
    }
    two.getLast().add(listOf(4 - seed % 2));

    BitSet passed = readAll(new Sieve(two, 2, false, List.of(), SIZE)::read, new Random(seed));

    assertThat(passed.cardinality()).isBetween(1, two.getFirst().size() / 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aQuorumListsJustTheDocsThatLackAtMostSoMany(int seed) {
    Random random = new Random(seed);
    int lacking = seed % 3;
    List<Drawn> all = new ArrayList<>();
    while (all.size() <= lacking + seed % 4) {
      Drawn one = draw(random, 2);
      if (Quorum.suits(List.of(one.union), lacking)) {
        all.add(one);
      }
    }
    BitSet expected = new BitSet();
    int[] held = new int[SIZE];
    all.forEach(one -> one.model.members.stream().forEach(doc -> held[doc]++));
    IntStream.range(0, SIZE)
        .filter(doc -> held[doc] >= all.size() - lacking)
        .forEach(expected::set);

    double share = random.nextDouble(0.001, 1);
    Reader quorum =
        (from, to, _, into) -> Quorum.read(unionsOf(all), lacking, share, from, to, into);

    assertThat(readAll(quorum, random)).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestHasJustWhatAUnionAddsToAnother(int seed) {
    Random random = new Random(seed);
    Drawn own = draw(random, 2);
    Drawn other = draw(random, 1);
    BitSet added = (BitSet) own.model.members.clone();
    added.andNot(other.model.members);
    BitSet raised = (BitSet) own.model.inHeadline.clone();
    raised.andNot(other.model.inHeadline);
    added.or(raised);
    own.union.gauge();
    IntsRefBuilder rest = new IntsRefBuilder();

    assertThat(own.union.appendRest(other.union, 1 << 24, rest)).isTrue();
    assertThat(Arrays.copyOf(rest.ints(), rest.length()))
        .isEqualTo(
            added.stream()
                .map(doc -> PostingList.posting(doc, own.model.inHeadline.get(doc) ? 1 : 0))
                .toArray());
  }

  /** As {@link Clause#read}. */
  private interface Reader {
    int read(int from, int to, int want, DocBatch batch);
  }

  private BitSet readAll(Reader reader, Random random) {
    BitSet read = new BitSet();
    for (int from = 0; from < SIZE; ) {
      int to = Math.min(SIZE, from + 1 + random.nextInt((2 * SIZE) >> random.nextInt(8)));
      int want = 1 + random.nextInt(DocBatch.CAPACITY >> random.nextInt(4));
      int next = reader.read(from, to, want, batch);
      assertThat(next).isBetween(from + 1, to);
      int last = from - 1;
      for (int i = 0; i < batch.count; last = batch.docs[i++]) {
        if (batch.docs[i] <= last || batch.docs[i] >= next) {
          throw new AssertionError(batch.docs[i] + " is not between " + last + " and " + next);
        }
        read.set(batch.docs[i]);
      }
      from = next;
    }
    return read;
  }

  private Drawn draw(Random random, int depth) {
    UnionPostings union = new UnionPostings(SIZE, batch);
    Model model = new Model();
    int rarest = random.nextInt(8);
    for (int form = random.nextInt(4); form >= 0; form--) {
      int word = random.nextInt(rarest, random.nextInt(4) == 0 ? ODDS.length : ODDS.length - 2);
      int kind = random.nextInt(depth == 0 ? 5 : 8);
      if (kind < 3) {
        union.add(listOf(word));
      } else if (kind == 3) {
        union.addLater(later -> later.add(listOf(word)), 1 + random.nextInt(SIZE));
      } else if (kind == 4) {
        union.addPool(poolOf(WORDS.get(word), random));
      } else {
        List<Drawn> parts =
            IntStream.range(4, kind).mapToObj(_ -> draw(random, depth - 1)).toList();
        boolean needsHeadline = random.nextInt(3) == 0;
        parts.getFirst().union.gauge();
        union.addIntersectionOfUnions(new ArrayList<>(unionsOf(parts)), needsHeadline);
        model.addAll(parts.stream().map(Drawn::model).toList(), needsHeadline);
        continue;
      }
      model.addAll(List.of(WORDS.get(word)), false);
    }
    return new Drawn(union, model);
  }

  private static IntsRef poolOf(Model word, Random random) {
    List<Integer> postings = new ArrayList<>();
    word.members.stream()
        .forEach(doc -> postings.add(PostingList.posting(doc, word.inHeadline.get(doc) ? 1 : 0)));
    Collections.shuffle(postings, random);
    return new IntsRef(
        postings.stream().mapToInt(posting -> posting).toArray(), 0, postings.size());
  }

  private static List<UnionPostings> unionsOf(List<Drawn> all) {
    return all.stream().map(Drawn::union).toList();
  }

  private static Postings listOf(int word) {
    return Objects.requireNonNull(SEGMENT.postings(Term.word(new BytesRef(wordAt(word)))));
  }

  private static List<Model> drawWords() {
    Random random = new Random(1);
    List<Model> words = new ArrayList<>();
    for (int word = 0; word < ODDS.length; word++) {
      Model model = new Model();
      int from = word < ODDS.length - 2 ? 0 : word % 2 == 0 ? 64_000 : SIZE - 3_000;
      for (int doc = from; doc < (from == 0 ? SIZE : from + 3_000); doc++) {
        if (doc == SIZE - 1 || random.nextInt(ODDS[word]) == 0) {
          model.members.set(doc);
          model.inHeadline.set(doc, word % 5 == 4 || (word != 6 && random.nextInt(3) == 0));
        }
      }
      words.add(model);
    }
    return words;
  }

  private static String text(int doc) {
    String text = "item|item";
    for (int word = 0; word < WORDS.size(); word++) {
      if (WORDS.get(word).members.get(doc)) {
        boolean inTitle = WORDS.get(word).inHeadline.get(doc);
        text = inTitle ? wordAt(word) + " " + text : text + " " + wordAt(word);
      }
    }
    return text;
  }

  private static String wordAt(int index) {
    return "word" + (char) ('a' + index);
  }
}
