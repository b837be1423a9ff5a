package tessera.fuzz;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.DeltaSteps;
import tessera.store.blob.MergeDelta;
import tessera.store.part.Blob;

/** The steps of a peer's delta make a chunk, or are called damaged. Anything else ends a node. */
final class MergeRecipes implements Target {
  private static final int SOURCE_BYTES = 400;
  private static final int LITERAL_BYTES = 10;
  private static final int CHUNK_BYTES = 300;
  private static final List<Blob> SOURCES =
      List.of(new Blob("segment-1-1", SOURCE_BYTES, 0), new Blob("segment-1-2", SOURCE_BYTES, 0));

  private final MemorySegment source = MemorySegment.ofArray(new byte[SOURCE_BYTES]);

  @Override
  public List<byte[]> seeds() {
    var steps = new BytesRefBuilder();
    DeltaSteps.append(steps, 4, 0, 130, 200);
    DeltaSteps.append(steps, 0, 1, 0, 50);
    DeltaSteps.append(steps, 1, 0, 7, 40);
    return List.of(steps.toBytesRef().bytes);
  }

  @Override
  public boolean run(byte[] input) {
    try {
      var _ =
          DeltaSteps.assemble(
              new MergeDelta(SOURCES, input),
              List.of(source, source),
              new byte[LITERAL_BYTES],
              CHUNK_BYTES);
      return true;
    } catch (CorruptDataException refused) {
      return false;
    }
  }
}
