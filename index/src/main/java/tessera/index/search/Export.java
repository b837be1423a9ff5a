package tessera.index.search;

import java.util.Optional;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.IndexView;

/** Every match of a request, in rank order. Any thread may use it, one at a time. */
public final class Export {
  /** What one {@link #advance()} came to. */
  public enum Step {
    /** There is a listing to {@link #write}. */
    LISTING,
    /** A slice of work found none yet; there may be more. */
    WORKING,
    DONE
  }

  public Export(IndexView view, ExportRequest request, @Nullable Place after) {}

  /** Moves to the next match, or as far towards it as a bounded amount of work goes. */
  public Step advance() {
    throw new UnsupportedOperationException();
  }

  /** Appends the listing that {@link #advance()} just reached, as a JSON object on one line. */
  public void write(BytesRefBuilder json) {
    throw new UnsupportedOperationException();
  }

  /** The place after the last listing reached; before the first, the one that it started from. */
  public Optional<Place> place() {
    throw new UnsupportedOperationException();
  }
}
