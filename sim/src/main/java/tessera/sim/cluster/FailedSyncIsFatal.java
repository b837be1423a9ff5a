package tessera.sim.cluster;

/** A process does not outlive a failed sync, after which it cannot know what its disk holds. */
record FailedSyncIsFatal(Cluster cluster) implements Invariant {
  @Override
  public void afterTask(Machine machine) {
    // Until it is idle, the failure may still be on its way from a job to the loop.
    if (machine.disk().hasFailedSync() && machine.loop().isIdle()) {
      throw cluster.stuck(machine + " goes on after a failed sync");
    }
  }
}
