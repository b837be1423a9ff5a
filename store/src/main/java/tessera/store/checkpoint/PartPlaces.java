package tessera.store.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.index.LengthPrefixed;
import tessera.index.io.CorruptDataException;
import tessera.store.changes.ChangeHistory;
import tessera.store.changes.IdRun;
import tessera.store.checkpoint.CheckpointCodec.Locator;
import tessera.store.checkpoint.CheckpointCodec.Use;
import tessera.store.file.Extent;
import tessera.store.id.GroupId;
import tessera.store.manifest.LostParts;
import tessera.store.part.Part;
import tessera.store.part.StoredPart;

/** How a checkpoint names its parts, and where they lie. */
final class PartPlaces {
  private PartPlaces() {}

  static void writePlaced(DataOutput out, StoredPart stored, Use use) throws IOException {
    boolean inLog = use == Use.THIS_NODE && !stored.hasOwnFile();
    stored.part().write(out);
    out.writeString(inLog ? stored.extent().file().name() : "");
    out.writeVLong(inLog ? stored.extent().offset() : 0);
  }

  /** Gives nothing for a part that is lost. */
  static Optional<Extent> readPlace(DataInput in, Part part, Locator locator, LostParts lostParts)
      throws IOException {
    String logFile = LengthPrefixed.text(in);
    long offset = in.readVLong();
    Supplier<Extent> place = () -> locate(part, logFile, offset, locator);
    return lostParts.claims(part, place) ? Optional.empty() : Optional.of(place.get());
  }

  private static Extent locate(Part part, String logFile, long offset, Locator locator) {
    if (logFile.isEmpty()) {
      return locator.inOwnFile(part);
    }
    Extent extent = locator.inLog(part, logFile, offset);
    if (!extent.isPresent()) {
      throw new CorruptDataException(logFile, "it has been cut short");
    }
    return extent;
  }

  static void writeChanges(DataOutput out, ChangeHistory changes, Use use) throws IOException {
    out.writeVLong(changes.knownAfterSeq());
    changes.share().write(out);
    out.writeVInt(changes.runs().size());
    for (IdRun run : changes.runs()) {
      writePlaced(out, run, use);
      out.writeVLong(run.lastSeq());
    }
  }

  static ChangeHistory readChanges(DataInput in, Locator locator, LostParts lostParts)
      throws IOException {
    long knownAfterSeq = in.readVLong();
    GroupId share = GroupId.read(in);
    List<IdRun> runs = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      Part part = Part.read(in);
      Optional<Extent> place = readPlace(in, part, locator, lostParts);
      long lastSeq = in.readVLong();
      if (place.isPresent()) {
        runs.add(new IdRun(part, place.get(), lastSeq));
      } else {
        knownAfterSeq = Math.max(knownAfterSeq, lastSeq);
      }
    }
    return new ChangeHistory(runs, knownAfterSeq, share);
  }
}
