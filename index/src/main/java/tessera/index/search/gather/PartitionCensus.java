package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.apache.lucene.util.BytesRef;
import tessera.index.search.fuzzy.Census;
import tessera.index.search.fuzzy.GroupCensus;
import tessera.index.search.plan.GroupCount;

/**
 * A partition's {@link Census}. Where the gatherer has settled nothing yet, it counts its own
 * listings, assumes that the other partitions are alike, and goes on. Its reply says what it
 * counted and assumed, for the {@link CensusMerge} to judge.
 */
final class PartitionCensus implements Census {
  /** Counting to fewer would save nothing. */
  private static final int FEW = 10;

  private static final double DEVIATIONS = 2.5;

  /**
   * @param isAll false if it stopped counting
   * @param names those of the counted groups that other partitions may have too
   * @param listings how many the groups have; 0 if it counted listings
   */
  record Tally(
      Question question,
      int count,
      boolean isAll,
      boolean assumed,
      List<BytesRef> names,
      int listings) {
    Tally assuming(boolean answer) {
      return new Tally(question, count, isAll, answer, names, listings);
    }

    void write(MessageWriter out) {
      Decisions.write(question, out)
          .count(count)
          .flag(isAll)
          .flag(assumed)
          .list(names, out::bytes)
          .count(listings);
    }

    static Tally read(MessageReader in) {
      Question question = Decisions.readQuestion(in);
      return new Tally(
          question,
          in.smallCount(question.atLeast()),
          in.flag(),
          in.flag(),
          in.list(in::bytes),
          in.smallCount(Integer.MAX_VALUE));
    }
  }

  private final Share share;
  private final boolean countsFully;
  private final Decisions settled;
  private final Decisions assumed = new Decisions();
  private final RecentDecisions recent;
  private final List<Tally> tallies = new ArrayList<>();

  /** Reads what {@link CensusMerge#writeAsk} wrote. */
  PartitionCensus(MessageReader ask, RecentDecisions recent) {
    this.recent = recent;
    share = new Share(1 + ask.smallCount(Integer.MAX_VALUE - 1));
    countsFully = ask.flag();
    settled = Decisions.read(ask);
  }

  @Override
  public boolean hasAtLeast(Question question, Counter own) {
    return hasAtLeast(question, own, () -> 0);
  }

  @Override
  public boolean hasAtLeast(Question question, Counter own, DoubleSupplier byChance) {
    boolean isOfGroups = own instanceof GroupCensus.Groups;
    Boolean answer = settled.get(question);
    if (answer != null) {
      recent.put(question, isOfGroups, answer);
      return answer;
    }
    answer = assumed.get(question);
    if (answer != null) {
      return answer;
    }
    Tally tally =
        own instanceof GroupCensus.Groups groups
            ? tally(question, groups.tally(question.atLeast()))
            : tally(question, own, byChance);
    answer = tally.isAll() ? recent.get(question, isOfGroups) : null;
    tally = answer == null ? tally : tally.assuming(answer);
    tallies.add(tally);
    assumed.put(question, tally.assumed());
    return tally.assumed();
  }

  /** A group's listings lie in many partitions, so each has most of the groups. */
  private static Tally tally(Question question, GroupCount count) {
    return count.isEnough()
        ? new Tally(question, question.atLeast(), false, true, List.of(), 0)
        : new Tally(
            question,
            count.groups(),
            true,
            2 * count.groups() > question.atLeast(),
            count.names(),
            (int) count.listings());
  }

  private Tally tally(Question question, Counter own, DoubleSupplier byChance) {
    int wanted = question.atLeast();
    int enough = countsFully || wanted <= FEW ? wanted : (int) share.atMost(wanted);
    int count = (int) Math.min(enough, own.count(enough));
    // A lone listing is more often the only one than one of many.
    boolean assumed =
        count == enough
            || (count - 1L) * share.partitions() >= wanted
            || likelyInAll(count, byChance.getAsDouble()) >= wanted;
    return new Tally(question, count, count < enough, assumed, List.of(), 0);
  }

  /**
   * The words' shares say more than a count of none or one, unless that is far too few for them.
   */
  private double likelyInAll(int count, double byChance) {
    boolean areApart = count < byChance - DEVIATIONS * Math.sqrt(byChance);
    return areApart ? count : count + (share.partitions() - 1) * byChance;
  }

  Share share() {
    return share;
  }

  void writeReply(MessageWriter reply) {
    reply.list(tallies, tally -> tally.write(reply));
  }
}
