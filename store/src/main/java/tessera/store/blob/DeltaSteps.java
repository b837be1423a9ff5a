package tessera.store.blob;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.CorruptDataException;
import tessera.index.io.Varints;

/**
 * The steps of a {@link MergeDelta}, as varints. Each takes some literals and then copies a range.
 * The literals that are left after the last step end the chunk.
 *
 * <pre>
 * step     = head literals? skip? length
 * head     = source * 4 + has literals * 2 + has skip
 * literals = how many come before the range
 * skip     = from the end of the chunk's last range of that source, or else from its start
 * </pre>
 *
 * A merge keeps the order of each input, so most listings take a head and a length alone.
 */
public final class DeltaSteps {
  private static final int HAS_SKIP = 1;
  private static final int HAS_LITERALS = 2;
  private static final int SOURCE_SHIFT = 2;

  private final ByteArrayDataInput in;

  /** Where the present range ends in its source, and the last one in each other source. */
  private final long[] ends;

  private int literals;
  private int source;
  private int length;

  private DeltaSteps(MergeDelta delta) {
    in = new ByteArrayDataInput(delta.steps());
    ends = new long[delta.sources().size()];
  }

  public static void append(
      BytesRefBuilder steps, int literals, int source, long skip, int length) {
    int flags = (literals > 0 ? HAS_LITERALS : 0) | (skip > 0 ? HAS_SKIP : 0);
    Varints.append(steps, (long) source << SOURCE_SHIFT | flags);
    if (literals > 0) {
      Varints.append(steps, literals);
    }
    if (skip > 0) {
      Varints.append(steps, skip);
    }
    Varints.append(steps, length);
  }

  /** All of a chunk that its delta does not copy. */
  static byte[] literalsOf(MemorySegment chunk, MergeDelta delta) {
    long copied = 0;
    for (DeltaSteps step = new DeltaSteps(delta); step.next(); ) {
      copied += step.length;
    }
    byte[] literals = new byte[Math.toIntExact(chunk.byteSize() - copied)];
    int at = 0;
    int taken = 0;
    for (DeltaSteps step = new DeltaSteps(delta); step.next(); ) {
      MemorySegment.copy(chunk, JAVA_BYTE, at, literals, taken, step.literals);
      taken += step.literals;
      at += step.literals + step.length;
    }
    MemorySegment.copy(chunk, JAVA_BYTE, at, literals, taken, literals.length - taken);
    return literals;
  }

  /**
   * Makes a chunk again. Nothing here shows that it is the right one: its file's checksum does.
   *
   * @throws CorruptDataException unless the steps fit the sources, and fill the chunk exactly
   */
  public static byte[] assemble(
      MergeDelta delta, List<MemorySegment> sources, byte[] literals, int chunkBytes) {
    MemorySegment[] from = sources.toArray(MemorySegment[]::new);
    byte[] chunk = new byte[chunkBytes];
    int at = 0;
    int taken = 0;
    try {
      for (DeltaSteps step = new DeltaSteps(delta); step.next(); at += step.length) {
        System.arraycopy(literals, taken, chunk, at, step.literals);
        taken += step.literals;
        at += step.literals;
        long start = step.ends[step.source] - step.length;
        MemorySegment.copy(from[step.source], JAVA_BYTE, start, chunk, at, step.length);
      }
      System.arraycopy(literals, taken, chunk, at, literals.length - taken);
    } catch (IndexOutOfBoundsException misfit) {
      throw new CorruptDataException("a recipe", "a step is out of bounds");
    }
    if (at + literals.length - taken != chunkBytes) {
      throw new CorruptDataException("a recipe", "it does not fill its chunk");
    }
    return chunk;
  }

  private boolean next() {
    if (in.eof()) {
      return false;
    }
    int head = in.readVInt();
    source = head >>> SOURCE_SHIFT;
    literals = (head & HAS_LITERALS) == 0 ? 0 : in.readVInt();
    long skip = (head & HAS_SKIP) == 0 ? 0 : in.readVLong();
    length = in.readVInt();
    ends[source] += skip + length;
    return true;
  }
}
