package tessera.client;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Every match of one snapshot, each once, in rank order. It is read once, by one thread.
 *
 * <p>When its node fails, it asks another to go on from the last cursor, and skips as many listings
 * as it had given since. It ends only when it is whole; otherwise it throws a {@link
 * TesseraException}.
 */
public final class ExportStream implements Iterable<Listing>, AutoCloseable {
  private static final Duration PIN_RENEWAL = Duration.ofMillis(500);

  private final ExportRoute route;
  private final long snapshot;
  private final String token;
  private final Future<?> renewal;
  private final Set<String> deletesSinceCursor = new HashSet<>();
  private Query query;
  private ExportLeg leg;
  private long givenSinceCursor;
  private long toSkip;
  private @Nullable Listing ahead;
  private boolean whole;
  private boolean closed;

  ExportStream(Cluster cluster, Query first) {
    route = new ExportRoute(cluster);
    leg = route.open(first);
    snapshot = leg.snapshot;
    token = leg.token;
    query = first.with("fresh", null).at(snapshot).with("token", token);
    // A slow reader may be minutes behind its socket, and so learn late that its node has died.
    renewal = cluster.keepPinned(snapshot, token, PIN_RENEWAL);
  }

  public long snapshot() {
    return snapshot;
  }

  public String token() {
    return token;
  }

  @Override
  public Iterator<Listing> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return peek() != null;
      }

      @Override
      public Listing next() {
        Listing listing = peek();
        if (listing == null) {
          throw new NoSuchElementException();
        }
        ahead = null;
        return listing;
      }
    };
  }

  /** Closing the stream closes the export. */
  public Stream<Listing> stream() {
    var listings = Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED);
    return StreamSupport.stream(listings, false).onClose(this::close);
  }

  /** Lets the cluster reclaim the snapshot. */
  @Override
  public void close() {
    closed = true;
    renewal.cancel(false);
    leg.close();
  }

  private @Nullable Listing peek() {
    while (ahead == null && !whole) {
      if (closed) {
        throw new IllegalStateException("the export was closed before its end");
      }
      try {
        advance();
      } catch (RuntimeException e) {
        close();
        throw e;
      }
    }
    return ahead;
  }

  private void advance() {
    try {
      ExportLeg.Line line = leg.next();
      if (line instanceof ExportLeg.Item item) {
        take(item.listing());
      } else if (line instanceof ExportLeg.Cursor cursor) {
        query = query.after(cursor.text());
        givenSinceCursor = toSkip;
        deletesSinceCursor.clear();
        route.progressed();
      } else {
        whole = true;
        close();
      }
    } catch (IOException | RefusedException failure) {
      leg = route.replace(leg, failure, query);
      toSkip = givenSinceCursor;
    }
  }

  private void take(Listing listing) {
    if (listing.versions().filter(Versions::isDeleted).isPresent()) {
      // Remembered deletes are not counted off, since one may expire between two responses.
      if (deletesSinceCursor.add(listing.id())) {
        ahead = listing;
        route.progressed();
      }
    } else if (toSkip > 0) {
      toSkip--;
    } else {
      ahead = listing;
      givenSinceCursor++;
      route.progressed();
    }
  }
}
