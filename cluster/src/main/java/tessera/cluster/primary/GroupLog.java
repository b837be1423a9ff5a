package tessera.cluster.primary;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Coordinator.Sighting;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.group.RosterCodec;
import tessera.cluster.post.Parts;
import tessera.cluster.ship.Child;
import tessera.store.Formats;
import tessera.store.write.Writer;

/**
 * Keeps in the log what is needed if the coordinators lose their data: the roster, and the names of
 * all nodes that may hold a copy of the log and have not been removed.
 */
final class GroupLog {
  private final Parts parts;
  private final Self self;
  private final Writer writer;
  private final Pace reviewing;
  private final Pace pruning;
  private final Set<String> nodes = new TreeSet<>();
  private List<String> logged = List.of();
  private @Nullable Roster roster;

  /** Takes the names that the log has so far. */
  GroupLog(Parts parts, Writer writer, List<String> inherited) {
    this.parts = parts;
    this.self = parts.self();
    this.writer = writer;
    this.reviewing = new Pace(self, Duration.ofMillis(500));
    this.pruning = new Pace(self, Duration.ofSeconds(10));
    nodes.addAll(inherited);
  }

  void log(Roster listed) {
    roster = listed;
    logged = review();
    writer.logGroup(RosterCodec.encode(listed, logged));
  }

  void tick() {
    if (roster != null && reviewing.isDue() && !review().equals(logged)) {
      log(roster);
    }
    if (pruning.isDue() && !present().containsAll(nodes)) {
      Set<String> present = present();
      parts
          .coordination()
          .coordinator()
          .sightings(present, found -> found.ifPresent(absent -> keepOnly(present, absent)));
    }
  }

  /** The names to log, which are none until the formats allow them. */
  private List<String> review() {
    nodes.addAll(present());
    return self.store()
            .config()
            .filter(config -> config.formats().log() > Formats.SECOND_LOG)
            .isPresent()
        ? List.copyOf(nodes)
        : List.of();
  }

  private void keepOnly(Set<String> present, List<Sighting> absent) {
    Set<String> kept = new TreeSet<>(present);
    absent.forEach(sighting -> kept.add(sighting.member().name()));
    nodes.retainAll(kept);
  }

  private Set<String> present() {
    return Stream.of(
            Stream.of(self.member()),
            self.registry().stream(),
            parts.children().all().stream().map(Child::member))
        .flatMap(members -> members)
        .map(Member::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
