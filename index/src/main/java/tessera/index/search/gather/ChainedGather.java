package tessera.index.search.gather;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;

/** A read that depends on what another returns. Only the second appends anything. */
final class ChainedGather<F, T> implements Gather<T> {
  private final Gather<F> first;
  private final Function<F, Gather<T>> then;
  private @Nullable Gather<T> second;

  ChainedGather(Gather<F> first, Function<F, Gather<T>> then) {
    this.first = first;
    this.then = then;
  }

  @Override
  public List<Ask> nextAsks(SearchContext context) {
    if (second == null) {
      List<Ask> asks = first.nextAsks(context);
      if (!asks.isEmpty()) {
        return asks;
      }
      second = then.apply(first.write(new BytesRefBuilder()));
    }
    return second.nextAsks(context);
  }

  @Override
  public void accept(int partition, byte[] reply) {
    (second == null ? first : second).accept(partition, reply);
  }

  @Override
  public boolean keepsReplies() {
    return second == null || second.keepsReplies();
  }

  @Override
  public T write(BytesRefBuilder json) {
    return Objects.requireNonNull(second).write(json);
  }
}
