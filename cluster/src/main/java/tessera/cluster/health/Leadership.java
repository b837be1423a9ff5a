package tessera.cluster.health;

import java.util.List;
import java.util.Optional;
import tessera.cluster.group.Member;

/** What the leader of a group reports to the {@link HealthPolicy}, and what that may have it do. */
public interface Leadership {
  /** Those that the coordinators' record lists. */
  List<Member> standbys();

  /** What keeps it from committing, if anything does. */
  Optional<String> ailment();

  /** Holds new writes, answers those that it has, and then asks this standby to take over. */
  void handOver(Member successor);
}
