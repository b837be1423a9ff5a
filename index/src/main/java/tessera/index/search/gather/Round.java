package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;

/** The asks of a gatherer's present round, and what is to be done with each reply. */
final class Round {
  private final List<Gather.Ask> asks = new ArrayList<>();
  private final List<Consumer<MessageReader>> takers = new ArrayList<>();
  private final byte[] @Nullable [] replies;

  Round(int partitions) {
    replies = new byte[partitions][];
  }

  void ask(int partition, byte[] ask, Consumer<MessageReader> taker) {
    asks.add(new Gather.Ask(partition, ask));
    takers.add(taker);
  }

  List<Gather.Ask> asks() {
    return List.copyOf(asks);
  }

  void accept(int partition, byte[] reply) {
    replies[partition] = reply;
  }

  /** Hands each reply to its taker, and begins the next round. */
  void finish(SearchContext context) {
    for (int i = 0; i < asks.size(); i++) {
      context.check();
      byte[] bytes = Objects.requireNonNull(replies[asks.get(i).partition()]);
      MessageReader reply = new MessageReader(new BytesRef(bytes), context);
      takers.get(i).accept(reply);
      reply.end();
    }
    asks.clear();
    takers.clear();
    Arrays.fill(replies, null);
  }
}
