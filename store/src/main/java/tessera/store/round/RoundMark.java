package tessera.store.round;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;

/**
 * What a round adds in a cluster that shares its history with another.
 *
 * @param tokenEpoch that of its last seq, in place of its primary's own
 * @param isCopy whether it only applies the records of the source that each group has prepared
 * @param turn the lineage from this round on, if it sets one
 */
public record RoundMark(Epoch tokenEpoch, boolean isCopy, @Nullable Lineage turn) {
  public static RoundMark read(DataInput in) throws IOException {
    return new RoundMark(
        new Epoch(in.readVLong()),
        in.readByte() != 0,
        in.readByte() == 0 ? null : Lineage.read(in));
  }

  public void write(DataOutput out) throws IOException {
    out.writeVLong(tokenEpoch.value());
    out.writeByte((byte) (isCopy ? 1 : 0));
    out.writeByte((byte) (turn == null ? 0 : 1));
    if (turn != null) {
      turn.write(out);
    }
  }
}
