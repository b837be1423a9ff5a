package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.secrets.ApiKey;
import tessera.cluster.secrets.KeyLimits;
import tessera.server.http.Exchange;
import tessera.server.http.RequestTarget;
import tessera.server.http.Response;
import tessera.store.id.Token;

/**
 * Computes one answer for requests that are alike to the byte, have keys with the same limits, and
 * have each pinned the same snapshot. So one hot query cannot take every core, and no answer is
 * older than its own search would have been. Thread-safe. See journal/replica-tail.md.
 *
 * <p>A request shares the work of one that it overlaps. Once that has happened the request is
 * <i>hot</i>, and its answers also serve for a moment after they are done.
 */
final class IdenticalSearches {
  private static final int SLOTS = 256;
  private static final int MOST_REQUEST_BYTES = 4 << 10;
  private static final int MOST_KEPT_BYTES = 16 << 10;

  /** So many larger answers are kept too, if they are hot. */
  private static final int LARGE_SLOTS = 4;

  private static final int MOST_LARGE_BYTES = 256 << 10;

  /** How long a hot request's answer serves, and how long the request stays hot. */
  private static final long SERVING_NANOS = MILLISECONDS.toNanos(50);

  private static final long HOT_NANOS = MILLISECONDS.toNanos(250);

  /** A quicker search holds up few others, and its answer is not worth a copy. */
  private static final long COSTLY_NANOS = MILLISECONDS.toNanos(1);

  /** An answer, and how many of its searches matched nothing. */
  record Answer(byte[] json, int unmatched) {}

  private record Request(RequestTarget target, byte[] body, KeyLimits limits) {
    static Request of(Exchange exchange) {
      ApiKey key = exchange.key();
      return new Request(
          exchange.target(), exchange.body(), key == null ? KeyLimits.NONE : key.limits());
    }

    int slot() {
      return Math.floorMod(Arrays.hashCode(body) + target.query().hashCode(), SLOTS);
    }

    /** The limits are compared as text, since the order of a scope's members shows in a cursor. */
    boolean isLike(Request other) {
      return Arrays.equals(body, other.body)
          && target.equals(other.target)
          && limits.equals(other.limits)
          && (limits.scope() == null || limits.toString().equals(other.limits.toString()));
    }
  }

  /** One computing of an answer. */
  private static final class Run {
    final Request request;
    final Token snapshot;
    final long startNanos = System.nanoTime();

    /** Gives null if those who wait must find their answers themselves. */
    final CompletableFuture<@Nullable Answer> ended = new CompletableFuture<>();

    volatile boolean isHot;
    volatile boolean wasFollowed;
    volatile long endNanos;

    Run(Request request, Token snapshot, boolean isHot) {
      this.request = request;
      this.snapshot = snapshot;
      this.isHot = isHot;
    }

    boolean isCurrentAt(long nanos) {
      return hasNotEndedBefore(isHot ? nanos - SERVING_NANOS : nanos);
    }

    boolean makesHotAt(long nanos) {
      return wasFollowed && hasNotEndedBefore(nanos - HOT_NANOS);
    }

    private boolean hasNotEndedBefore(long nanos) {
      return !ended.isDone() || nanos - endNanos < 0;
    }
  }

  private final AtomicReferenceArray<@Nullable Run> runs = new AtomicReferenceArray<>(SLOTS);
  private final AtomicReferenceArray<@Nullable Run> large = new AtomicReferenceArray<>(LARGE_SLOTS);
  private final ReadDeadlines deadlines;

  IdenticalSearches(ReadDeadlines deadlines) {
    this.deadlines = deadlines;
  }

  /**
   * Has a read answered, as {@link PinnedRead#run} needs.
   *
   * @param prepare parses the request, if this read is to do its own work
   * @param compute starts that work
   * @param onShared hears of another's answer that this read is about to send
   */
  void answer(
      Exchange exchange,
      PinnedRead read,
      Supplier<Pages> prepare,
      Consumer<Pages> compute,
      Consumer<Answer> onShared) {
    Request request = Request.of(exchange);
    if (request.body.length + request.target.query().length() > MOST_REQUEST_BYTES) {
      compute.accept(prepare.get());
      return;
    }
    int slot = request.slot();
    Run other = runs.get(slot);
    boolean isCurrent = other != null && other.isCurrentAt(exchange.startNanos());
    boolean isLike = other != null && other.request.isLike(request);
    Runnable again = () -> answer(exchange, read, prepare, compute, onShared);
    if (other != null && isCurrent && isLike && other.snapshot.equals(read.token())) {
      follow(other, read, onShared, again);
    } else if (isCurrent && !isLike) {
      compute.accept(prepare.get());
    } else {
      boolean isHot = other != null && isLike && other.makesHotAt(exchange.startNanos());
      Run own = new Run(request, read.token(), isHot);
      Pages pages = prepare.get();
      if (runs.compareAndSet(slot, other, own)) {
        read.tellOfEnd(response -> end(slot, own, response, pages));
      }
      compute.accept(pages);
    }
  }

  private void follow(Run run, PinnedRead read, Consumer<Answer> onShared, Runnable again) {
    run.isHot = true;
    run.wasFollowed = true;
    Runnable send =
        () -> {
          Answer answer = run.ended.resultNow();
          if (answer == null) {
            again.run();
            return;
          }
          if (answer.json.length > AnswerBuffer.KEPT_BYTES) {
            read.requester().reserveAnswer(answer.json.length);
          }
          onShared.accept(answer);
          read.answer(Response.json(answer.json, answer.json.length));
        };
    if (run.ended.isDone()) {
      send.run();
    } else {
      deadlines.watch(read);
      read.resumeAfter(run.ended.copy(), send);
    }
  }

  /** One that gives no answer leaves its slot first, so that nobody follows it twice. */
  private void end(int slot, Run run, @Nullable Response response, Pages pages) {
    run.endNanos = System.nanoTime();
    boolean isWanted = run.isHot || run.endNanos - run.startNanos > COSTLY_NANOS;
    int mostBytes = run.isHot ? MOST_LARGE_BYTES : MOST_KEPT_BYTES;
    if (response == null || !isWanted || response.length() > mostBytes) {
      runs.compareAndSet(slot, run, null);
    } else if (response.length() > MOST_KEPT_BYTES) {
      Run displaced = large.getAndSet(slot % LARGE_SLOTS, run);
      if (displaced != null) {
        runs.compareAndSet(displaced.request.slot(), displaced, null);
      }
    }
    boolean isCopied = run.isHot || runs.get(slot) == run;
    run.ended.complete(
        response != null && isCopied ? new Answer(response.copyOfBody(), pages.unmatched()) : null);
  }
}
