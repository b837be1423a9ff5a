package tessera.sim.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Placements;
import tessera.cluster.group.Roster;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/**
 * The groups' records and the registry. Where no group is named, it is the one that orders writes.
 * Every fault is a {@link Rule} that gives chosen calls a {@link Fate}; a call that has no answer
 * after a second fails, whatever becomes of it.
 */
public final class SimulatedCoordinator {
  private static final long LATENCY_NANOS = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SESSION = Duration.ofSeconds(15);
  private static final Duration HEARTBEAT = Duration.ofSeconds(1);

  /** What a node asks for. */
  public enum Kind {
    READ,
    COMPARE_AND_SET,
    MEMBERS,
    /** Reads or changes the list of all the nodes that have ever registered. */
    KNOWN,
    /** Keeps the node in the registry. */
    HEARTBEAT,
    NOTE_COMMIT
  }

  /** One call. Only a compare-and-set has a {@code proposed} roster. */
  public record Call(String node, Kind kind, @Nullable Roster proposed) {}

  /** What becomes of a call. */
  public enum Fate {
    /** It fails at once and has no effect. */
    REFUSED,
    /** Its server has lost the quorum. It fails, but a glance shows the record as it then was. */
    NO_QUORUM,
    /** It times out and has no effect. */
    LOST,
    /** It takes effect, and its answer is lost. */
    UNANSWERED,
    /** It takes effect only when the rule is lifted, even if its process has ended by then. */
    HELD,
    /** It takes effect at once, and is answered only when the rule is lifted. */
    ANSWER_HELD
  }

  private record Path(long clusterId, GroupId group) {
    static Path of(ClusterRecord record) {
      return new Path(record.clusterId(), record.group());
    }
  }

  private record Registration(Member member, long expiresNanos) {}

  private final World world;
  private final Dice dice;
  private final GroupId primaryGroup;
  private final Map<GroupId, Versioned> records = new HashMap<>();

  /** The partitions' records of other clusters than the one that is served. */
  private final Map<Path, Versioned> shelved = new HashMap<>();

  private final List<ClusterRecord> proposed = new ArrayList<>();
  private final Map<String, Registration> registry = new TreeMap<>();
  private final Map<Long, LogId> notedCommits = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private Consumer<ClusterRecord> observer = _ -> {};
  private Consumer<ClusterRecord> shelfObserver = _ -> {};
  private Placements placements = Placements.NONE;

  public SimulatedCoordinator(World world, ClusterRecord initial) {
    this.world = world;
    this.dice = world.dice().fork();
    primaryGroup = initial.group();
    initialise(initial);
  }

  private void initialise(ClusterRecord first) {
    primaryGroup
        .allGroups()
        .forEach(group -> records.put(group, new Versioned(first.forGroup(group), 0)));
  }

  /** The coordinator as one process sees it. */
  public Coordinator connect(String node, SimulatedLoop loop) {
    return new Connection(node, loop);
  }

  /** Leaves the record as the {@code init} of a release with these formats writes it. */
  public void initialiseWith(Formats formats) {
    ClusterRecord record = current().record();
    Config config = record.config().withFormats(formats);
    initialise(new ClusterRecord(record.clusterId(), config, record.roster()));
  }

  public Versioned current() {
    return current(primaryGroup);
  }

  public Versioned current(GroupId group) {
    return Objects.requireNonNull(records.get(group));
  }

  public Roster roster() {
    return current().record().roster();
  }

  /** The roster, and each that a call already made may yet put in its place. */
  public List<Roster> possibleRosters(GroupId group) {
    return Stream.concat(Stream.of(current(group).record()), proposed.stream())
        .filter(record -> record.group().equals(group))
        .map(ClusterRecord::roster)
        .toList();
  }

  public List<Roster> possibleRosters() {
    return possibleRosters(primaryGroup);
  }

  /** Shows the observer every roster as it is recorded. */
  public void observe(Consumer<Roster> next) {
    observe(primaryGroup, next);
  }

  public void observe(GroupId group, Consumer<Roster> next) {
    observer =
        observer.andThen(
            record -> {
              if (record.group().equals(group)) {
                next.accept(record.roster());
              }
            });
  }

  /** Shows it each change to a partition's record in a cluster that has been replaced. */
  public void observeShelved(Consumer<ClusterRecord> next) {
    shelfObserver = shelfObserver.andThen(next);
  }

  /** Returns to an earlier record, as an ensemble restored from a backup would. */
  public void rollBackTo(Versioned earlier) {
    world.note(() -> "the coordinator rolls back to " + describe(earlier.record().roster()));
    records.put(earlier.record().group(), earlier);
    notedCommits.values().removeIf(id -> id.epoch().isAfter(roster().epoch()));
  }

  /** Starts anew, as a new ensemble does after {@code init --cluster-id}. */
  public void loseAll() {
    world.note(() -> "the coordinator loses its record");
    ClusterRecord lost = current().record();
    initialise(new ClusterRecord(lost.clusterId(), lost.config(), Roster.LOST));
    registry.clear();
    shelved.clear();
    notedCommits.clear();
    placements = Placements.NONE;
  }

  /** The same after the second release's, which writes the record of a new cluster. */
  public void loseAllToAnEarlierInit() {
    loseAll();
    ClusterRecord record = current().record();
    Config config = record.config().withFormats(new Formats(2, Formats.SECOND_LOG, 5, 3));
    initialise(new ClusterRecord(record.clusterId(), config, Roster.INITIAL));
  }

  public Rule impose(Fate fate, Predicate<Call> chosen) {
    return new Rule(fate, chosen);
  }

  public void liftAll() {
    List.copyOf(rules).forEach(Rule::lift);
  }

  @Override
  public String toString() {
    return describe(roster());
  }

  private Optional<Versioned> replace(Versioned expected, ClusterRecord next) {
    GroupId group = next.group();
    var written = new Versioned(next, expected.version() + 1);
    if (!current(group).equals(expected)) {
      if (!shelved.replace(Path.of(next), expected, written)) {
        return Optional.empty();
      }
      shelfObserver.accept(next);
      return Optional.of(written);
    }
    List<GroupId> switched =
        next.clusterId() != expected.record().clusterId() && group.isPartitioned()
            ? group.partitionGroups()
            : List.of();
    for (GroupId partition : switched) {
      shelved.put(Path.of(current(partition).record()), current(partition));
      records.put(
          partition, Objects.requireNonNull(shelved.remove(new Path(next.clusterId(), partition))));
    }
    records.put(group, written);
    proposed.removeIf(record -> record.group().equals(group));
    world.note(() -> "the coordinator records " + describe(group));
    observer.accept(next);
    switched.forEach(partition -> observer.accept(current(partition).record()));
    return Optional.of(current(group));
  }

  public String describe(GroupId group) {
    return describe(current(group).record().roster())
        + (group.isPartitioned() ? " for " + group : "");
  }

  private static String describe(Roster roster) {
    return "epoch %s%s, group %s"
        .formatted(
            roster.epoch(),
            roster.candidate() == null ? "" : " claimed by " + roster.candidate().name(),
            roster.members().stream().map(Member::name).toList());
  }

  private List<Member> registered() {
    return registry.values().stream()
        .filter(entry -> entry.expiresNanos() > world.nanos())
        .map(Registration::member)
        .toList();
  }

  private List<Sighting> sighted(Set<String> except) {
    return registry.values().stream()
        .filter(entry -> !except.contains(entry.member().name()))
        .map(
            entry ->
                new Sighting(
                    entry.member(), SESSION.plusNanos(world.nanos() - entry.expiresNanos())))
        .toList();
  }

  private void travel(Runnable arrival) {
    world.afterNanos(dice.latencyNanos(LATENCY_NANOS), arrival);
  }

  private @Nullable Rule ruleFor(Call call) {
    return rules.stream().filter(each -> each.chosen.test(call)).findFirst().orElse(null);
  }

  private <T> void serve(Call call, Supplier<Optional<T>> effect, Consumer<Optional<T>> answer) {
    Consumer<Optional<T>> reply = result -> travel(() -> answer.accept(result));
    Rule rule = ruleFor(call);
    if (rule == null) {
      reply.accept(effect.get());
      return;
    }
    rule.caught++;
    switch (rule.fate) {
      case REFUSED, NO_QUORUM -> reply.accept(Optional.empty());
      case LOST -> {}
      case UNANSWERED -> {
        var _ = effect.get();
      }
      case HELD -> rule.held.add(() -> reply.accept(effect.get()));
      case ANSWER_HELD -> {
        Optional<T> result = effect.get();
        rule.held.add(() -> reply.accept(result));
      }
    }
  }

  /** A fault of the coordinator. A call meets only the oldest rule that chooses it. */
  public final class Rule {
    private final Fate fate;
    private final Predicate<Call> chosen;
    private final List<Runnable> held = new ArrayList<>();
    private final Map<GroupId, Versioned> atStart = Map.copyOf(records);
    private int caught;

    private Rule(Fate fate, Predicate<Call> chosen) {
      this.fate = fate;
      this.chosen = chosen;
      rules.add(this);
    }

    /** How many calls have met this rule. */
    public int caught() {
      return caught;
    }

    /** Ends the rule, and lets what it held go on. */
    public void lift() {
      rules.remove(this);
      held.forEach(Runnable::run);
      held.clear();
    }
  }

  private final class Connection implements Coordinator {
    private final String node;
    private final SimulatedLoop loop;
    private @Nullable Member self;
    private boolean mayDisplace;

    Connection(String node, SimulatedLoop loop) {
      this.node = node;
      this.loop = loop;
      keepSession();
    }

    @Override
    public void read(long clusterId, GroupId group, Consumer<Optional<Versioned>> done) {
      call(
          new Call(node, Kind.READ, null),
          () ->
              Optional.ofNullable(shelved.get(new Path(clusterId, group)))
                  .or(() -> find(records, group)),
          done);
    }

    private Optional<Versioned> find(Map<GroupId, Versioned> among, GroupId group) {
      return Optional.ofNullable(among.get(group.ordersWrites() ? primaryGroup : group));
    }

    @Override
    public void glance(long clusterId, GroupId group, Consumer<Optional<Versioned>> done) {
      Rule rule = ruleFor(new Call(node, Kind.READ, null));
      if (rule != null && rule.fate == Fate.NO_QUORUM) {
        travel(() -> loop.execute(() -> done.accept(find(rule.atStart, group))));
      } else {
        read(clusterId, group, done);
      }
    }

    @Override
    public void compareAndSet(
        Versioned expected, ClusterRecord next, Consumer<Optional<Versioned>> done) {
      if (expected.equals(current(next.group()))) {
        proposed.add(next);
      }
      Call call = new Call(node, Kind.COMPARE_AND_SET, next.roster());
      call(call, () -> replace(expected, next), done);
    }

    @Override
    public void create(ClusterRecord first, Consumer<Boolean> done) {
      call(
          new Call(node, Kind.COMPARE_AND_SET, first.roster()),
          () -> Optional.of(shelved.computeIfAbsent(Path.of(first), _ -> new Versioned(first, 0))),
          answer -> done.accept(answer.isPresent()));
    }

    @Override
    public void place(UnaryOperator<Placements> change, Consumer<Optional<Placements>> done) {
      call(
          new Call(node, Kind.KNOWN, null),
          () -> {
            placements = change.apply(placements);
            return Optional.of(placements);
          },
          done);
    }

    @Override
    public void noteCommit(long clusterId, LogId committed, Consumer<Boolean> done) {
      call(
          new Call(node, Kind.NOTE_COMMIT, null),
          () -> {
            notedCommits.put(clusterId, committed);
            return Optional.of(committed);
          },
          answer -> done.accept(answer.isPresent()));
    }

    @Override
    public void notedCommit(long clusterId, Consumer<Optional<LogId>> done) {
      call(
          new Call(node, Kind.READ, null),
          () -> Optional.of(notedCommits.getOrDefault(clusterId, LogId.START)),
          done);
    }

    @Override
    public void register(Member member) {
      self = member;
      mayDisplace = true;
      heartbeat();
    }

    @Override
    public void members(Consumer<Optional<List<Member>>> done) {
      call(new Call(node, Kind.MEMBERS, null), () -> Optional.of(registered()), done);
    }

    @Override
    public void sightings(Set<String> except, Consumer<Optional<List<Sighting>>> done) {
      call(new Call(node, Kind.KNOWN, null), () -> Optional.of(sighted(except)), done);
    }

    @Override
    public void forget(String name, Consumer<Boolean> done) {
      call(
          new Call(node, Kind.KNOWN, null),
          () -> Optional.of(registry.keySet().remove(name)),
          answer -> done.accept(answer.isPresent()));
    }

    /** The simulated ensemble has no servers of its own. */
    @Override
    public void servers(Consumer<List<Server>> done) {
      loop.execute(() -> done.accept(List.of()));
    }

    private void keepSession() {
      if (loop.isRunning()) {
        heartbeat();
      }
      if (!loop.hasEnded()) {
        world.after(HEARTBEAT, this::keepSession);
      }
    }

    private void heartbeat() {
      travel(() -> serve(new Call(node, Kind.HEARTBEAT, null), this::renew, _ -> {}));
    }

    private Optional<Member> renew() {
      if (self != null && !loop.hasEnded()) {
        Registration holder = registry.get(self.name());
        if (mayDisplace
            || holder == null
            || holder.member().equals(self)
            || holder.expiresNanos() <= world.nanos()) {
          registry.put(self.name(), new Registration(self, world.nanos() + SESSION.toNanos()));
          mayDisplace = false;
        }
      }
      return Optional.empty();
    }

    private <T> void call(Call call, Supplier<Optional<T>> effect, Consumer<Optional<T>> done) {
      boolean[] answered = {false};
      Consumer<Optional<T>> once =
          result -> {
            if (!answered[0]) {
              answered[0] = true;
              loop.execute(() -> done.accept(result));
            }
          };
      travel(() -> serve(call, effect, once));
      world.after(TIMEOUT, () -> once.accept(Optional.empty()));
    }
  }
}
