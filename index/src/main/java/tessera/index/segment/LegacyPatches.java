package tessera.index.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.store.ByteArrayDataInput;
import tessera.index.listing.Overlay;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.updates.PatchSet;

/**
 * Translates the patches of log format 1, which could only move a decimal or an integer from the
 * value that its segment was written with. Numbers are variable-length, and zigzag if signed.
 *
 * <pre>
 * set   = run*
 * run   = ordinal count drift (gap cell)*     one field's docs, ascending
 * drift = min max ratio jump                  bounds on the values, and on their moves
 * cell  = move * 16 + crossed * 8 + decimals  whether it has crossed zero; digits after the point
 * </pre>
 */
public final class LegacyPatches {
  private static final int DECIMALS_BITS = 3;
  private static final int MOVE_SHIFT = DECIMALS_BITS + 1;

  private LegacyPatches() {}

  /** A piece, and where the next starts: in a run that has so many docs left after that one. */
  private record Piece(PatchSet overlays, int offset, int ordinal, int left, int doc) {}

  /** The same patches as overlays. It reads the segment only if they are not that already. */
  public static PatchSet upgrade(PatchSet set, LiveSegment live) {
    return set.isLegacy()
        ? next(set, new Piece(PatchSet.EMPTY, 0, 0, 0, 0), live, Integer.MAX_VALUE).overlays
        : set;
  }

  /**
   * As {@link #upgrade}, for all of a segment's patches, which as overlays may not fit the heap.
   */
  public static void upgradeInPieces(PatchSet set, LiveSegment live, Consumer<PatchSet> pieces) {
    if (!set.isLegacy()) {
      pieces.accept(set);
      return;
    }
    var piece = new Piece(PatchSet.EMPTY, 0, 0, 0, 0);
    while (piece.offset < set.bytes().length || piece.left > 0) {
      piece = next(set, piece, live, PatchSet.PIECE_BYTES);
      pieces.accept(piece.overlays);
    }
  }

  private static Piece next(PatchSet set, Piece last, LiveSegment live, int mostBytes) {
    return SegmentAccess.of(
        List.of(live), read -> decode(set, last, read.getFirst().segment(), mostBytes));
  }

  private static Piece decode(PatchSet set, Piece last, Segment segment, int mostBytes) {
    Schema schema = segment.schema();
    PatchSet.Builder overlays = new PatchSet.Builder();
    ByteArrayDataInput in = new ByteArrayDataInput(set.bytes());
    in.setPosition(last.offset);
    int ordinal = last.ordinal;
    int left = last.left;
    int doc = last.doc;
    try {
      while ((left > 0 || !in.eof()) && overlays.sizeBytes() < mostBytes) {
        if (left <= 0) {
          ordinal = Objects.checkIndex(in.readVInt(), schema.fields().size());
          left = in.readVInt();
          doc = 0;
          skipDrift(in);
          continue;
        }
        Field field = schema.fields().get(ordinal);
        doc = Objects.checkIndex(doc + in.readVInt(), segment.size());
        int cell = in.readZInt();
        long value = segment.numbers(field).get(doc) + (cell >> MOVE_SHIFT);
        BigDecimal number =
            BigDecimal.valueOf(value, field.places())
                .setScale(cell & ((1 << DECIMALS_BITS) - 1), RoundingMode.UNNECESSARY);
        overlays.add(doc, Overlay.setting(field, number.toPlainString(), schema));
        left--;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Piece(overlays.build(), in.getPosition(), ordinal, left, doc);
  }

  private static void skipDrift(ByteArrayDataInput in) throws IOException {
    in.readZLong();
    in.readZLong();
    in.readVInt();
    in.readVInt();
  }
}
