package tessera.sim.cluster;

import tessera.cluster.group.Roster;
import tessera.store.config.Config;

/** Something that holds at every moment. It throws a violation at the event that breaks it. */
interface Invariant {
  /**
   * One that goes by nothing but {@link Standings}, and not by the time. It is spared the tasks
   * before which nothing has moved.
   */
  interface OfStandings extends Invariant {}

  /** The machine is up, and has just run a task or a job. */
  void afterTask(Machine machine);

  /**
   * The machine is about to end in the middle of a task, whose messages so far may still arrive.
   */
  default void taskInterrupted(Machine machine) {}

  /** A committed record sets this. One task may commit several, and leave only the last to see. */
  default void afterConfig(Config config) {}

  /** The coordinator has just recorded this. */
  default void afterRoster(Roster roster) {}
}
