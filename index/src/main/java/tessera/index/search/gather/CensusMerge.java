package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import tessera.index.search.fuzzy.Census;
import tessera.index.search.fuzzy.GroupCensus;

/**
 * Settles a search's {@link Census} from the partitions' counts, and finds the partitions whose
 * replies rest on a wrong assumption. It knows nothing of what the answers decide.
 */
final class CensusMerge {
  private static final class Sum {
    final Set<BytesRef> names = new HashSet<>();
    long unnamed;
    long listings;
    int wholePartitions;

    void add(PartitionCensus.Tally tally) {
      names.addAll(tally.names());
      unnamed += tally.count() - tally.names().size();
      listings += tally.listings();
      wholePartitions += tally.isAll() ? 1 : 0;
    }

    boolean reaches(int atLeast) {
      return names.size() + unnamed >= atLeast
          || listings >= (long) GroupCensus.LISTINGS_PER_GROUP * atLeast;
    }
  }

  private final Decisions settled = new Decisions();

  /** By partition, those of its last reply. */
  private final List<List<PartitionCensus.Tally>> tallies;

  private boolean isFirstRound = true;

  CensusMerge(int partitions) {
    tallies = new ArrayList<>(Collections.nCopies(partitions, List.of()));
  }

  Decisions settled() {
    return settled;
  }

  void writeAsk(MessageWriter ask) {
    settled.write(ask.count(tallies.size() - 1).flag(!isFirstRound));
  }

  void readReply(int partition, MessageReader reply) {
    List<PartitionCensus.Tally> own = reply.list(() -> PartitionCensus.Tally.read(reply));
    for (PartitionCensus.Tally tally : own) {
      MalformedMessageException.unless(
          settled.get(tally.question()) == null
              && (isFirstRound || tally.isAll() || tally.count() == tally.question().atLeast()),
          "has a count that was not asked for");
    }
    tallies.set(partition, own);
  }

  /** Settles what it can, and returns the partitions to ask again; none once all agree. */
  List<Integer> settle() {
    isFirstRound = false;
    settle(false);
    settle(true);
    List<Integer> again = new ArrayList<>();
    boolean allHold = true;
    for (int partition = 0; partition < tallies.size(); partition++) {
      boolean mustRepeat = false;
      for (PartitionCensus.Tally tally : tallies.get(partition)) {
        mustRepeat |= settled.get(tally.question()) == null ? mayCountOn(tally) : !holds(tally);
        allHold &= holds(tally);
      }
      if (mustRepeat) {
        again.add(partition);
      }
    }
    MalformedMessageException.unless(
        allHold || !again.isEmpty(), "lacks a count that the others have");
    return again;
  }

  /** Near matches are summed only from the partitions that allowed the right typos. */
  private void settle(boolean nearMatches) {
    Map<Census.Question, Sum> sums = new HashMap<>();
    for (List<PartitionCensus.Tally> own : tallies) {
      if (nearMatches && !own.stream().allMatch(tally -> isNear(tally) || holds(tally))) {
        continue;
      }
      for (PartitionCensus.Tally tally : own) {
        if (isNear(tally) == nearMatches && settled.get(tally.question()) == null) {
          sums.computeIfAbsent(tally.question(), _ -> new Sum()).add(tally);
        }
      }
    }
    sums.forEach(
        (question, sum) -> {
          if (sum.reaches(question.atLeast()) || sum.wholePartitions == tallies.size()) {
            settled.put(question, sum.reaches(question.atLeast()));
          }
        });
  }

  private boolean holds(PartitionCensus.Tally tally) {
    return Objects.equals(settled.get(tally.question()), tally.assumed());
  }

  private static boolean mayCountOn(PartitionCensus.Tally tally) {
    return !tally.isAll() && tally.count() < tally.question().atLeast();
  }

  private static boolean isNear(PartitionCensus.Tally tally) {
    return tally.question().kind() == Census.Kind.NEAR_MATCHES;
  }
}
