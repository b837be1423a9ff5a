package tessera.store.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.config.AncestorCluster;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.round.InheritedTerm;
import tessera.store.round.RoundTerm;

/** The encoding of the lists that both checkpoints and records hold. */
public final class HistoryCodec {
  private HistoryCodec() {}

  public static void writeAncestors(DataOutput out, List<AncestorCluster> ancestors)
      throws IOException {
    out.writeVInt(ancestors.size());
    for (AncestorCluster ancestor : ancestors) {
      out.writeLong(ancestor.clusterId());
      out.writeVLong(ancestor.lastSeq());
    }
  }

  public static List<AncestorCluster> readAncestors(DataInput in) throws IOException {
    List<AncestorCluster> ancestors = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      ancestors.add(new AncestorCluster(in.readLong(), in.readVLong()));
    }
    return List.copyOf(ancestors);
  }

  static void writeInheritedTerms(DataOutput out, List<InheritedTerm> terms) throws IOException {
    out.writeVInt(terms.size());
    for (InheritedTerm term : terms) {
      out.writeVLong(term.epoch().value());
      out.writeVLong(term.seqBefore());
      out.writeVLong(term.openingSeq());
    }
  }

  static List<InheritedTerm> readInheritedTerms(DataInput in) throws IOException {
    List<InheritedTerm> terms = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      terms.add(new InheritedTerm(new Epoch(in.readVLong()), in.readVLong(), in.readVLong()));
    }
    return List.copyOf(terms);
  }

  public static void writeRoundTerms(DataOutput out, List<RoundTerm> terms) throws IOException {
    out.writeVInt(terms.size());
    for (RoundTerm term : terms) {
      out.writeVLong(term.epoch().value());
      out.writeVLong(term.firstSeq());
    }
  }

  public static List<RoundTerm> readRoundTerms(DataInput in) throws IOException {
    List<RoundTerm> terms = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      terms.add(new RoundTerm(new Epoch(in.readVLong()), in.readVLong()));
    }
    return List.copyOf(terms);
  }

  public static void writeOwnTerms(DataOutput out, List<LogId> starts) throws IOException {
    out.writeVInt(starts.size());
    for (LogId start : starts) {
      start.write(out);
    }
  }

  public static List<LogId> readOwnTerms(DataInput in) throws IOException {
    List<LogId> starts = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      starts.add(LogId.read(in));
    }
    return List.copyOf(starts);
  }
}
