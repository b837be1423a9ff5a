package tessera.bench.engine;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An export in progress, for one thread. It may be closed before its end. */
public interface Scan extends Closeable {
  /** 0 from an engine without snapshots. */
  long snapshot();

  /**
   * The next listing in rank order, as compact JSON, or null after the last.
   *
   * @throws IOException if the export ended before its last listing
   */
  @Nullable String next() throws IOException;
}
