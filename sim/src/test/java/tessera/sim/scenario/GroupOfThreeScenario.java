package tessera.sim.scenario;

import java.util.stream.Stream;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;

/**
 * A script for a primary that commits with either of two standbys, however many nodes there are. If
 * it is marked {@link InBothGroups}, it is played again with one more node as a third standby.
 * {@link GroupOfFourTest} has what differs then.
 */
abstract class GroupOfThreeScenario extends Scenario {
  int standbys = 2;

  @Override
  Layout adapt(Layout layout) {
    if (standbys == 2) {
      return layout.withTwoStandbys();
    }
    return layout.nodes() < 3 ? layout : layout.withNodes(layout.nodes() + 1);
  }

  /** These, and the third standby if there is one. */
  Machine[] andS3(Machine... machines) {
    return Stream.concat(Stream.of(machines), Stream.ofNullable(s3)).toArray(Machine[]::new);
  }
}
