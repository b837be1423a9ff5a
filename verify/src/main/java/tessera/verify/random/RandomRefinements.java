package tessera.verify.random;

import java.util.random.RandomGenerator;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Adds to a read the members that 0.3.0 does not know. */
public final class RandomRefinements {
  private final RandomGenerator random;
  private final Values values;
  private final RandomRequests requests;

  /** Give the {@code idCount} that the batches were drawn with. */
  public RandomRefinements(RandomGenerator random, int idCount) {
    this.random = random;
    values = new Values(random, idCount);
    requests = new RandomRequests(random, idCount);
  }

  /** The body of an export. */
  public ObjectNode export() {
    return narrow(requests.export());
  }

  /** The body of a search for a first page. */
  public ObjectNode search() {
    ObjectNode search = narrow(requests.page());
    return search;
  }

  private ObjectNode narrow(ObjectNode read) {
    if (values.oneIn(2)) {
      read.set("scope", filter());
    }
    return read;
  }

  /** Most random filters leave few listings, so their opposites are wanted too. */
  private ObjectNode filter() {
    ObjectNode filter = requests.filter(random.nextInt(2));
    return values.oneIn(2) ? filter : Json.object().set("$not", filter);
  }
}
