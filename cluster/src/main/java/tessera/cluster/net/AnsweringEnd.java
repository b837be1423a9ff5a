package tessera.cluster.net;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;

/** A partition's end of a connection: it has asks answered, in any order, or cancelled. */
final class AnsweringEnd extends AskConnection {
  private final Ask.Answerer answerer;
  private final HeapPool.Account bodies;
  private final Map<Long, CompletableFuture<byte[]>> open = new ConcurrentHashMap<>();

  /** The asks whose refusals wait for room. */
  private final Queue<Long> unrefused = new ArrayDeque<>();

  private @Nullable Runnable onFirstFrame;

  AnsweringEnd(EventLoop thread, HeapPool heap, Ask.Answerer answerer, Runnable onFirstFrame) {
    super(thread, heap);
    this.answerer = answerer;
    this.bodies = heap.open(UNCOUNTED_BYTES);
    this.onFirstFrame = onFirstFrame;
  }

  @Override
  void onFrame(AskFrame frame) {
    if (onFirstFrame != null) {
      onFirstFrame.run();
      onFirstFrame = null;
    }
    switch (frame.type()) {
      case ASK -> take(frame.id(), frame.toAsk());
      case CANCEL -> {
        CompletableFuture<byte[]> unwanted = open.get(frame.id());
        if (unwanted != null) {
          unwanted.cancel(false);
        }
      }
      case REPLY, REFUSAL, BEAT -> {}
    }
  }

  private void take(long id, Ask ask) {
    int bodyBytes = ask.body().length;
    if (open.size() >= MAX_OPEN_ASKS || !bodies.add(bodyBytes)) {
      onNoRoom(id);
      return;
    }
    CompletableFuture<byte[]> answer = answerer.answer(ask);
    open.put(id, answer);
    var _ =
        answer.handle(
            (reply, failure) -> {
              open.remove(id);
              var _ = bodies.add(-bodyBytes);
              if (!(failure instanceof CancellationException)
                  && !send(frameOf(id, reply, failure))) {
                PeerNetwork.runUnlessClosed(thread, () -> onNoRoom(id));
              }
              return id;
            });
  }

  private static AskFrame frameOf(long id, byte[] reply, @Nullable Throwable failure) {
    return switch (failure) {
      case null -> new AskFrame(AskFrame.Type.REPLY, id, reply);
      case Refusal refusal -> AskFrame.of(id, refusal);
      default -> AskFrame.of(id, Refusal.Code.UNAVAILABLE.because(failure.toString()));
    };
  }

  @Override
  void onNoRoom(long id) {
    unrefused.add(id);
    onRoom();
    if (unrefused.size() > MAX_OPEN_ASKS) {
      end();
    }
  }

  @Override
  void onRoom() {
    while (!unrefused.isEmpty() && send(AskFrame.of(unrefused.element(), noRoom()))) {
      unrefused.remove();
    }
  }

  @Override
  void onEnd() {
    bodies.close();
    open.values().forEach(answer -> answer.cancel(false));
  }
}
