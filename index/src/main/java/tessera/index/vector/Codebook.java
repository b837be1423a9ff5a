package tessera.index.vector;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * The centroids of a field's cells, in groups that have centroids of their own. So nothing has to
 * compare a vector with every cell. Immutable.
 *
 * <pre>
 * text  = base64(u16 groups, group*)
 * group = u16 cells, its own code, and that of each cell
 * </pre>
 */
public final class Codebook {
  /** Each listing lies in so many cells, and has an <i>entry</i> in each. */
  public static final int ENTRIES = 2;

  public static final int MAX_CELLS = Character.MAX_VALUE;

  /** A listing's cells are among those of so many groups. */
  private static final int GROUPS_TRIED = 6;

  private static final int SECOND_CELLS_TRIED = 16;

  private final String text;
  private final long fingerprint;
  private final int[] firstCells;

  final Centroids groups;
  final Centroids cells;
  final SignCodes signs;

  private Codebook(String text, int dimensions) {
    this.text = text;
    byte[] bytes = Base64.getDecoder().decode(text);
    fingerprint = StringHelper.murmurhash3_x64_128(new BytesRef(bytes))[0];
    ByteBuffer in = ByteBuffer.wrap(bytes);
    firstCells = new int[in.getChar() + 1];
    List<byte[]> ofGroups = new ArrayList<>();
    List<byte[]> ofCells = new ArrayList<>();
    for (int group = 1; group < firstCells.length; group++) {
      firstCells[group] = firstCells[group - 1] + in.getChar();
      require(firstCells[group] > firstCells[group - 1]);
      ofGroups.add(readCode(in, dimensions));
      while (ofCells.size() < firstCells[group]) {
        ofCells.add(readCode(in, dimensions));
      }
    }
    require(!in.hasRemaining() && ofCells.size() >= ENTRIES && ofCells.size() <= MAX_CELLS);
    groups = new Centroids(ofGroups);
    cells = new Centroids(ofCells);
    signs = new SignCodes(dimensions);
  }

  /** Reads what {@link #text} gave, or throws a {@link tessera.index.Refusal}. */
  public static Codebook parse(String text, int dimensions) {
    try {
      return new Codebook(text, dimensions);
    } catch (IllegalArgumentException | BufferUnderflowException malformed) {
      throw INVALID_REQUEST.because("is no codebook of " + dimensions + " dimensions");
    }
  }

  /** Each group is its own code, and then those of its cells. */
  static Codebook of(List<List<byte[]>> groups) {
    int dimensions = groups.getFirst().getFirst().length;
    int codeCount = groups.stream().mapToInt(List::size).sum();
    var out = ByteBuffer.allocate(Character.BYTES * (groups.size() + 1) + dimensions * codeCount);
    out.putChar((char) groups.size());
    for (List<byte[]> group : groups) {
      out.putChar((char) (group.size() - 1));
      group.forEach(out::put);
    }
    return new Codebook(Base64.getEncoder().encodeToString(out.array()), dimensions);
  }

  public String text() {
    return text;
  }

  public long fingerprint() {
    return fingerprint;
  }

  public int cellCount() {
    return cells.size();
  }

  /** What its centroids take outside the heap. */
  public long offHeapBytes() {
    return groups.offHeapBytes() + cells.offHeapBytes();
  }

  /** The two cells of a code, for {@link #cellIn}. */
  public int cellsOf(byte[] code) {
    QueryVector vector = new QueryVector(code);
    long[] nearGroups = groups.nearest(vector, GROUPS_TRIED, 0, groups.size());
    int[] ranges = new int[2 * nearGroups.length];
    Arrays.setAll(ranges, i -> firstCell((int) nearGroups[i / 2] + i % 2));
    long[] near = cells.nearest(vector, 1 + SECOND_CELLS_TRIED, ranges);
    return (int) near[0] | (secondCell(near) << Character.SIZE);
  }

  public static int cellIn(int cells, int entry) {
    return (char) (cells >>> (entry * Character.SIZE));
  }

  /** The {@linkplain SignCodes sign code} of a code's entry in one of its cells. */
  public byte[] signsOf(byte[] code, int cell) {
    return signs.encode(code, cells.code(cell));
  }

  /** A group's cells end where those of the next start. */
  int firstCell(int group) {
    return firstCells[group];
  }

  /**
   * One that is near, and whose error points elsewhere than that of the first. A query that misses
   * one then seldom misses the other, which is the idea of SOAR.
   */
  private int secondCell(long[] near) {
    QueryVector first = new QueryVector(cells.code((int) near[0]));
    double toFirst = (double) Centroids.closenessIn(near[0]) / Centroids.ONE;
    double error = Math.max(1e-6, 1 - toFirst * toFirst);
    double leastLoss = Double.MAX_VALUE;
    int best = 0;
    for (int i = 1; i < near.length; i++) {
      double toOwn = (double) Centroids.closenessIn(near[i]) / Centroids.ONE;
      double between = (double) cells.closeness(first, (int) near[i]) / Centroids.ONE;
      double shared = error - toOwn * (toOwn - toFirst * between);
      double loss = 1 - toOwn * toOwn + shared * shared / error;
      if (loss < leastLoss) {
        leastLoss = loss;
        best = (int) near[i];
      }
    }
    return best;
  }

  private static byte[] readCode(ByteBuffer in, int dimensions) {
    byte[] code = new byte[dimensions];
    in.get(code);
    require(Vectors.isCode(code));
    return code;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new IllegalArgumentException();
    }
  }
}
