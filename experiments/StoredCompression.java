package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.schema.Schema;

/**
 * Compares ways to compress stored listings. Each argument is a file of listings as NDJSON: its
 * even lines train the dictionary, and its odd lines are measured. Not part of the build: compile
 * it against the index module, zstd-jni and lz4-java. Results: journal/stored-compression.md.
 */
public final class StoredCompression {
  private static final Schema SCHEMA = Schema.listings();
  private static final byte[] SPARE = new byte[2 << 20];
  private static final int ROUNDS = 15;

  /** {@code read} gives bytes that a projection can use; {@code all} says if it takes every field. */
  private record Option(String name, UnaryOperator<byte[]> write, Reader read) {}

  private interface Reader {
    void read(byte[] written, boolean all, BytesRefBuilder into);
  }

  public static void main(String[] args) throws IOException {
    for (String file : args) {
      List<byte[]> all = Files.readAllLines(Path.of(file)).stream().map(l -> stored(l)).toList();
      List<byte[]> measured = half(all, 1);
      System.out.println(file + ": bytes, and ns to write, to read four fields, to read all");
      options(half(all, 0)).forEach(option -> measure(option, measured));
    }
  }

  private static List<Option> options(List<byte[]> training) {
    var trainer = new ZstdDictTrainer(64 << 20, 16 << 10);
    training.forEach(trainer::addSample);
    long start = cpuNanos();
    byte[] dictionary = trainer.trainSamples();
    System.out.printf("  training took %d ms%n", (cpuNanos() - start) / 1_000_000);
    var lz4 = LZ4Factory.nativeInstance();
    Reader copy = (in, _, into) -> into.copyBytes(in, 0, in.length);
    Option zstd = zstd("zstd", new byte[0]);
    return List.of(
        new Option("none", in -> in, copy),
        new Option(
            "LZ4",
            in -> Arrays.copyOf(SPARE, lz4.fastCompressor().compress(in, SPARE)),
            (in, _, into) -> into.setLength(lz4.safeDecompressor().decompress(in, into.bytes()))),
        zstd,
        zstd("zstd, dictionary", dictionary),
        descriptionOnly(zstd),
        new Option("fixed code, long values", in -> Packing.pack(in, SCHEMA), copy));
  }

  private static Option zstd(String name, byte[] dictionary) {
    var compressor = new ZstdCompressCtx().setLevel(1).setMagicless(true).setDictID(false);
    var decompressor = new ZstdDecompressCtx().setMagicless(true);
    if (dictionary.length > 0) {
      compressor.loadDict(dictionary);
      decompressor.loadDict(dictionary);
    }
    return new Option(
        name,
        in -> Arrays.copyOf(SPARE, compressor.compress(SPARE, in)),
        (in, _, into) -> into.setLength(decompressor.decompress(into.bytes(), in)));
  }

  private static Option descriptionOnly(Option inner) {
    int tag = SCHEMA.field("description").orElseThrow().ordinal();
    BytesRefBuilder value = buffer();
    BiConsumer<byte[], BytesRefBuilder> expand = (in, to) -> inner.read.read(in, true, to);
    return new Option(
        inner.name + ", description",
        in -> replace(in, tag, inner.write),
        (in, all, into) -> {
          UnaryOperator<byte[]> expanded =
              code -> {
                expand.accept(code, value);
                return Arrays.copyOf(value.bytes(), value.length());
              };
          byte[] plain = all ? replace(in, tag, expanded) : in;
          into.copyBytes(plain, 0, plain.length);
        });
  }

  private static byte[] replace(byte[] stored, int tag, UnaryOperator<byte[]> change) {
    List<Member> members = Members.decode(stored);
    members.replaceAll(
        member -> {
          if (member.tag() != tag) {
            return member;
          }
          var old = member.value();
          byte[] value = Arrays.copyOfRange(old.bytes, old.offset, old.offset + old.length);
          return new Member(tag, member.name(), new org.apache.lucene.util.BytesRef(change.apply(value)));
        });
    return Member.encode(members);
  }

  private static void measure(Option option, List<byte[]> listings) {
    List<byte[]> written = listings.stream().map(option.write).toList();
    Projection hit = Projection.of(List.of("title", "price", "stock"), SCHEMA);
    System.out.printf(
        "  %-24s %6.0f %7d %7d %7d%n",
        option.name,
        written.stream().mapToInt(each -> each.length).average().orElseThrow(),
        bestNanos(() -> listings.forEach(option.write::apply)) / listings.size(),
        bestNanos(reading(option, written, hit, false)) / listings.size(),
        bestNanos(reading(option, written, Projection.all(SCHEMA), true)) / listings.size());
  }

  private static Runnable reading(Option option, List<byte[]> written, Projection fields, boolean all) {
    BytesRefBuilder stored = buffer();
    BytesRefBuilder json = buffer();
    return () -> {
      for (byte[] each : written) {
        option.read.read(each, all, stored);
        json.clear();
        fields.write(stored.get(), json);
      }
    };
  }

  private static long bestNanos(Runnable pass) {
    long best = Long.MAX_VALUE;
    for (int round = 0; round < ROUNDS; round++) {
      long start = cpuNanos();
      pass.run();
      best = Math.min(best, cpuNanos() - start);
    }
    return best;
  }

  private static BytesRefBuilder buffer() {
    BytesRefBuilder buffer = new BytesRefBuilder();
    buffer.grow(SPARE.length);
    return buffer;
  }

  private static List<byte[]> half(List<byte[]> all, int parity) {
    return IntStream.range(0, all.size()).filter(i -> i % 2 == parity).mapToObj(all::get).toList();
  }

  private static byte[] stored(String json) {
    byte[] line = ("{\"put\":" + json + "}").getBytes(UTF_8);
    return ((Operation.Put) Operations.parse(line, SCHEMA).getFirst()).listing().stored();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
