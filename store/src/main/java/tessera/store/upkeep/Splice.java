package tessera.store.upkeep;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import tessera.store.file.Checksums;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;

/**
 * Mends a piece in place from another copy of it, which may itself be damaged somewhere else.
 * Nothing is written unless the result has the piece's checksum. Slow, so for a job.
 */
record Splice(Extent piece, Extent copy) {
  private static final int BLOCK_BYTES = 64 << 10;

  /**
   * Every choice among them costs a reading of the piece, and a 1 in 2^32 chance of a false match.
   */
  private static final int MOST_DIFFERENCES = 4;

  /** A bad sector has some right bytes by chance, and is still one difference. */
  private static final int LEAST_GAP_BYTES = 16;

  private record Range(long from, long to) {}

  /** Returns false, having changed nothing, if the two do not make up the right bytes. */
  boolean apply() {
    Optional<List<Range>> wanted =
        copy.isSound() ? Optional.of(List.of(new Range(0, piece.lengthBytes()))) : soundChoice();
    wanted.ifPresent(ranges -> ranges.forEach(this::take));
    return wanted.isPresent();
  }

  private Optional<List<Range>> soundChoice() {
    List<Range> differences = piece.isPresent() && copy.isPresent() ? differences() : List.of();
    if (differences.size() > MOST_DIFFERENCES) {
      return Optional.empty();
    }
    return IntStream.range(1, (1 << differences.size()) - 1)
        .mapToObj(
            mask ->
                IntStream.range(0, differences.size())
                    .filter(i -> (mask >> i & 1) == 1)
                    .mapToObj(differences::get)
                    .toList())
        .filter(choice -> checksumWith(choice) == piece.checksum())
        .findFirst();
  }

  /** Stops once there are too many. */
  private List<Range> differences() {
    List<Range> found = new ArrayList<>();
    MemorySegment own = piece.bytes();
    MemorySegment other = copy.bytes();
    for (long at = 0; found.size() <= MOST_DIFFERENCES; at++) {
      long same = own.asSlice(at).mismatch(other.asSlice(at));
      if (same < 0) {
        break;
      }
      at += same;
      long from = !found.isEmpty() && same < LEAST_GAP_BYTES ? found.removeLast().from : at;
      found.add(new Range(from, at + 1));
    }
    return found;
  }

  private int checksumWith(List<Range> taken) {
    CRC32C crc = new CRC32C();
    long at = 0;
    for (Range range : taken) {
      Checksums.update(crc, piece.bytes().asSlice(at, range.from - at));
      Checksums.update(crc, copy.bytes().asSlice(range.from, range.to - range.from));
      at = range.to;
    }
    Checksums.update(crc, piece.bytes().asSlice(at));
    return (int) crc.getValue();
  }

  /** Writes only the blocks that differ. */
  private void take(Range range) {
    DataFile file = piece.file();
    for (long at = range.from; at < range.to; at += BLOCK_BYTES) {
      int length = (int) Math.min(BLOCK_BYTES, range.to - at);
      long offset = piece.offset() + at;
      byte[] right = copy.file().read(copy.offset() + at, length);
      if (file.length() < offset + length || !Arrays.equals(right, file.read(offset, length))) {
        file.mend(offset, right);
      }
    }
  }
}
