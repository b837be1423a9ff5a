package tessera.index.search.gather;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.SearchProfile.Count;
import tessera.index.SearchProfile.Stage;

/** Has each reply end with its partition's profile, and adds those to the gatherer's own. */
record ProfiledGather<T>(Gather<T> gather, SearchProfile profile) implements Gather<T> {
  @Override
  public List<Ask> nextAsks(SearchContext context) {
    profile.enter(Stage.GATHER);
    List<Ask> asks = gather.nextAsks(context).stream().map(ProfiledGather::marked).toList();
    profile.add(Count.ROUNDS, asks.isEmpty() ? 0 : 1);
    profile.add(Count.ASKS, asks.size());
    profile.enter(Stage.WAIT);
    return asks;
  }

  @Override
  public void accept(int partition, byte[] reply) {
    int end = reply.length - SearchProfile.BYTES;
    MalformedMessageException.unless(end >= 0, "lacks its profile");
    profile.add(ByteBuffer.wrap(reply, end, SearchProfile.BYTES));
    profile.add(Count.REPLY_BYTES, end);
    gather.accept(partition, Arrays.copyOf(reply, end));
  }

  @Override
  public boolean keepsReplies() {
    return gather.keepsReplies();
  }

  @Override
  public T write(BytesRefBuilder json) {
    profile.enter(Stage.WRITE);
    return gather.write(json);
  }

  private static Ask marked(Ask ask) {
    BytesRefBuilder bytes = Responder.Kind.PROFILED.start().out();
    bytes.append(ask.bytes(), 0, ask.bytes().length);
    return new Ask(ask.partition(), Arrays.copyOf(bytes.bytes(), bytes.length()));
  }
}
