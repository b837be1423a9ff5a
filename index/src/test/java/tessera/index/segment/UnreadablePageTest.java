package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.io.CorruptDataException;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.updates.Deletes;
import tessera.index.updates.Patches;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

/** Cutting a mapped file short raises the same signal as a sector that cannot be read. */
class UnreadablePageTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final int LISTINGS = 5000;

  private final Arena arena = Arena.ofShared();
  private FileChannel channel;
  private MemorySegment file;
  private Segment segment;

  @BeforeEach
  void map(@TempDir Path directory) throws IOException {
    List<Document> documents =
        IntStream.range(0, LISTINGS)
            .mapToObj("{\"put\":{\"id\":\"k%d\",\"title\":\"kettle\"}}"::formatted)
            .map(
                line ->
                    (Operation.Put) OperationReader.parse(line.getBytes(UTF_8), SCHEMA).getFirst())
            .map(put -> Document.of(put.listing(), SCHEMA))
            .toList();
    Path path =
        Files.write(
            directory.resolve("segment"), SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT));
    channel = FileChannel.open(path, READ, WRITE);
    file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    segment = Segment.open("segment", file, SCHEMA);
  }

  @AfterEach
  void unmap() throws IOException {
    arena.close();
    channel.close();
  }

  @Test
  void verifyingABlockFindsDamage() throws IOException {
    channel.truncate(0);

    assertDamage(segment.bytes()::verifyAll);
    assertDamage(() -> segment.bytes().load((size, _) -> arena.allocate(size)));
    assertDamage(() -> Segment.open("segment", file, SCHEMA));
  }

  @Test
  void aSearchThatIsCompiledFindsDamageInAStoredListing() throws IOException {
    segment.bytes().load((size, _) -> arena.allocate(size));
    LiveSegment live =
        new LiveSegment(
            segment, Deletes.allocate(LISTINGS, arena), 0, Patches.allocate(LISTINGS, arena), 0);
    ListingReader reader = new ListingReader();
    for (int i = 0; i < 100 * LISTINGS; i++) {
      fetch(live, i % LISTINGS, reader);
    }
    channel.truncate(0);

    IntStream.range(0, 100).forEach(doc -> assertDamage(() -> fetch(live, doc, reader)));
  }

  private static void fetch(LiveSegment live, int doc, ListingReader reader) {
    reader.clear();
    reader.add(live, doc);
    reader.next();
  }

  private static void assertDamage(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            CorruptDataException.class, it -> assertThat(it.source()).isEqualTo("segment"));
  }
}
