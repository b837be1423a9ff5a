package tessera.sim.world;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.stream.Stream;

/** An injected failure of a sync: the one exception by which a process may end, and must. */
final class FailedSync extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  FailedSync(String file) {
    super(new IOException("the sync of " + file + " failed"));
  }

  static boolean caused(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(FailedSync.class::isInstance);
  }
}
