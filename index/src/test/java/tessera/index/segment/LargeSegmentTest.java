package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import jdk.incubator.vector.ShortVector;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.updates.Deletes;
import tessera.index.write.SegmentMerger;

/** The shapes that only a large segment has: many windows, wide members, offsets past 32 bits. */
class LargeSegmentTest {
  @ParameterizedTest
  @ValueSource(ints = {65_535, 65_536, 65_537, 131_072, 700_001})
  void listsOfEveryDensityAnswerAsTheModelDoes(int size) throws IOException {
    checkLists(size);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 32})
  void answersAreTheSameWithNarrowVectors(int vectorBytes, @TempDir Path dir) throws Exception {
    Path log = dir.resolve("log");
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-XX:MaxVectorSize=" + vectorBytes,
                "-cp",
                System.getProperty("java.class.path"),
                NarrowVectors.class.getName(),
                Integer.toString(vectorBytes))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(child.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(child.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      child.destroyForcibly();
    }
  }

  /** The vector width is fixed as a JVM starts, so this runs in one of its own. */
  static final class NarrowVectors {
    private NarrowVectors() {}

    static void main(String[] args) throws IOException {
      assertThat(ShortVector.SPECIES_PREFERRED.vectorByteSize())
          .isLessThanOrEqualTo(Integer.parseInt(args[0]));
      checkLists(700_001);
    }
  }

  @Test
  void readsAndMergesPastFourGibibytes(@TempDir Path dir) throws IOException {
    int size = 4_200;
    byte[] mostlyZeros = new byte[1 << 20];
    IntFunction<BytesRef> stored =
        doc -> {
          ByteBuffer.wrap(mostlyZeros).putInt(doc % 100 == 99 ? doc : 0);
          return new BytesRef(mostlyZeros);
        };
    Random random = new Random(1);
    List<PostingsModel> words = someLists(size, random);
    try (SparseFile file = new SparseFile(dir.resolve("segment"));
        Arena arena = Arena.ofConfined()) {
      new SyntheticSource(size, words, stored).writeTo(file);
      Segment segment = Segment.open("large", file.map(arena), RandomListings.SCHEMA).reader();

      assertThat(segment.sizeBytes()).isGreaterThan(1L << 32);
      BytesRefBuilder found = new BytesRefBuilder();
      for (int doc : new int[] {0, 2_099, 4_095, 4_099, size - 1}) {
        segment.stored(doc, found);
        assertThat(found.get()).isEqualTo(stored.apply(doc));
        assertThat(segment.find(SyntheticSource.bigEndian(doc).bytes)).isEqualTo(doc);
      }
      checkAll(words, segment, random);

      Deletes allButLast = Deletes.allocate(size, arena);
      IntStream.range(0, size - 1).forEach(allButLast::add);
      merge(new LiveSegment(segment, allButLast, size - 1), arena).stored(0, found);
      assertThat(found.get()).isEqualTo(stored.apply(size - 1));
    }
  }

  private static void checkLists(int size) throws IOException {
    Random random = new Random(size);
    List<PostingsModel> words = someLists(size, random);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new SyntheticSource(size, words, _ -> new BytesRef()).writeTo(out);
    try (Arena arena = Arena.ofConfined()) {
      Segment segment = RandomListings.open(out.toByteArray(), arena);
      checkAll(words, segment, random);
      checkAll(
          words, merge(new LiveSegment(segment, Deletes.allocate(size, arena), 0), arena), random);
    }
  }

  private static void checkAll(List<PostingsModel> words, Segment segment, Random random) {
    for (int word = 0; word < words.size(); word++) {
      words.get(word).check(segment.postings(SyntheticSource.word(word)), segment.size(), random);
    }
  }

  private static Segment merge(LiveSegment input, Arena arena) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentMerger.merge(List.of(input), RandomListings.SCHEMA, Segment.FORMAT, out, arena);
    return RandomListings.open(out.toByteArray(), arena);
  }

  /**
   * Each length three times: spread evenly, and crowded at the end and elsewhere to burst buckets.
   */
  private static List<PostingsModel> someLists(int size, Random random) {
    List<PostingsModel> lists = new ArrayList<>();
    for (int length = 1; length < size / 4; length += 1 + length / 2) {
      int crowd = 3 * length;
      int start = random.nextInt(size - crowd);
      lists.add(list(random.ints(length, 0, size), random));
      lists.add(list(random.ints(length, start, start + crowd), random));
      lists.add(list(IntStream.range(size - length, size), random));
    }
    return lists;
  }

  private static PostingsModel list(IntStream docs, Random random) {
    double headlineShare = new double[] {0, 0.3, 0.3, 1}[random.nextInt(4)];
    PostingsModel model = new PostingsModel();
    docs.forEach(doc -> model.add(doc, random.nextDouble() < headlineShare));
    return model;
  }

  /** Leaves a hole in place of each write of zeros, so that the test needs little disk. */
  private static final class SparseFile extends OutputStream {
    private static final byte[] ZEROS = new byte[1 << 16];

    private final FileChannel channel;
    private long sizeBytes;

    SparseFile(Path path) throws IOException {
      channel =
          FileChannel.open(
              path,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
    }

    MemorySegment map(Arena arena) throws IOException {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      if (!Arrays.equals(bytes, from, from + length, ZEROS, 0, length)) {
        assertThat(channel.write(ByteBuffer.wrap(bytes, from, length), sizeBytes))
            .isEqualTo(length);
      }
      sizeBytes += length;
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
