package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.io.HashIndex;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.terms.Term;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

/**
 * Ids and keywords that were chosen to have one hash. In quadratic time this takes many minutes.
 */
class CollidingKeysTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final Field SELLER = SCHEMA.field("seller").orElseThrow();
  private static final int SPELLINGS = 50;

  // MurmurHash3's constants, and the index's seed.
  private static final int C1 = 0xCC9E2D51;
  private static final int C2 = 0x1B873593;
  private static final int C3 = 0xE6546B64;
  private static final int SEED = 0x7E55E7A;

  @ParameterizedTest
  @ValueSource(ints = {5, Segment.FORMAT})
  @Timeout(value = 90, threadMode = ThreadMode.SEPARATE_THREAD)
  void areWrittenAndFoundAsQuicklyAsAny(int format) {
    List<String> ids = colliding("", SEED);
    int firstBlock = SELLER.ordinal() | blockOf("\0aaa");
    List<String> sellers = colliding("aaa", step(SEED, firstBlock));
    assertThat(ids.stream().map(id -> HashIndex.hash(id.getBytes(UTF_8), 0, 24)).distinct())
        .hasSize(1);
    assertThat(sellers.stream().map(each -> termOf(each).hash()).distinct()).hasSize(1);
    List<Document> documents = new ArrayList<>();
    for (int i = 1; i < ids.size(); i++) {
      String line =
          "{\"put\":{\"id\":\"%s\",\"seller\":\"%s\",\"popularity\":%d}}"
              .formatted(ids.get(i), sellers.get(i), i * 7919 % 1000);
      var put = (Operation.Put) OperationReader.parse(line.getBytes(UTF_8), SCHEMA).getFirst();
      documents.add(Document.of(put.listing(), SCHEMA));
    }

    byte[] bytes = SegmentBuilder.build(documents, SCHEMA, format);
    MemorySegment memory =
        Arena.ofAuto().allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Segment segment = Segment.open("colliding", memory, SCHEMA);

    BytesRefBuilder found = new BytesRefBuilder();
    assertThat(segment.find(ids.getFirst().getBytes(UTF_8))).isEqualTo(-1);
    assertThat(segment.dictionary().postings(termOf(sellers.getFirst()))).isNull();
    assertThat(segment.keywords(SELLER).ordinalOf(termOf(sellers.getFirst()))).isEqualTo(-1);
    for (int i = 1; i < ids.size(); i++) {
      segment.id(segment.find(ids.get(i).getBytes(UTF_8)), found);
      assertThat(found.get().utf8ToString()).isEqualTo(ids.get(i));
      assertThat(segment.dictionary().postings(termOf(sellers.get(i)))).isNotNull();
      assertThat(segment.keywords(SELLER).ordinalOf(termOf(sellers.get(i)))).isEqualTo(i - 1);
    }
  }

  private static Term termOf(String seller) {
    return Term.keyword(SELLER, new BytesRef(seller));
  }

  /** In order. Each of three places has many spellings that lead from one state to the next. */
  private static List<String> colliding(String prefix, int firstState) {
    Random random = new Random(1);
    List<String> keys = List.of(prefix);
    for (int state = firstState, next = 1; next <= 3; state = next++) {
      Set<String> spellings = new TreeSet<>();
      while (spellings.size() < SPELLINGS) {
        int first = (random.nextInt() & 0x0F0F0F0F) | 0x60606060;
        int mixed = Integer.rotateRight((next - C3) * inverse(5), 13) ^ step(state, first);
        int second = Integer.rotateRight(mixed * inverse(C2), 15) * inverse(C1);
        byte[] eight =
            ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(first)
                .putInt(second)
                .array();
        String spelling = new String(eight, UTF_8);
        if (spelling.matches("\\w{8}")) {
          spellings.add(spelling);
        }
      }
      keys = keys.stream().flatMap(start -> spellings.stream().map(end -> start + end)).toList();
    }
    return keys;
  }

  private static int blockOf(String four) {
    return ByteBuffer.wrap(four.getBytes(UTF_8)).order(ByteOrder.LITTLE_ENDIAN).getInt();
  }

  private static int step(int state, int block) {
    return Integer.rotateLeft(state ^ (Integer.rotateLeft(block * C1, 15) * C2), 13) * 5 + C3;
  }

  private static int inverse(int odd) {
    return BigInteger.valueOf(odd).modInverse(BigInteger.ONE.shiftLeft(Integer.SIZE)).intValue();
  }
}
