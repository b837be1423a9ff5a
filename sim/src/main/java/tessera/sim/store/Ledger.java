package tessera.sim.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.write.Batch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;
import tessera.verify.oracle.Oracle;

/** Sends each batch, with its key, until it is saved, and gives the oracle what was. */
final class Ledger {
  private static final class Entry {
    final byte[] body;
    final String key;
    @Nullable Saved answer;

    /** The leader that owes it an answer. */
    @Nullable Leader sentTo;

    Entry(byte[] body, String key) {
      this.body = body;
      this.key = key;
    }
  }

  private final World world;
  private final Schema schema;
  private final Oracle oracle;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Entry> unanswered = new ArrayList<>();
  private final Map<Long, Entry> bySeq = new TreeMap<>();

  Ledger(World world, Schema schema) {
    this.world = world;
    this.schema = schema;
    this.oracle = new Oracle(schema);
  }

  /** Knows every batch once {@link #isSettled}. */
  Oracle oracle() {
    return oracle;
  }

  boolean isSettled() {
    return unanswered.isEmpty();
  }

  void add(byte[] body) {
    entries.add(new Entry(body, "key-" + entries.size()));
    unanswered.add(entries.getLast());
  }

  /** Sends the batches for which no living leader owes an answer. */
  void send(Leader leader) {
    for (Entry entry : unanswered) {
      if (entry.sentTo == null || !entry.sentTo.isLeading()) {
        entry.sentTo = leader;
        submit(entry, leader);
      }
    }
  }

  /** Sends any batch once more, whether it is still on its way or was saved long ago. */
  void repeat(Leader leader) {
    if (!entries.isEmpty()) {
      submit(world.dice().pick(entries), leader);
    }
  }

  /** Sends another body with a saved batch's key. */
  void misuseKey(Leader leader, byte[] otherBody) {
    if (bySeq.isEmpty()) {
      return;
    }
    Entry first = world.dice().pick(List.copyOf(bySeq.values()));
    if (Arrays.equals(first.body, otherBody)) {
      return;
    }
    leader
        .writer()
        .submit(
            Batch.parse(otherBody, first.key, schema),
            outcome -> {
              if (!(outcome instanceof Refused refused)) {
                throw new Violation("%s was forgotten: another body got %s", first.key, outcome);
              }
              if (refused.code() == Refusal.Code.KEY_REUSED) {
                world.coverage().count("reused keys refused");
              }
            });
  }

  private void submit(Entry entry, Leader leader) {
    Batch batch = Batch.parse(entry.body, entry.key, schema);
    leader.writer().submit(batch, outcome -> answered(entry, outcome));
  }

  private void answered(Entry entry, WriteOutcome outcome) {
    world.note(() -> entry.key + ": " + outcome);
    switch (outcome) {
      case Saved saved when entry.answer == null -> save(entry, saved);
      case Saved saved when saved.equals(entry.answer) ->
          world.coverage().count("repeats given their first answer");
      case Saved saved ->
          throw new Violation("%s got %s and then %s", entry.key, entry.answer, saved);
      case Refused refused when refused.code().retryable() -> entry.sentTo = null;
      default -> throw new Violation("%s, a valid batch, got %s", entry.key, outcome);
    }
  }

  private void save(Entry entry, Saved saved) {
    entry.answer = saved;
    unanswered.remove(entry);
    if (bySeq.put(saved.token().seq(), entry) != null) {
      throw new Violation("two batches were saved as seq %d", saved.token().seq());
    }
    world.coverage().count("batches saved");
    for (Entry next; (next = bySeq.get(oracle.seq() + 1)) != null; ) {
      Oracle.Outcome due = oracle.apply(next.body);
      if (next.answer == null
          || !due.equals(
              new Oracle.Outcome(
                  next.answer.missing(),
                  next.answer.stale(),
                  next.answer.matched(),
                  next.answer.spared()))) {
        throw new Violation("%s should get %s but got %s", next.key, due, next.answer);
      }
    }
    if (isSettled() && oracle.seq() != entries.size()) {
      throw new Violation("%d batches took the seqs %s", entries.size(), bySeq.keySet());
    }
  }
}
