package tessera.client;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Takes a request for a change to one address, with a deadline by the clock of whichever node gets
 * it. It is sent again only after a node has said that it did nothing.
 */
final class ChangeSender {
  private final Clocks clocks;
  private final String address;
  private final Request request;
  private final Supplier<Duration> left;
  private final Function<Request, CompletableFuture<HttpResponse<byte[]>>> sender;
  private final CompletableFuture<Reply> answer = new CompletableFuture<>();

  ChangeSender(
      Clocks clocks,
      String address,
      Request request,
      Supplier<Duration> left,
      Function<Request, CompletableFuture<HttpResponse<byte[]>>> sender) {
    this.clocks = clocks;
    this.address = address;
    this.request = request;
    this.left = left;
    this.sender = sender;
  }

  /** Cancelling the future closes the connection that is in use. */
  CompletableFuture<Reply> start() {
    if (clocks.knows(address)) {
      submit();
    } else {
      // Its refusal would give the time too, but only after a whole batch had been sent.
      send(Request.LIVE, response -> submit());
    }
    return answer;
  }

  private void submit() {
    long dueNanos = System.nanoTime() + left.get().toNanos();
    send(request.with(Clocks.DEADLINES, clocks.deadlines(address, dueNanos)), this::settle);
  }

  private void settle(HttpResponse<byte[]> response) {
    Reply reply = Reply.of(response);
    if (Clocks.asksAgain(response.headers(), reply) && !left.get().isNegative()) {
      submit();
    } else {
      answer.complete(reply);
    }
  }

  private void send(Request next, Consumer<HttpResponse<byte[]>> onResponse) {
    if (answer.isDone()) {
      return;
    }
    CompletableFuture<HttpResponse<byte[]>> sent = sender.apply(next);
    Future<?> unused = answer.whenComplete((reply, failure) -> sent.cancel(true));
    unused =
        sent.thenAccept(
                response -> {
                  clocks.learn(address, response.headers());
                  onResponse.accept(response);
                })
            .exceptionally(
                failure -> {
                  answer.completeExceptionally(failure);
                  return null;
                });
  }
}
