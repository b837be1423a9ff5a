package tessera.server.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.cluster.api.Service;
import tessera.index.Refusal.Code;
import tessera.server.http.Application;
import tessera.server.http.Problem;
import tessera.server.http.ReadWorkers;
import tessera.server.http.Requester;
import tessera.server.http.Response;

/**
 * Answers what gatherers ask of this node's partition. An ask is a read like any other, under the
 * same deadlines and limits, and its reply is sent only after the same checks.
 */
public final class AskHandler implements Ask.Answerer, AutoCloseable {
  /** The route under which asks are counted. */
  private static final String ROUTE = "ask";

  private final Service service;
  private final Application application;
  private final SearchHandler searches;
  private final ExportHandler exports;
  private final ReadWorkers workers = new ReadWorkers();
  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("ask-timers").daemon().factory());
  private volatile boolean isClosed;

  public AskHandler(
      Service service, SearchHandler searches, ExportHandler exports, Application application) {
    this.application = application;
    this.service = service;
    this.searches = searches;
    this.exports = exports;
    timers.setRemoveOnCancelPolicy(true);
  }

  @Override
  public CompletableFuture<byte[]> answer(Ask ask) {
    var asker = new Asker();
    if (!workers.enqueue(
        () -> PinnedRead.start(service, asker, ask, read -> begin(read, ask)),
        ask.kind() == Ask.Kind.FOLLOW_UP)) {
      asker.refuse(Problem.of(Code.OVERLOADED, "its node is sent more than it can answer"));
    }
    return asker.reply;
  }

  @Override
  public Load load() {
    return workers.load(searches.longCount());
  }

  private void begin(PinnedRead read, Ask ask) {
    switch (ask.kind()) {
      case SEARCH, FOLLOW_UP, FAR_COUNT, BRIEF_COUNT, HEAVY_SEARCH, EXPORT -> {
        if (AskedExport.takes(ask)) {
          exports.answer(read, ask);
        } else {
          searches.answer(read, ask);
        }
      }
      case CENSUS -> Census.answer(read, ask);
      case WATCH -> throw new IllegalArgumentException("the node answers a watch itself");
    }
  }

  /** Its reads stop at their next check, and their gatherers ask other nodes. */
  @Override
  public void close() {
    isClosed = true;
    workers.close();
    timers.shutdown();
  }

  private final class Asker implements Requester {
    private final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();

    @Override
    public boolean isAbandoned() {
      return isClosed || reply.isCancelled();
    }

    @Override
    public Runnable whenAbandoned(Runnable task) {
      var isWanted = new AtomicBoolean(true);
      var _ = reply.handle((_, _) -> reply.isCancelled() && isWanted.get() && onLoop(task));
      return () -> isWanted.set(false);
    }

    @Override
    public boolean onLoop(Runnable task) {
      return workers.execute(task);
    }

    @Override
    public Future<?> after(Duration delay, Runnable task) {
      return timers.schedule(task, delay.toNanos(), NANOSECONDS);
    }

    /** The connection to the gatherer counts a reply for as long as it holds it. */
    @Override
    public void reserveAnswer(int bytes) {}

    @Override
    public void respond(Response response) {
      reply.complete(response.copyOfBody());
      application.answered(ROUTE, "ok", System.nanoTime() - startNanos);
    }

    @Override
    public void refuse(Problem problem) {
      reply.completeExceptionally(
          isClosed ? Code.UNAVAILABLE.because("its node is stopping") : problem.toRefusal());
      application.answered(ROUTE, problem.code(), System.nanoTime() - startNanos);
    }
  }
}
