package tessera.store.id;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.index.Refusal;
import tessera.store.config.Formats;

/** Offsets of feeds' logs. In a store's state each log has one, and the last named comes last. */
public record SourceOffsets(List<SourceOffset> all) {
  public static final SourceOffsets NONE = new SourceOffsets(List.of());

  /** Past this, the log that has gone unnamed for longest is forgotten. */
  public static final int MAX_LOGS = 10_000;

  public SourceOffsets {
    all = List.copyOf(all);
  }

  /** Why a cluster with these formats keeps none yet, if so. */
  public static Optional<Refusal> objectionIn(Formats formats) {
    return formats.hasLog(Formats.SIXTH_LOG)
        ? Optional.empty()
        : Optional.of(Formats.needsThisRelease("keeping a feed's offsets"));
  }

  /** An offset only rises, so a late or repeated request changes none. */
  public SourceOffsets raisedTo(SourceOffsets reached) {
    Map<Long, SourceOffset> byLog = new LinkedHashMap<>();
    all.forEach(each -> byLog.put(each.log(), each));
    for (SourceOffset next : reached.all) {
      SourceOffset known = byLog.remove(next.log());
      byLog.put(next.log(), known == null || next.offset() > known.offset() ? next : known);
    }
    return new SourceOffsets(
        byLog.values().stream().skip(Math.max(0, byLog.size() - MAX_LOGS)).toList());
  }

  public SourceOffsets ofLogsIn(SourceOffsets other) {
    Set<Long> logs = other.all.stream().map(SourceOffset::log).collect(Collectors.toSet());
    return new SourceOffsets(all.stream().filter(each -> logs.contains(each.log())).toList());
  }

  public void write(DataOutput out) throws IOException {
    out.writeVInt(all.size());
    for (SourceOffset each : all) {
      out.writeVLong(each.log());
      out.writeVLong(each.offset());
      out.writeVLong(each.leaderEpoch());
    }
  }

  public static SourceOffsets read(DataInput in) throws IOException {
    List<SourceOffset> all = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      all.add(new SourceOffset(in.readVLong(), in.readVLong(), in.readVLong()));
    }
    return new SourceOffsets(all);
  }
}
