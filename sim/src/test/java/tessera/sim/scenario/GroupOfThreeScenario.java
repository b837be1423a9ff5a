package tessera.sim.scenario;

import tessera.sim.cluster.Layout;

/**
 * A script for a primary that commits with either of two standbys, however many nodes there are.
 * {@link GroupOfFourTest} has what differs with a third.
 */
abstract class GroupOfThreeScenario extends Scenario {
  @Override
  Layout adapt(Layout layout) {
    return layout.withTwoStandbys();
  }
}
