package tessera.store.write.round;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.PRECONDITION_FAILED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.store.id.Epoch;
import tessera.store.round.Attempt;
import tessera.store.round.Proposal;
import tessera.store.round.Verdict;
import tessera.store.round.Vote;
import tessera.store.write.Batch;
import tessera.store.write.WriteRequest;

/** Flash sales, against partitions that are only counts of stock. */
class RoundPassesTest {
  private static final Schema SCHEMA = Schema.listings();

  /** It is refused if the stock would fall below 0. */
  private record Change(int listing, int amount) {}

  private final Random random = new Random(1);
  private final List<List<Change>> batches = new ArrayList<>();
  private int[] stock = {};

  @ParameterizedTest
  @CsvSource({"3, 3, 5, 20000", "2, 6, 8, 5000", "16, 20, 35, 1000", "16, 20, 100, 300"})
  void aDecidedRoundEqualsJudgingInTurn(int partitions, int listings, int checkouts, int rounds) {
    int heldBack = 0;
    for (int round = 0; round < rounds; round++) {
      stock = random.ints(listings, 0, 1 + listings / 3).toArray();
      batches.clear();
      List<RoundEntry> entries = new ArrayList<>();
      while (entries.size() < checkouts) {
        entries.add(newCheckout(partitions));
      }
      RoundPasses passes = new RoundPasses(entries);
      int[] published =
          run(passes, /* isHurried= */ round % 2 == 0, /* lacksRoom= */ round % 5 == 0);

      assertThat(passes.entries()).startsWith(entries.getFirst());
      assertThat(passes.entries().size() + passes.heldBack().size()).isEqualTo(checkouts);
      assertThat(published).isEqualTo(judgeInTurn(passes.entries()));
      passes.heldBack().forEach(held -> assertNotPassed(held, passes.entries()));
      heldBack += passes.ranOutOfPasses() ? 1 : 0;
    }
    assertThat(heldBack).isPositive();
  }

  private RoundEntry newCheckout(int partitions) {
    List<Change> changes =
        random
            .ints(1 + random.nextInt(3), 0, stock.length)
            .mapToObj(listing -> new Change(listing, random.nextInt(4) == 0 ? 1 : -1))
            .toList();
    String ndjson =
        changes.stream()
            .map(each -> "{\"patch\":{\"id\":\"a" + each.listing + "\"},\"add\":{\"stock\":1}}")
            .collect(Collectors.joining("\n"));
    HeapPool.Account heap = new HeapPool(HeapBudget.OF_THIS_JVM).open();
    Batch batch = Batch.parse(ndjson.getBytes(UTF_8), null, SCHEMA, partitions, heap);
    batches.add(changes);
    return new RoundEntry(batches.size() - 1, new WriteRequest(batch, _ -> {}));
  }

  /** Returns the stock that the partitions have prepared when the round may be decided. */
  private int[] run(RoundPasses passes, boolean isHurried, boolean lacksRoom) {
    for (int attempt = 1; ; attempt++) {
      assertThat(attempt).isLessThanOrEqualTo(lacksRoom ? 100 : isHurried ? 3 : 9);
      int[] prepared = stock.clone();
      Map<Integer, Vote> votes = new HashMap<>();
      passes
          .propose(new Attempt(new Epoch(1), attempt), 1)
          .forEach(
              (partition, proposal) -> votes.put(partition, vote(proposal, prepared, lacksRoom)));
      if (votes.isEmpty() || passes.count(votes, isHurried)) {
        return prepared;
      }
    }
  }

  private Vote vote(Proposal proposal, int[] prepared, boolean lacksRoom) {
    List<Verdict> verdicts = new ArrayList<>();
    boolean isFull = false;
    for (Proposal.Entry entry : proposal.entries()) {
      if (isFull) {
        verdicts.add(new Verdict.Deferred());
      } else if (lacksRoom && random.nextInt(4 * batches.size()) == 0) {
        verdicts.add(Verdict.Refused.of(OVERLOADED.because("no heap")));
      } else {
        int[] on = entry.supposedRefused() ? prepared.clone() : prepared;
        int line = apply(batches.get((int) entry.batchId()), entry.lines().lineNumbers(), on);
        verdicts.add(
            line == 0
                ? new Verdict.Accepted(List.of(), List.of(), false)
                : new Verdict.Refused(PRECONDITION_FAILED, "line " + line, line, false));
      }
      isFull |= lacksRoom && random.nextInt(4 * batches.size()) == 0;
    }
    return new Vote(proposal.attempt(), proposal.prepares(), verdicts);
  }

  /** Applies some lines, or none and returns the first that is refused. */
  private static int apply(List<Change> batch, int[] lines, int[] stock) {
    int[] next = stock.clone();
    for (int line : lines) {
      Change change = batch.get(line - 1);
      next[change.listing] += change.amount;
      if (next[change.listing] < 0) {
        return line;
      }
    }
    System.arraycopy(next, 0, stock, 0, next.length);
    return 0;
  }

  private int[] judgeInTurn(List<RoundEntry> entries) {
    int[] now = stock.clone();
    for (RoundEntry entry : entries) {
      Refusal refusal = entry.refusal();
      if (refusal == null || refusal.code() != OVERLOADED) {
        List<Change> batch = batches.get((int) entry.id);
        int line = apply(batch, IntStream.rangeClosed(1, batch.size()).toArray(), now);
        assertThat(refusal == null ? "line 0" : refusal.detail()).isEqualTo("line " + line);
      }
    }
    return now;
  }

  private void assertNotPassed(RoundEntry held, List<RoundEntry> decided) {
    for (RoundEntry other : decided) {
      assertThat(other.id < held.id || Collections.disjoint(listingsOf(held), listingsOf(other)))
          .isTrue();
    }
  }

  private List<Integer> listingsOf(RoundEntry entry) {
    return batches.get((int) entry.id).stream().map(Change::listing).toList();
  }
}
