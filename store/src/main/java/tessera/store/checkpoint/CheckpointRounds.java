package tessera.store.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.index.LengthPrefixed;
import tessera.store.log.EditCodec;
import tessera.store.log.HistoryCodec;
import tessera.store.manifest.LogState;
import tessera.store.round.Round;
import tessera.store.round.RoundKeys;
import tessera.store.round.RoundTerm;

/** What a checkpoint of a partitioned cluster says about its rounds. */
record CheckpointRounds(long last, List<RoundTerm> terms, List<Round> untrimmed) {
  static final CheckpointRounds NONE = new CheckpointRounds(0, List.of(), List.of());

  static CheckpointRounds of(LogState log) {
    return new CheckpointRounds(log.round(), log.history().roundTerms(), log.untrimmed());
  }

  boolean hasKeys() {
    return untrimmed.stream().anyMatch(round -> round.keys() != null);
  }

  static CheckpointRounds read(DataInput in, boolean hasKeys) throws IOException {
    long last = in.readVLong();
    List<RoundTerm> terms = HistoryCodec.readRoundTerms(in);
    List<Round> untrimmed = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      Round round = EditCodec.readRound(in);
      byte[] run = hasKeys ? LengthPrefixed.bytes(in) : new byte[0];
      untrimmed.add(run.length == 0 ? round : round.withKeys(new RoundKeys(run)));
    }
    return new CheckpointRounds(last, terms, untrimmed);
  }

  void write(DataOutput out) throws IOException {
    out.writeVLong(last);
    HistoryCodec.writeRoundTerms(out, terms);
    out.writeVInt(untrimmed.size());
    boolean hasKeys = hasKeys();
    for (Round round : untrimmed) {
      EditCodec.writeRound(out, round);
      if (hasKeys) {
        out.writeVInt(round.keysBytes());
      }
      RoundKeys keys = round.keys();
      if (keys != null) {
        out.writeBytes(keys.run(), keys.run().length);
      }
    }
  }
}
