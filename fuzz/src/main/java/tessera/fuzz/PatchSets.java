package tessera.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Overlay;
import tessera.index.updates.PatchSet;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;

/**
 * Malformed patches throw, or end, as {@link Segments} do. Each set is read from a segment's
 * trailer, and then applied once more as a log record's would be, on top of itself.
 */
final class PatchSets implements Target {
  private static final PartId SEGMENT = new PartId(PartId.Kind.SEGMENT, new Epoch(1), 1);
  private static final int LISTINGS = 20;

  private final byte[] segment = Shop.segment(0, LISTINGS);
  private final Scratch scratch;

  PatchSets(Path directory) {
    scratch = new Scratch(directory);
  }

  /** Overlays that set and remove numbers, times and members outside the schema. */
  static PatchSet sound() {
    return new PatchSet.Builder()
        .add(3, overlay("\"stock\": 9, \"price\": 1.5"))
        .add(4, overlay("\"created\": \"2025-01-01T00:00:00Z\", \"other\": null"))
        .add(3, overlay("\"stock\": null, \"badge\": {\"é\": [1]}"))
        .build();
  }

  @Override
  public List<byte[]> seeds() {
    byte[] addsSevenToAStockInLogFormatOne = {9, 1, 14, 14, 0, 7, 3, (byte) 0xE0, 1};
    return List.of(sound().bytes(), addsSevenToAStockInLogFormatOne);
  }

  @Override
  public boolean run(byte[] input) throws IOException {
    PatchSet patches = new PatchSet(input);
    try (scratch) {
      StoredSegment older = open(patches);
      StoredSegment newer = older.patch(patches);
      boolean olderAnswers = Segments.searchAndMerge(older.live());
      return Segments.searchAndMerge(newer.live()) && olderAnswers;
    } catch (RuntimeException | AssertionError malformed) {
      return false;
    }
  }

  private StoredSegment open(PatchSet inTrailer) throws IOException {
    var part = new ByteArrayOutputStream();
    part.writeBytes(segment);
    StoredSegment.writeTrailer(part, LISTINGS, IntStream.of(1, 7), inTrailer);
    Extent file = scratch.fileOf(SEGMENT.name(), part.toByteArray());
    return StoredSegment.open(Part.filling(SEGMENT, file), file, null, Shop.SCHEMA).load();
  }

  private static Overlay overlay(String members) {
    byte[] line = ("{\"patch\": {\"id\": \"k\", " + members + "}}").getBytes(UTF_8);
    Operation patch = OperationReader.parse(line, Shop.SCHEMA).getFirst();
    return Objects.requireNonNull(Overlay.of((Operation.Patch) patch, Shop.SCHEMA));
  }
}
