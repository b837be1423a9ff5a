package tessera.store.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.log.EditCodec;
import tessera.store.log.HistoryCodec;
import tessera.store.manifest.LogState;
import tessera.store.round.Round;
import tessera.store.round.RoundTerm;

/** What a checkpoint of a partitioned cluster says about its rounds. */
record CheckpointRounds(long last, List<RoundTerm> terms, List<Round> untrimmed) {
  static final CheckpointRounds NONE = new CheckpointRounds(0, List.of(), List.of());

  static CheckpointRounds of(LogState log) {
    return new CheckpointRounds(log.round(), log.history().roundTerms(), log.untrimmed());
  }

  static CheckpointRounds read(DataInput in) throws IOException {
    long last = in.readVLong();
    List<RoundTerm> terms = HistoryCodec.readRoundTerms(in);
    List<Round> untrimmed = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      untrimmed.add(EditCodec.readRound(in));
    }
    return new CheckpointRounds(last, terms, untrimmed);
  }

  void write(DataOutput out) throws IOException {
    out.writeVLong(last);
    HistoryCodec.writeRoundTerms(out, terms);
    out.writeVInt(untrimmed.size());
    for (Round round : untrimmed) {
      EditCodec.writeRound(out, round);
    }
  }
}
