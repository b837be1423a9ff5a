package tessera.cluster.replication;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.HeartbeatMessage.Condition;
import tessera.cluster.env.HeartbeatMessage.ParentStatus;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.cluster.env.HeartbeatMessage.SubtreeReport;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.LogMessage.Leave;
import tessera.cluster.env.Timeouts;
import tessera.cluster.fresh.CommonSeq;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.group.Member;
import tessera.index.io.CorruptDataException;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.segment.CatchUpRound;
import tessera.store.space.NodeRoom;

/** The nodes that take the log from this one: records and freshness go down, reports come up. */
public final class Children {
  /** Twice the tree's degree, which leaves room for the orphans of a dead sibling. */
  private static final int MOST = 8;

  private static final Duration GONE = Timeouts.DEFAULT.tree().goneChild();

  // A child is late with an offer that it lacks after this time, plus the file's time at this rate.
  private static final Duration PROMPT = Duration.ofMillis(50);
  private static final long PROMPT_BYTES_PER_MILLI = 64 << 10;

  /** A late child is not awaited for a smaller file, since fetching one later stalls it little. */
  public static final long LARGE_BYTES = 16 << 20;

  private final LocalNode self;
  private final Freshness freshness;
  private final CommonSeq commonSeq;
  private final Supplier<LogSource> source;
  private final Supplier<Condition> condition;
  private final Consumer<CorruptDataException> onDamage;
  private final Map<Member, Child> children = new LinkedHashMap<>();
  private @Nullable LogPosition oldestReported;
  private final PinGossip pinGossip;
  private final SilentChildren silentChildren;
  private final Map<Blob, Long> offeredAt = new HashMap<>();

  public Children(
      LocalNode self,
      Freshness freshness,
      CommonSeq commonSeq,
      Supplier<LogSource> source,
      Supplier<Condition> condition,
      Consumer<CorruptDataException> onDamage) {
    this.self = self;
    this.freshness = freshness;
    this.commonSeq = commonSeq;
    this.source = source;
    this.condition = condition;
    this.onDamage = onDamage;
    this.pinGossip = new PinGossip(self);
    this.silentChildren = new SilentChildren(self);
  }

  public PinGossip pinGossip() {
    return pinGossip;
  }

  public SilentChildren silentChildren() {
    return silentChildren;
  }

  public Collection<Child> all() {
    return Collections.unmodifiableCollection(children.values());
  }

  public Optional<Child> find(Member member) {
    return Optional.ofNullable(children.get(member));
  }

  /**
   * Whether the link to this node fails, while that to a child which could pass the log on works.
   */
  public boolean isBetterFedByAChild(Member node) {
    List<Member> badlyLinked = self.reachability().badlyLinked();
    return badlyLinked.contains(node) && !badlyLinked.containsAll(children.keySet());
  }

  /** Whether no child need be waited for before this merge output is logged. */
  public boolean haveSettled(Blob offer) {
    // A child that is late with rounds would otherwise be left with all the small ones at once.
    boolean small = offer.lengthBytes() < LARGE_BYTES && !CatchUpRound.is(offer);
    return all().stream().allMatch(child -> child.hasSettled(offer) || (small && child.isLate()));
  }

  /** Of the serving nodes below this one. */
  public Optional<NodeRoom> leastRoom() {
    return all().stream()
        .flatMap(child -> Stream.ofNullable(child.report().leastRoom()))
        .min(NodeRoom.LEAST_FIRST);
  }

  /** When the children were first told of an offer. */
  public long offeredAt(Blob offer) {
    return offeredAt.getOrDefault(offer, self.now());
  }

  /** The oldest position reported since the last call. Each report is passed on just once. */
  public Optional<LogPosition> takeOldestReported() {
    Optional<LogPosition> oldest = Optional.ofNullable(oldestReported);
    oldestReported = null;
    return oldest;
  }

  void noteUse(LogPosition used) {
    oldestReported = oldestReported == null ? used : oldestReported.min(used);
  }

  public void onFollow(Member from, Follow follow) {
    Child earlier = children.get(from);
    if (earlier == null || earlier.session() < follow.session()) {
      Child child = new Child(self, from, follow);
      children.put(from, child);
      feed(child, false);
    }
  }

  public void onLeave(Member from, Leave leave) {
    subscribed(from, leave.session()).ifPresent(_ -> children.remove(from));
  }

  public void onAck(Member from, Ack ack) {
    subscribed(from, ack.session())
        .ifPresent(
            child -> {
              child.onAck(ack);
              feed(child, false);
            });
  }

  public void onProbe(Member from, Probe probe) {
    Child child = children.get(from);
    SubtreeReport report = probe.report();
    if (report != null) {
      LogPosition used = report.oldestUsed();
      if (used != null) {
        noteUse(used);
      }
      pinGossip.onReport(Objects.requireNonNullElse(report.read(), List.of()));
      silentChildren.onReport(from, report);
      if (child != null) {
        child.onReport(probe.id(), report);
        feed(child, true);
      }
    }
    answer(from, probe.id());
  }

  /**
   * Tells the children of a new offer at once, by answering their last probes again. A late answer
   * only understates how fresh they are.
   */
  public void announceOffers() {
    List<Blob> offers = source.get().offers();
    if (!offeredAt.keySet().containsAll(offers)) {
      all().forEach(child -> child.lastProbe().ifPresent(id -> answer(child.member(), id)));
    }
    offeredAt.keySet().retainAll(offers);
    offers.forEach(offer -> offeredAt.putIfAbsent(offer, self.now()));
  }

  private void answer(Member from, long probe) {
    Child child = children.get(from);
    LogSource above = source.get();
    long refusals = self.store().disk().refusalsForStandbys();
    long session = child == null ? 0 : child.session();
    boolean room = child != null || (children.size() < MOST && !isBetterFedByAChild(from));
    // However busy the primary is, the top of the tree has nowhere else to go.
    var parentStatus =
        new ParentStatus(
            above.leads() ? Condition.FIT : condition.get(),
            children.size(),
            self.farZones(),
            self.isFar(self.member()) && above.awaitsLargeRecord(),
            refusals == 0 ? null : refusals);
    self.send(
        from,
        new ProbeReply(
            probe,
            freshness.proof(),
            freshness.lagNanos(),
            above.path(),
            self.roster(),
            session,
            room,
            self.store().log().retainedAfter(),
            above.offers(),
            parentStatus,
            pinGossip.forChild(),
            commonSeq.proof(),
            child == null ? null : Outlooks.forChild(self, child)));
  }

  /** Call it when the log or its commit point has moved. */
  public void feedAll() {
    List.copyOf(children.values()).forEach(child -> feed(child, false));
  }

  public void tick() {
    announceOffers();
    offeredAt.forEach(this::noteLateChildren);
    silentChildren.tick();
    children
        .values()
        .removeIf(child -> !child.isHeardWithin(GONE) || self.isUnreachable(child.member()));
  }

  /** Ends every stream. The children find out from their next probe, and subscribe again. */
  public void dropAll() {
    children.clear();
  }

  private void noteLateChildren(Blob offer, long since) {
    if (self.passed(PROMPT.plusMillis(offer.lengthBytes() / PROMPT_BYTES_PER_MILLI), since)) {
      all().stream().filter(child -> child.isCopying(offer)).forEach(Child::noteLate);
    }
  }

  private Optional<Child> subscribed(Member from, long session) {
    return find(from).filter(child -> child.session() == session);
  }

  private void feed(Child child, boolean heartbeat) {
    LogSource above = source.get();
    try {
      child
          .feed(above.leads(), above.isStandby(child.member()), heartbeat)
          .ifPresent(
              reason -> {
                children.remove(child.member());
                self.send(child.member(), new Decline(child.session(), reason));
              });
    } catch (CorruptDataException damage) {
      children.remove(child.member());
      onDamage.accept(damage);
    }
  }
}
