package tessera.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Partitions;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;

/** Two partitions, for both of which the server under test answers. */
class MirroredPartitions implements Partitions {
  final CompletableFuture<Ask.Answerer> own = new CompletableFuture<>();
  private final FakeService node;

  MirroredPartitions(FakeService node) {
    this.node = node;
  }

  @Override
  public int count() {
    return 2;
  }

  @Override
  public CompletableFuture<byte[][]> ask(
      Ask.Kind kind, Token snapshot, boolean isNamedByClient, int textHash, byte[][] bodies) {
    CompletableFuture<byte[][]> all = completedFuture(new byte[count()][]);
    for (int i = 0; i < count(); i++) {
      int partition = i;
      if (bodies[partition] != null) {
        all =
            all.thenCombine(
                own.join().answer(new Ask(kind, partition, snapshot, bodies[partition])),
                (replies, reply) -> {
                  replies[partition] = reply;
                  return replies;
                });
      }
    }
    return all;
  }

  @Override
  public void answerWith(Ask.Answerer answerer) {
    own.complete(answerer);
  }

  @Override
  public CompletableFuture<Snapshot> pin(Ask ask) {
    return completedFuture(node.pin(ask.snapshot().seq()));
  }

  @Override
  public long secondAsks() {
    return 0;
  }
}
