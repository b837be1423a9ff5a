package tessera.store.repair;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import tessera.index.io.CorruptDataException;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;

/**
 * Repairs a piece in place from another copy of it, which may itself be damaged somewhere else.
 * Nothing is written unless the result has the piece's checksum. Sectors that cannot be read count
 * as zeros. Slow, so for a job.
 */
record InPlaceRepair(Extent piece, Extent copy) {
  private static final int BLOCK_BYTES = 64 << 10;

  /**
   * Every choice among them costs a reading of the piece, and a 1 in 2^32 chance of a false match.
   */
  private static final int MOST_DIFFERENCES = 4;

  /** A bad sector has some right bytes by chance, and is still one difference. */
  private static final int LEAST_GAP_BYTES = 16;

  private record Range(long from, long to) {}

  /** The ranges to take from the copy, and the result's checksum up to the end of each block. */
  private record Choice(List<Range> taken, List<Integer> checksums) {}

  /**
   * Syncs the piece. Returns false, having written no wrong byte, if the two do not make up the
   * right ones.
   */
  boolean apply() {
    Optional<Choice> whole =
        copy.isPresent() ? ifSound(List.of(new Range(0, piece.lengthBytes()))) : Optional.empty();
    return whole.or(this::soundChoice).map(this::take).orElse(false);
  }

  private Optional<Choice> soundChoice() {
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
        .map(this::ifSound)
        .filter(Optional::isPresent)
        .map(Optional::get)
        .findFirst();
  }

  /** Stops once there are too many. Zeros make no gap, since a lost sector agrees with them. */
  private List<Range> differences() {
    List<Range> found = new ArrayList<>();
    long gapBytes = LEAST_GAP_BYTES;
    for (long at = 0;
        at < piece.lengthBytes() && found.size() <= MOST_DIFFERENCES;
        at += BLOCK_BYTES) {
      byte[] own = blockOf(piece, at);
      byte[] other = blockOf(copy, at);
      if (gapBytes >= LEAST_GAP_BYTES && Arrays.equals(own, other)) {
        continue;
      }
      for (int i = 0; i < own.length; i++) {
        if (own[i] != other[i]) {
          long from = gapBytes < LEAST_GAP_BYTES ? found.removeLast().from : at + i;
          found.add(new Range(from, at + i + 1));
          gapBytes = 0;
        } else if (own[i] != 0) {
          gapBytes++;
        }
      }
    }
    return found;
  }

  private Optional<Choice> ifSound(List<Range> taken) {
    CRC32C crc = new CRC32C();
    List<Integer> checksums = new ArrayList<>();
    for (long at = 0; at < piece.lengthBytes(); at += BLOCK_BYTES) {
      crc.update(blockWith(taken, at));
      checksums.add((int) crc.getValue());
    }
    return (int) crc.getValue() == piece.checksum()
        ? Optional.of(new Choice(taken, checksums))
        : Optional.empty();
  }

  /**
   * Writes only the blocks that differ, or cannot be read. Stops at one that does not read as it
   * did when it was verified, since a read that fails now gives zeros.
   */
  private boolean take(Choice choice) {
    CRC32C crc = new CRC32C();
    long at = 0;
    for (int verified : choice.checksums) {
      byte[] right = blockWith(choice.taken, at);
      crc.update(right);
      if ((int) crc.getValue() != verified) {
        break;
      }
      if (!holds(piece.offset() + at, right)) {
        piece.file().repair(piece.offset() + at, right);
      }
      at += BLOCK_BYTES;
    }
    piece.file().sync();
    return at >= piece.lengthBytes();
  }

  private boolean holds(long offset, byte[] bytes) {
    DataFile file = piece.file();
    try {
      return file.length() >= offset + bytes.length
          && Arrays.equals(bytes, file.read(offset, bytes.length));
    } catch (CorruptDataException unreadable) {
      return false;
    }
  }

  /** A block of the piece, with these ranges taken from the copy. */
  private byte[] blockWith(List<Range> taken, long at) {
    long end = Math.min(at + BLOCK_BYTES, piece.lengthBytes());
    if (taken.stream().anyMatch(range -> range.from <= at && end <= range.to)) {
      return blockOf(copy, at);
    }
    byte[] block = blockOf(piece, at);
    for (Range range : taken) {
      int from = Math.clamp(range.from - at, 0, block.length);
      int to = Math.clamp(range.to - at, 0, block.length);
      if (from < to) {
        System.arraycopy(blockOf(copy, at), from, block, from, to - from);
      }
    }
    return block;
  }

  private static byte[] blockOf(Extent extent, long at) {
    int length = (int) Math.min(BLOCK_BYTES, extent.lengthBytes() - at);
    return extent.file().salvage(extent.offset() + at, length);
  }
}
