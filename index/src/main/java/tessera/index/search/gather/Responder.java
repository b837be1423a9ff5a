package tessera.index.search.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.search.result.SearchBuffers;
import tessera.index.segment.IndexView;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;

/** A partition's side of every {@link Gather}. */
public final class Responder {
  /**
   * A reply takes no further hit or listing past so many bytes of them. The gatherer asks for the
   * rest.
   */
  static final int FULL_REPLY_BYTES = 1 << 20;

  /** A search's text may hold half of a surrogate pair, which UTF-8 cannot. */
  private static final ObjectWriter ASCII =
      Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

  /** An ask starts with its kind. */
  enum Kind {
    LISTINGS,
    SEARCH,
    DECISIONS,
    SEARCH_FOR_ID,
    /** Another ask follows, whose reply is to end with a profile. */
    PROFILED,
    NEAREST;

    private static final List<Kind> ALL = List.of(values());

    static Kind read(MessageReader ask) {
      return ALL.get(ask.smallCount(ALL.size() - 1));
    }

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
    Kind first = Kind.read(in);
    switch (first == Kind.PROFILED ? Kind.read(in) : first) {
      case LISTINGS -> ListingGather.reply(view, buffers.hitWriter, in, out);
      case SEARCH -> new PartitionSearch(view, in, false, buffers, context).reply(out);
      case SEARCH_FOR_ID -> new PartitionSearch(view, in, true, buffers, context).reply(out);
      case NEAREST -> NearestGather.reply(view, buffers.batch, in, context, out);
      case DECISIONS -> DecisionGather.reply(view, buffers.batch, in, context, out);
      case PROFILED -> MalformedMessageException.unless(false, "asks for two profiles");
    }
    if (first == Kind.PROFILED) {
      reply.append(new BytesRef(context.profile().encode()));
    }
  }

  /** Whether it comes from a {@linkplain Gather#profiledIn profiled} gather. */
  public static boolean asksForProfile(byte[] ask) {
    return Kind.read(new MessageReader(ask)) == Kind.PROFILED;
  }

  /** Whether it comes from {@link Gather#decisions}. */
  public static boolean asksForDecisions(byte[] ask) {
    return Kind.read(new MessageReader(ask)) == Kind.DECISIONS;
  }

  /** The request that an ask is part of, for a log. */
  public static String describe(byte[] ask) {
    MessageReader in = new MessageReader(ask);
    Kind kind = Kind.read(in);
    return (kind == Kind.PROFILED ? Kind.read(in) : kind) == Kind.LISTINGS ? "a get" : in.text();
  }

  /** A request as its asks carry it. Each partition parses it again. */
  static BytesRef encode(JsonNode members) {
    return new BytesRef(ASCII.writeValueAsString(members).getBytes(UTF_8));
  }
}
