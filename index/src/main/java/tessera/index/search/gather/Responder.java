package tessera.index.search.gather;

import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.SearchContext;
import tessera.index.search.result.SearchBuffers;
import tessera.index.segment.IndexView;

/** A partition's side of every {@link Gather}. */
public final class Responder {
  /** A reply takes no further listing once it has so many bytes. The gatherer asks for the rest. */
  static final int FULL_REPLY_BYTES = 1 << 20;

  /** An ask starts with its kind. */
  enum Kind {
    LISTINGS;

    private static final List<Kind> ALL = List.of(values());

    MessageWriter start() {
      return new MessageWriter().count(ALL.indexOf(this));
    }
  }

  private Responder() {}

  public static void reply(
      IndexView view,
      SearchBuffers buffers,
      byte[] ask,
      SearchContext context,
      BytesRefBuilder reply) {
    MessageReader in = new MessageReader(ask);
    MessageWriter out = new MessageWriter(reply);
    switch (Kind.ALL.get(in.smallCount(Kind.ALL.size() - 1))) {
      case LISTINGS -> ListingGather.reply(view, buffers.hitWriter, in, out);
    }
  }
}
