package tessera.cluster.gather;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.StandIns;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.store.id.GroupId;

/**
 * Chooses the node of each partition that this one asks, and keeps a spare in view. On the loop.
 *
 * <p>One release answers the whole of a read. Until every partition has a node of this one, reads
 * go to the previous one's nodes, and the chosen nodes, of either, only give the common seq.
 */
final class Row {
  /** A node that trails this one by more gives way to one that does not. */
  private static final Duration MOST_BEHIND = Duration.ofMillis(400);

  /** The chosen node and its spare. */
  private static final int WATCHED_IF_WELL = 2;

  /** Circles are watched for so long after the last ask that had a text. */
  private static final Duration ROUTED_FOR = Duration.ofSeconds(10);

  private record OwnSeq(long seq, long at) {}

  private record Choice(List<Peer> usual, List<Peer> diverted, double divertedShare) {}

  private final LocalNode self;
  private final Function<Member, Ask.Answerer> routes;
  private final LongConsumer onReached;
  private final Deque<OwnSeq> ownSeqs = new ArrayDeque<>();

  private List<Member> ownGroup = List.of();
  private long textAt = -ROUTED_FOR.toNanos();
  private volatile boolean hasNewText;
  private volatile List<Column> columns = List.of();
  private volatile Load load = Load.NONE;
  private volatile StandIns previousNodes = StandIns.NONE;

  /**
   * @param onReached told of a seq that this node and all the chosen ones have
   */
  Row(LocalNode self, Function<Member, Ask.Answerer> routes, LongConsumer onReached) {
    this.self = self;
    this.routes = routes;
    this.onReached = onReached;
  }

  /**
   * Any thread. A partition's nodes, in the order in which to ask them.
   *
   * @param textHash see {@link Partitions#ask}
   * @param draw from 0 to 1, evenly spread over the waves
   */
  List<Peer> nodesOf(Ask ask, int textHash, double draw) {
    Column column = columns.get(ask.partition());
    Choice choice = column.choice;
    if (draw < choice.divertedShare) {
      return choice.diverted;
    }
    if (textHash == Partitions.NO_TEXT) {
      return choice.usual;
    }
    if (!hasNewText) {
      hasNewText = true;
    }
    Peer own = column.texts.nodeOf(textHash, ask.snapshot().seq(), draw);
    return own == null
        ? choice.usual
        : Stream.concat(Stream.of(own), choice.usual.stream().filter(peer -> !peer.equals(own)))
            .toList();
  }

  /** Any thread. The most that any of the chosen nodes has. */
  Load load() {
    return load;
  }

  /** Any thread. */
  StandIns previousNodes() {
    return previousNodes;
  }

  /** Why neither release can answer, though every partition has a node that serves. */
  Optional<String> impasse() {
    return firstLacking(/* previous= */ false)
        .filter(_ -> silentPartitions().isEmpty())
        .flatMap(
            old ->
                firstLacking(/* previous= */ true)
                    .map(
                        upgraded ->
                            "partition %d has no node of this release, and partition %d none of the previous one; upgrade a node of the first"
                                .formatted(old, upgraded)));
  }

  /** The first partition in which no node of the previous release, or else of this one, is up. */
  private Optional<Integer> firstLacking(boolean previous) {
    for (Column column : columns) {
      if (!column.hasUpNode(previous)) {
        return Optional.of(column.group.partition());
      }
    }
    return Optional.empty();
  }

  private StandIns findStandIns(boolean isWhole) {
    List<String> fit = new ArrayList<>();
    List<String> unfit = new ArrayList<>();
    for (Column column : columns) {
      for (Peer peer : column.preferred) {
        if (peer.isUp() && peer.runsPreviousRelease()) {
          (peer.progress().isReady() && !peer.isFar() ? fit : unfit).add(peer.member().http());
        }
      }
    }
    return new StandIns(
        List.copyOf(fit),
        List.copyOf(unfit),
        !isWhole && firstLacking(/* previous= */ true).isEmpty());
  }

  private boolean mayBeMixed() {
    return self.store().config().filter(own -> own.formats().wire() < self.wire()).isPresent();
  }

  void tick() {
    if (columns.isEmpty()) {
      columns = self.group().partitionGroups().stream().map(Column::new).toList();
    }
    ownSeqs.add(new OwnSeq(self.store().snapshots().readableSeq(), self.now()));
    while (self.passed(MOST_BEHIND, ownSeqs.element().at) && ownSeqs.size() > 1) {
      ownSeqs.remove();
    }
    if (hasNewText) {
      hasNewText = false;
      textAt = self.now();
    }
    List<Member> before = ownGroup;
    ownGroup = membersOf(self.group());
    boolean hasMoved = !ownGroup.equals(before);
    for (Column column : columns) {
      column.review(hasMoved);
    }
    boolean isWhole = firstLacking(/* previous= */ false).isEmpty();
    Load most = Load.NONE;
    for (Column column : columns) {
      column.rank(isWhole);
      most = most.max(column.load());
    }
    previousNodes = mayBeMixed() ? findStandIns(isWhole) : StandIns.NONE;
    load = most;
    fadeLatencies();
    update();
  }

  /** Those of which no node says that it serves. */
  List<Integer> silentPartitions() {
    List<Integer> silent = new ArrayList<>();
    for (Column column : columns) {
      if (column.ranked.isEmpty() || !column.ranked.getFirst().isUp()) {
        silent.add(column.group.partition());
      }
    }
    return silent;
  }

  private void fadeLatencies() {
    long[] chosen = new long[columns.size()];
    int count = 0;
    for (Column column : columns) {
      if (!column.ranked.isEmpty() && !column.ranked.getFirst().member().equals(self.member())) {
        chosen[count++] = column.ranked.getFirst().latency().meanNanos();
      }
    }
    if (count == 0) {
      return;
    }
    Arrays.sort(chosen, 0, count);
    for (Column column : columns) {
      for (Peer peer : column.ranked) {
        peer.latency().fadeTo(chosen[(count - 1) / 2]);
      }
    }
  }

  /** Call it after each commit. */
  void update() {
    if (columns.isEmpty()) {
      return;
    }
    long least = self.store().snapshots().readableSeq();
    for (Column column : columns) {
      least = Math.min(least, column.seq());
    }
    onReached.accept(least);
  }

  private int bestFirst(Peer one, Peer other) {
    if (one.isUp() != other.isUp()) {
      return one.isUp() ? -1 : 1;
    }
    Progress ofOne = one.progress();
    Progress ofOther = other.progress();
    int bySeq =
        Long.compare(Math.min(ofOther.seq(), expectedSeq()), Math.min(ofOne.seq(), expectedSeq()));
    if (bySeq != 0) {
      return bySeq;
    }
    return one.isFar() != other.isFar()
        ? Boolean.compare(one.isFar(), other.isFar())
        : Boolean.compare(ofOther.isReady(), ofOne.isReady());
  }

  private long expectedSeq() {
    return ownSeqs.element().seq;
  }

  /** This run stands for its name, whatever the registry says. */
  private List<Member> membersOf(GroupId group) {
    List<Member> members = new ArrayList<>();
    for (Member member : self.directory().members(group)) {
      if (!member.name().equals(self.name())) {
        members.add(member);
      }
    }
    if (group.equals(self.group())) {
      members.add(self.member());
    }
    return members;
  }

  /** One partition's nodes. */
  private final class Column {
    private final GroupId group;
    private final Diversion diversion = new Diversion();
    private final TextRoutes texts = new TextRoutes();
    private List<Member> members = List.of();
    private List<Peer> preferred = List.of();
    private List<Peer> ranked = List.of();
    private volatile Choice choice = new Choice(ranked, ranked, 0);

    Column(GroupId group) {
      this.group = group;
    }

    long seq() {
      return ranked.isEmpty()
          ? Progress.UNKNOWN.seq()
          : Math.min(
              ranked.getFirst().progress().seq(), choice.diverted.getFirst().progress().seq());
    }

    Load load() {
      return ranked.isEmpty() ? Load.NONE : ranked.getFirst().load();
    }

    boolean hasUpNode(boolean ofPreviousRelease) {
      for (Peer peer : preferred) {
        if (peer.isUp() && peer.runsPreviousRelease() == ofPreviousRelease) {
          return true;
        }
      }
      return false;
    }

    void review(boolean hasMoved) {
      List<Member> listed = membersOf(group);
      // Reads need no coordinator, so a node whose session has ended is kept while it answers.
      for (Peer peer : preferred) {
        if (peer.isUp()
            && !listed.contains(peer.member())
            && listed.stream().noneMatch(peer.member()::sharesAddressWith)) {
          listed.add(peer.member());
        }
      }
      if (hasMoved || !listed.equals(members)) {
        members = listed;
        regroup();
      }
      for (Peer peer : preferred) {
        peer.tick();
      }
    }

    /** {@code isWhole} says that every partition has a node of this release. */
    void rank(boolean isWhole) {
      List<Peer> usable = new ArrayList<>(preferred.size());
      for (Peer peer : preferred) {
        if (!(isWhole && peer.runsPreviousRelease())) {
          usable.add(peer);
        }
      }
      usable.sort(Row.this::bestFirst);
      ranked = usable;
      choice = choose();
      texts.tick(self.passed(ROUTED_FOR, textAt) ? List.of() : ranked, this::isWell);
      watchChosen();
      // Any node may change its release, and any of the previous one may have a read of this one.
      int wanted = mayBeMixed() ? preferred.size() : WATCHED_IF_WELL;
      int well = 0;
      for (int i = 0; i < preferred.size() && well < wanted; i++) {
        preferred.get(i).watch(/* closely= */ false);
        well += isWell(preferred.get(i)) ? 1 : 0;
      }
    }

    private Choice choose() {
      if (ranked.size() > 1
          && isWell(ranked.get(1))
          && choice.usual.indexOf(ranked.getFirst()) == 0) {
        diversion.tick(ranked.getFirst(), ranked.get(1));
      } else {
        diversion.end();
      }
      if (diversion.share() == 0) {
        return new Choice(ranked, ranked, 0);
      }
      List<Peer> spareFirst = new ArrayList<>(ranked);
      Collections.swap(spareFirst, 0, 1);
      return new Choice(ranked, spareFirst, diversion.share());
    }

    private boolean isWell(Peer peer) {
      Progress progress = peer.progress();
      return peer.isUp() && !peer.isFar() && progress.isReady() && progress.seq() >= expectedSeq();
    }

    private void watchChosen() {
      if (!ranked.isEmpty()) {
        ranked.getFirst().watch(/* closely= */ true);
        choice.diverted.getFirst().watch(/* closely= */ true);
        texts.watch();
      }
    }

    private void onNews() {
      watchChosen();
      update();
    }

    private void regroup() {
      Map<Member, Peer> known = new LinkedHashMap<>();
      preferred.forEach(peer -> known.put(peer.member(), peer));
      List<Peer> next = new ArrayList<>();
      for (Member member : Preference.of(self.member(), ownGroup, members)) {
        Peer peer = known.remove(member);
        next.add(peer == null ? new Peer(self, member, routes.apply(member), this::onNews) : peer);
      }
      known.values().forEach(Peer::close);
      preferred = next;
    }
  }
}
