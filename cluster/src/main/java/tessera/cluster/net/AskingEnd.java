package tessera.cluster.net;

import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tessera.cluster.api.Ask;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;

/** The gatherer's end of a connection: it numbers asks, and matches replies to them. */
final class AskingEnd extends AskConnection {
  private static final long MAX_IDLE_BEATS = 30_000 / OutboundConnection.BEAT_MILLIS;

  private final class Call extends CompletableFuture<byte[]> {
    final long id = lastId.incrementAndGet();

    @Override
    public boolean cancel(boolean mayInterrupt) {
      if (open.remove(id) != null) {
        var _ = send(AskFrame.cancel(id));
      }
      return super.cancel(mayInterrupt);
    }
  }

  private final Refusal broken;
  private final Runnable afterEnd;
  private final Map<Long, Call> open = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();
  private long idAtLastBeat;
  private int idleBeats;

  AskingEnd(String node, EventLoop thread, HeapPool heap, Runnable afterEnd) {
    super(thread, heap);
    this.broken = Refusal.Code.UNAVAILABLE.because("there is no connection to node " + node);
    this.afterEnd = afterEnd;
  }

  /** Any thread. */
  CompletableFuture<byte[]> ask(Ask ask) {
    var call = new Call();
    open.put(call.id, call);
    long patienceNanos = 0;
    if (ask.kind() == Ask.Kind.WATCH) {
      patienceNanos = watchPatienceNanos();
    } else {
      countAsk();
    }
    boolean isSent = open.size() <= MAX_OPEN_ASKS && send(AskFrame.of(call.id, ask), patienceNanos);
    // After it is listed, so that either this or the end sees it.
    if (hasEnded()) {
      fail(call.id, broken);
    } else if (!isSent) {
      fail(call.id, noRoom());
    }
    return call;
  }

  @Override
  void onFrame(AskFrame frame) {
    switch (frame.type()) {
      case REPLY -> {
        Call call = open.remove(frame.id());
        if (call != null) {
          call.complete(frame.payload());
        }
      }
      case REFUSAL -> fail(frame.id(), frame.toRefusal());
      case ASK, CANCEL, BEAT -> {}
    }
  }

  @Override
  void onNoRoom(long id) {
    fail(id, noRoom());
  }

  @Override
  void onBeat() {
    idleBeats = open.isEmpty() && lastId.get() == idAtLastBeat ? idleBeats + 1 : 0;
    idAtLastBeat = lastId.get();
    if (idleBeats > MAX_IDLE_BEATS) {
      end();
    }
  }

  @Override
  void onEnd() {
    open.keySet().forEach(id -> fail(id, broken));
    afterEnd.run();
  }

  private void fail(long id, Refusal refusal) {
    Call call = open.remove(id);
    if (call != null) {
      call.completeExceptionally(refusal);
    }
  }
}
