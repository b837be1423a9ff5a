package tessera.cluster.replica;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.role.Inactive;

/**
 * The state of a node that cannot read the cluster's formats, or whose cluster has been replaced.
 * It stays to say so, and keeps its data.
 */
public final class Incompatible implements Inactive {
  private static final Logger LOG = LoggerFactory.getLogger(Incompatible.class);

  private final String why;

  public Incompatible(String why) {
    this.why = why;
    LOG.error("This node can take no part: {}", why);
  }

  @Override
  public String trouble() {
    return "can take no part: " + why;
  }

  @Override
  public void tick() {}

  @Override
  public void close() {}
}
