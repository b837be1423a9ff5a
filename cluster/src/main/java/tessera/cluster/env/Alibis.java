package tessera.cluster.env;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.Role;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.group.Member;
import tessera.store.log.LogId;

/**
 * Whether a forced recovery can have passed a group by, when the record that would say so is lost.
 * Only a primary that has never stopped work can show that none has. A restore, or a recovery on
 * new nodes alone, leaves no trace on the others, so otherwise an operator must choose. The nodes
 * that the primary knew are named first, since a recovery most likely went on from one of them.
 */
final class Alibis {
  private static final Duration AT_WORK = Duration.ofSeconds(1);

  /** Stands where the names of nodes would, once none is known to be missing. */
  private static final String OPERATOR = "tessera recover";

  private final Self self;
  private final Set<String> answered = new HashSet<>();
  private final Set<String> withData = new HashSet<>();

  /** The nodes that a primary's log names, by the name of that primary. */
  private final Map<String, List<String>> knownTo = new HashMap<>();

  /** The primary, if it vouches. One that has stood still does not until it has seen the record. */
  private @Nullable Member atWork;

  Alibis(Self self) {
    this.self = self;
  }

  /** Takes an opinion whose roster and epoch this node has learned. */
  void heard(Member from, Opinion opinion) {
    answered.add(from.name());
    if (self.primary().equals(Optional.of(from))) {
      boolean vouches = opinion.role() == Role.PRIMARY && opinion.lagNanos() < AT_WORK.toNanos();
      atWork = vouches ? from : null;
    }
    if (!opinion.log().last().equals(LogId.START)) {
      withData.add(from.name());
    }
    // The log of an earlier release names none. This one says only once it has read the record.
    List<String> known = opinion.beforeOpening() == null ? List.of() : opinion.loggedNodes();
    if (known != null && self.primary().map(Member::name).equals(Optional.of(from.name()))) {
      knownTo.put(from.name(), known);
    }
  }

  /** Who may know of a later history than this primary's. */
  List<String> missingFor(Member primary) {
    if (primary.equals(atWork)) {
      return List.of();
    }
    List<String> known = knownTo.get(primary.name());
    if (known == null) {
      return List.of(primary.name());
    }
    List<String> missing =
        Stream.concat(
                Stream.concat(self.roster().members().stream().map(Member::name), known.stream())
                    .filter(name -> !withData.contains(name)),
                self.registry().stream().map(Member::name).filter(name -> !answered.contains(name)))
            .toList();
    return missing.isEmpty() ? List.of(OPERATOR) : missing;
  }

  void forget() {
    answered.clear();
    withData.clear();
    knownTo.clear();
    atWork = null;
  }
}
