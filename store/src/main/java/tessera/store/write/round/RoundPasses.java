package tessera.store.write.round;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tessera.index.listing.BatchShare;
import tessera.store.round.Attempt;
import tessera.store.round.Proposal;
import tessera.store.round.Vote;

/**
 * Finds the verdicts of one round's batches, as if they were judged one after another on the whole
 * catalogue. It does no I/O, and reads no clock.
 *
 * <p>A partition cannot know that another refuses a batch. So each pass supposes that those are
 * refused which the last pass refused, and the verdicts are right once they are the supposed ones.
 * The first batch is settled by the second pass, and at least one more by each further one.
 */
final class RoundPasses {
  private static final int MOST_PASSES = 8;

  private final List<RoundEntry> taken;
  private final List<RoundEntry> entries;
  private final Set<RoundEntry> heldBack = new HashSet<>();

  /** By partition, the entries of the last proposal. */
  private final SortedMap<Integer, List<RoundEntry>> proposed = new TreeMap<>();

  private int passes;
  private boolean expectsToSettle;
  private boolean ranOutOfPasses;

  RoundPasses(List<RoundEntry> entries) {
    this.taken = entries;
    this.entries = new ArrayList<>(entries);
    entries.forEach(RoundEntry::beginRound);
    expectsToSettle = entries.stream().noneMatch(RoundEntry::mayNeedPasses);
  }

  /** Whether it has held batches back because their verdicts did not settle. */
  boolean ranOutOfPasses() {
    return ranOutOfPasses;
  }

  /** Those that are still in the round, in order. */
  List<RoundEntry> entries() {
    return entries;
  }

  /** Those that wait for a later round, in order. */
  List<RoundEntry> heldBack() {
    return heldBack.isEmpty() ? List.of() : taken.stream().filter(heldBack::contains).toList();
  }

  /** Takes out the chosen, which the caller answers. */
  List<RoundEntry> remove(Predicate<RoundEntry> chosen) {
    List<RoundEntry> removed = entries.stream().filter(chosen).toList();
    entries.removeIf(chosen);
    return removed;
  }

  /** Holds back the chosen, and all that may not pass them. Returns whether there are such. */
  boolean holdBack(Predicate<RoundEntry> chosen) {
    HeldBatches held = new HeldBatches();
    boolean tookOthers = false;
    List<RoundEntry> all = List.copyOf(entries);
    entries.clear();
    for (RoundEntry entry : all) {
      boolean isChosen = chosen.test(entry);
      if (isChosen || held.block(entry.batch())) {
        tookOthers |= !isChosen;
        held.add(entry.batch());
        heldBack.add(entry);
      } else {
        entries.add(entry);
      }
    }
    return tookOthers;
  }

  /** Begins a pass. Partitions with no lines get no proposal. */
  SortedMap<Integer, Proposal> propose(Attempt attempt, long round) {
    SortedMap<Integer, Proposal> proposals = new TreeMap<>();
    proposed.clear();
    for (RoundEntry entry : entries) {
      if (entry.isRefusedForTheRound()) {
        continue;
      }
      entry.beginPass();
      for (BatchShare share : entry.shares()) {
        proposed.computeIfAbsent(share.partition(), _ -> new ArrayList<>()).add(entry);
        proposals
            .computeIfAbsent(
                share.partition(),
                _ -> new Proposal(attempt, round, expectsToSettle, new ArrayList<>()))
            .entries()
            .add(new Proposal.Entry(entry.id, share, entry.isSupposedRefused()));
      }
    }
    return proposals;
  }

  /** The partitions of the last pass. */
  List<Integer> partitions() {
    return List.copyOf(proposed.keySet());
  }

  /**
   * Ends a pass, and returns whether the round can be decided as its partitions have prepared it.
   *
   * @param isLate whether batches that are still unsettled should no longer hold up the others
   */
  boolean count(Map<Integer, Vote> votes, boolean isLate) {
    List<RoundEntry> judged =
        entries.stream().filter(each -> !each.isRefusedForTheRound()).toList();
    proposed.forEach(
        (partition, own) -> {
          Vote vote = Objects.requireNonNull(votes.get(partition));
          for (int i = 0; i < own.size(); i++) {
            own.get(i).count(vote.verdicts().get(i));
          }
        });
    judged.forEach(RoundEntry::endPass);
    passes++;
    boolean isSettled = judged.stream().allMatch(RoundEntry::isSettled);
    boolean givesUp = passes >= MOST_PASSES || (passes > 1 && isLate);
    ranOutOfPasses |= givesUp && entries.stream().anyMatch(RoundPasses::isInDoubt);
    boolean tookOthers = holdBack(each -> each.isDeferred() || (givesUp && isInDoubt(each)));
    expectsToSettle = !doubtsSpread();
    return isSettled && !tookOthers && votes.values().stream().allMatch(Vote::prepared);
  }

  private static boolean isInDoubt(RoundEntry entry) {
    return !entry.isSettled() && !entry.isRefusedForTheRound();
  }

  /** If no later batch names a listing of one in doubt, the next pass has the same verdicts. */
  private boolean doubtsSpread() {
    HeldBatches inDoubt = new HeldBatches();
    for (RoundEntry entry : entries) {
      if (inDoubt.block(entry.batch())) {
        return true;
      } else if (isInDoubt(entry)) {
        inDoubt.add(entry.batch());
      }
    }
    return false;
  }
}
