package tessera.cluster.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.env.Addressee;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;

/**
 * A partition's end of a connection: it has asks answered, in any order, or cancelled. The replies
 * to searches that came together wait briefly for each other, to go back in one packet.
 */
final class AnsweringEnd extends AskConnection {
  private static final long REPLY_PATIENCE_NANOS = 1_500_000;

  private final Ask.Answerer answerer;
  private final BiPredicate<Addressee, Ask> isForAnother;
  private final HeapPool.Account bodies;
  private final Map<Long, CompletableFuture<byte[]>> open = new ConcurrentHashMap<>();

  /** The asks whose refusals wait for room. */
  private final Queue<Long> unrefused = new ArrayDeque<>();

  private @Nullable Runnable onFirstFrame;

  /** Whom the other end means to ask, as its first frame says. */
  private @Nullable Addressee addressee;

  /** The unanswered searches of those that are being read from the socket now. */
  private AtomicInteger arriving = new AtomicInteger();

  AnsweringEnd(
      EventLoop thread,
      HeapPool heap,
      Ask.Answerer answerer,
      BiPredicate<Addressee, Ask> isForAnother,
      Runnable onFirstFrame) {
    super(thread, heap);
    this.answerer = answerer;
    this.isForAnother = isForAnother;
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
      case BEAT -> {
        if (frame.payload().length > 0) {
          addressee = frame.toAddressee();
        }
      }
      case REPLY, REFUSAL -> {}
    }
  }

  private void take(long id, Ask ask) {
    if (addressee == null || isForAnother.test(addressee, ask)) {
      end();
      return;
    }
    int bodyBytes = ask.body().length;
    if (open.size() >= MAX_OPEN_ASKS || !bodies.add(bodyBytes)) {
      onNoRoom(id);
      return;
    }
    LongSupplier patienceNanos = patienceFor(ask.kind());
    CompletableFuture<byte[]> answer = answerer.answer(ask);
    open.put(id, answer);
    var _ =
        answer.handle(
            (reply, failure) -> {
              open.remove(id);
              var _ = bodies.add(-bodyBytes);
              long mayWaitNanos = patienceNanos.getAsLong();
              if (!(failure instanceof CancellationException)
                  && !send(frameOf(id, reply, failure), mayWaitNanos)) {
                PeerNetwork.runUnlessClosed(thread, () -> onNoRoom(id));
              }
              return id;
            });
  }

  /** Call the result once, when the ask has ended. */
  private LongSupplier patienceFor(Ask.Kind kind) {
    if (kind == Ask.Kind.WATCH) {
      return this::watchPatienceNanos;
    }
    countAsk();
    AtomicInteger unanswered = arriving;
    if (kind != Ask.Kind.SEARCH) {
      return () -> kind.isBatched() && unanswered.get() > 0 ? REPLY_PATIENCE_NANOS : 0;
    }
    unanswered.incrementAndGet();
    return () -> unanswered.decrementAndGet() > 0 ? REPLY_PATIENCE_NANOS : 0;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    arriving = new AtomicInteger();
    super.channelReadComplete(context);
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
