package tessera.index.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import tessera.index.columns.NumericColumn;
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

  /**
   * All that a snapshot sees, for a node that reads only log format 1. While a cluster has such
   * nodes its primary lays nothing over a listing, so every overlay came from {@link #upgrade}.
   */
  public static PatchSet downgrade(LiveSegment live) {
    return live.patched() == 0
        ? PatchSet.EMPTY
        : Reading.of(List.of(live), read -> encode(read.getFirst()));
  }

  private static Piece next(PatchSet set, Piece last, LiveSegment live, int mostBytes) {
    return Reading.of(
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

  private static PatchSet encode(LiveSegment live) {
    ByteBuffersDataOutput out = new ByteBuffersDataOutput();
    try {
      for (Field field : live.segment().schema().fields()) {
        if (live.patches().column(field.ordinal()) != null) {
          encodeRun(live, field, out);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new PatchSet(out.toArrayCopy());
  }

  private static void encodeRun(LiveSegment live, Field field, DataOutput out) throws IOException {
    int[] docs =
        IntStream.range(0, live.segment().size())
            .filter(doc -> live.isLive(doc) && live.overlay(doc).json(field) != null)
            .toArray();
    if (docs.length == 0) {
      return;
    }
    NumericColumn written = live.segment().numbers(field);
    NumericColumn now = live.numbers(field);
    out.writeVInt(field.ordinal());
    out.writeVInt(docs.length);
    out.writeZLong(IntStream.of(docs).mapToLong(now::get).min().orElseThrow());
    out.writeZLong(IntStream.of(docs).mapToLong(now::get).max().orElseThrow());
    out.writeVInt(0); // The greatest jump bounds every move, so no ratio is needed.
    long jump =
        IntStream.of(docs)
            .mapToLong(doc -> Math.abs(now.get(doc) - written.get(doc)))
            .max()
            .orElseThrow();
    out.writeVInt(Math.toIntExact(jump));
    int previous = 0;
    for (int doc : docs) {
      long move = now.get(doc) - written.get(doc);
      int crossed = (written.get(doc) > 0) == (now.get(doc) > 0) ? 0 : 1;
      int decimals = new BigDecimal(live.overlay(doc).json(field)).scale();
      out.writeVInt(doc - previous);
      out.writeZInt(Math.toIntExact(move << MOVE_SHIFT) | (crossed << DECIMALS_BITS) | decimals);
      previous = doc;
    }
  }
}
