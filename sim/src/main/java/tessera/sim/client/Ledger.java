package tessera.sim.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.id.Succession;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/**
 * Clients of clusters whose histories may part, which the checker cannot follow. Each batch has new
 * listings, and is tried once, so the end shows what has become of it.
 */
public final class Ledger {
  private static final int LINES = 6;

  private static final class Entry {
    final String key;
    final long sentNanos;
    @Nullable Token token;

    /** The history in which its key was settled as never applied, or 0. */
    long deniedIn;

    Entry(String key, long sentNanos) {
      this.key = key;
      this.sentNanos = sentNanos;
    }

    List<String> ids() {
      return IntStream.range(0, LINES).mapToObj(line -> key + "-" + line).toList();
    }
  }

  private final Supplier<List<Cluster>> sides;
  private final World world;
  private final Dice dice;
  private final List<Entry> entries = new ArrayList<>();
  private final Set<Long> outranked = new HashSet<>();
  private boolean open = true;

  /** They start at once, and use whichever clusters {@code sides} gives at the time. */
  public Ledger(World world, Supplier<List<Cluster>> sides) {
    this.sides = sides;
    this.world = world;
    this.dice = world.dice().fork();
    writeSoon();
  }

  public void stop() {
    open = false;
  }

  private void writeSoon() {
    world.after(
        dice.millis(20, 400),
        () -> {
          if (open) {
            anyMachine().ifPresent(this::write);
            writeSoon();
          }
        });
  }

  private Optional<Machine> anyMachine() {
    return sides.get().isEmpty() ? Optional.empty() : anyMachineOf(dice.pick(sides.get()));
  }

  private Optional<Machine> anyMachineOf(Cluster side) {
    return Optional.of(dice.pick(side.machines())).filter(Machine::isUp);
  }

  private void write(Machine through) {
    var entry = new Entry("entry" + entries.size(), world.nanos());
    entries.add(entry);
    byte[] body =
        entry.ids().stream()
            .map("{\"put\":{\"id\":\"%s\"}}"::formatted)
            .collect(Collectors.joining("\n"))
            .getBytes(UTF_8);
    new Visit(world, through)
        .ask(
            service -> service.write(body, entry.key),
            outcome -> {
              world.note(() -> "  %s on %s: %s".formatted(entry.key, through, outcome));
              if (outcome instanceof WriteOutcome.Saved saved) {
                entry.token = saved.token();
                readBack(saved.token(), through);
              }
            },
            _ -> {});
    if (dice.chance(0.4)) {
      world.after(dice.millis(100, 12_000), () -> anyMachine().ifPresent(it -> settle(entry, it)));
    }
  }

  /** A node that is behind the one which answered must not call the write lost. */
  private void readBack(Token token, Machine answered) {
    Cluster side =
        sides.get().stream()
            .filter(each -> each.machines().contains(answered))
            .findAny()
            .orElse(null);
    if (side == null
        || !answered.store().lineage().takesWrites()
        || answered.store().historyId() != token.clusterId()) {
      return;
    }
    long timeline = answered.store().lineage().timeline();
    anyMachineOf(side)
        .ifPresent(
            reader ->
                new Visit(world, reader)
                    .ask(
                        service -> service.read(after(token)),
                        Snapshot::close,
                        refusal -> {
                          if (!refusal.code().retryable()
                              && reader.store().lineage().timeline() <= timeline) {
                            throw new Violation(
                                "%s refuses a new token for good: %s", reader, refusal);
                          }
                        }));
  }

  private void settle(Entry entry, Machine through) {
    new Visit(world, through)
        .ask(
            service -> service.settle(entry.key),
            outcome -> {
              world.note(() -> "  %s settled on %s: %s".formatted(entry.key, through, outcome));
              long ageMillis = Duration.ofNanos(world.nanos() - entry.sentNanos).toMillis();
              if (outcome instanceof WriteOutcome.Refused(_, _, Boolean remembered, Long keptMillis)
                  && remembered != null
                  && (keptMillis == null || ageMillis <= keptMillis)) {
                if (entry.token != null) {
                  throw new Violation("%s was saved, and then settled as never applied", entry.key);
                }
                entry.deniedIn = through.store().historyId();
              }
            },
            _ -> {});
  }

  /** Once all is calm, and {@code owner} is healthy. */
  public void check(Cluster owner) {
    Succession last = owner.primary().store().lineage().succession();
    check(owner, Map.of(last.parentId(), last.sharedSeq()));
  }

  /** The same, given the last seq that the owner has of each history that led to its own. */
  public void check(Cluster owner, Map<Long, Long> inherited) {
    long history = owner.primary().store().historyId();
    for (Entry entry : entries) {
      boolean isKept = holds(owner, entry);
      Token token = entry.token;
      if (entry.deniedIn == history && (isKept || token != null)) {
        throw new Violation("%s was applied, and settled as never applied", entry.key);
      }
      if (token == null) {
        continue;
      }
      boolean isDue =
          token.clusterId() == history
              || token.seq() <= inherited.getOrDefault(token.clusterId(), -1L);
      if (isKept != isDue || isKept != honours(owner, token)) {
        throw new Violation(
            "%s has %s, and is %s after %s", entry.key, token, isKept ? "kept" : "lost", inherited);
      }
      world.coverage().add("writes lost in a disaster", isKept ? 0 : 1);
    }
  }

  /** It still has all that it acknowledged. Each of its groups has the same seq. */
  public void checkDeposed(Cluster loser) {
    long history = loser.primary().store().historyId();
    long seq = loser.primary().store().snapshots().newestSeq();
    for (Entry entry : entries) {
      Token token = entry.token;
      boolean isDue = token != null && token.clusterId() == history && token.seq() <= seq;
      if (!holds(loser, entry) && isDue) {
        throw new Violation("the deposed cluster lacks %s", entry.key);
      }
    }
  }

  /** Says that a follower was forced into this history beside another, and lost to that. */
  public void expectForeignTokensOf(long historyId) {
    outranked.add(historyId);
  }

  private boolean honours(Cluster owner, Token token) {
    try {
      return owner.primary().store().snapshots().reached(token);
    } catch (Refusal refusal) {
      if (refusal.code() != Refusal.Code.WRITE_LOST && !outranked.contains(token.clusterId())) {
        throw new Violation("a lost write's token gets %s", refusal);
      }
      return false;
    }
  }

  private static boolean holds(Cluster side, Entry entry) {
    long count =
        side.groups().stream()
            .filter(group -> group.id().holdsListings())
            .mapToLong(
                group -> entry.ids().stream().filter(id -> side.holds(group.leader(), id)).count())
            .sum();
    if (count != 0 && count != LINES) {
      throw new Violation("%s is torn: a cluster has %d of its listings", entry.key, count);
    }
    return count == LINES;
  }

  private static ReadConsistency after(Token token) {
    return new ReadConsistency(List.of(token), OptionalLong.empty(), false, Duration.ofMillis(250));
  }
}
