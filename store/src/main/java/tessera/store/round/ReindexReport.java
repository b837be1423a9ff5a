package tessera.store.round;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How a group stands towards a change of the schema.
 *
 * @param neededBytes the free disk space that indexing every listing again would need
 * @param spareBytes what it can spare
 * @param isDone whether every committed segment has an edition for the next schema. That stays so
 *     until the configuration changes, unless the group loses committed records.
 * @param isExhausted whether that schema's index has proved too large for the disk or the heap
 * @param replica the node whose room this is, unless that leads its group
 */
public record ReindexReport(
    long neededBytes,
    long spareBytes,
    boolean isDone,
    boolean isExhausted,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String replica) {
  /** Of a group that has not reported, and so may need any room. */
  public static final ReindexReport NONE = new ReindexReport(Long.MAX_VALUE, 0, false, false, null);

  public boolean isRoomKnown() {
    return neededBytes != NONE.neededBytes;
  }

  /** How two groups stand together. The room is that of the one which has less left over. */
  public ReindexReport and(ReindexReport other) {
    ReindexReport tighter =
        spareBytes - neededBytes <= other.spareBytes - other.neededBytes ? this : other;
    return new ReindexReport(
        tighter.neededBytes,
        tighter.spareBytes,
        isDone && other.isDone,
        isExhausted || other.isExhausted,
        tighter.replica);
  }

  /** What still holds of it under another configuration. */
  public ReindexReport onlyRoom() {
    return new ReindexReport(neededBytes, spareBytes, false, false, replica);
  }
}
