package tessera.store.write.copy;

import tessera.store.config.Config;
import tessera.store.id.Lineage;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;

/** Foresees the seq at which copied records end, since a round must name it beforehand. */
final class SourceSeqs {
  private final Lineage lineage;
  private Config config;
  private long last;

  SourceSeqs(Manifest before) {
    lineage = before.lineage();
    config = before.config();
    last = before.seq();
  }

  void pass(Copied record) {
    for (Edit edit : record.edits()) {
      switch (edit) {
        case Edit.EndsRound ending -> last = ending.round().lastSeq();
        case Edit.Commit commit -> last = commit.lastSeq();
        case Edit.Lead lead ->
            last = lead.jump().openingSeq(lineage.tokenEpoch(record.id().epoch()), last);
        case Edit.Configure(Config next, _) -> {
          last += next.takesSeqAfter(config) ? 1 : 0;
          config = next;
        }
        default -> {}
      }
    }
  }

  long last() {
    return last;
  }
}
