package tessera.verify.check;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import tessera.verify.history.Write;
import tessera.verify.oracle.Oracle;

/**
 * Checks the batches that were refused for what the listings held. Some state between a try's
 * sending and its answer must refuse it, so each is put to the oracle as the replay passes those. A
 * remembered refusal may be of any try, and so of a state since the first was sent.
 */
final class Refusals {
  /**
   * A try that no state so far accounts for.
   *
   * @param firstSeq the oldest state that may have judged it
   */
  private record Open(Write write, Oracle.Prepared batch, long firstSeq) {}

  private final Commits commits;
  private final Oracle oracle;
  private final Findings findings;
  private final List<Open> open = new ArrayList<>();

  Refusals(List<Write> writes, Commits commits, Oracle oracle, Findings findings) {
    this.commits = commits;
    this.oracle = oracle;
    this.findings = findings;
    for (Write write : writes) {
      if (write.batch().isValid() && isForContents(write.answer().code())) {
        Oracle.Prepared batch = oracle.prepare(write.batch().body());
        long sentNanos = write.call().sentNanos();
        if (commits.wasAckedBefore(write.batch(), sentNanos)) {
          findings.add(Promise.IDEMPOTENCY, write, "got " + write.answer() + " after it was saved");
        } else if (oracle.mayRefuse(batch) && oracle.alwaysFits(batch)) {
          long since = commits.judgedAfterNanos(write);
          open.add(new Open(write, batch, commits.newestAckedBefore(since)));
        }
      }
    }
  }

  /**
   * Call it after each batch. It takes the oracle on to the last seq before the next batch, through
   * each change of the configuration in turn: a restore that one floor refuses may be merely stale
   * under a higher one.
   *
   * @param endNanos the earliest that the next batch can have come
   */
  void checkUpTo(long seq, long endNanos) {
    while (seq > oracle.seq()) {
      checkState(Long.MIN_VALUE);
      oracle.skipTo(Math.min(seq, commits.after(oracle.seq())));
    }
    checkState(endNanos);
  }

  private void checkState(long endNanos) {
    for (Iterator<Open> all = open.iterator(); all.hasNext(); ) {
      Open each = all.next();
      if (each.firstSeq > oracle.seq()) {
        continue;
      }
      if (oracle.refuses(each.batch)) {
        all.remove();
      } else if (endNanos > each.write.call().receivedNanos()) {
        all.remove();
        findings.add(
            Promise.PRECONDITION,
            each.write,
            "got %s, which no state from seq %d to %d gives"
                .formatted(each.write.answer(), each.firstSeq, oracle.seq()));
      }
    }
  }

  private static boolean isForContents(String code) {
    return code.equals("precondition_failed") || code.equals("invalid_request");
  }
}
