package tessera.server.read;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tools.jackson.databind.JsonNode;

/**
 * Answers searches. One that looks cheap is tried on the event loop, or on an idle core if the loop
 * is behind, and starts again on a pool if it outlasts its slice. Those that are heavy from the
 * start have a pool of their own: most searches that overrun were only descheduled, and must not
 * wait behind a count of the catalogue.
 */
public final class Searches implements AutoCloseable {
  private record Page(SearchRequest request, @Nullable SearchAfter after) {}

  /** Unwinds a search whose time is up. */
  private static final class OutOfTime extends RuntimeException {
    private static final long serialVersionUID = 1;

    OutOfTime() {
      super(null, null, false, false);
    }
  }

  /** One running and one ready, since the loop passes more only between searches of its own. */
  private static final int PASSED_PER_CORE = 2;

  /** A search that looked light is heavy once it has run this long. */
  private static final long LIGHT_NANOS = 10_000_000;

  private final Service service;
  private final ReadLimits limits;
  private final HeavyShare share;
  private final Pool spare;
  private final Pool overrun;
  private final Pool heavy;

  public Searches(Service service, ReadLimits limits, HeavyShare share) {
    this.share = share;
    this.service = service;
    this.limits = limits;
    int cores = Runtime.getRuntime().availableProcessors();
    // Every loop may see the last room at once.
    this.spare = new Pool("spare searches", cores, (PASSED_PER_CORE + 1) * cores);
    this.overrun = new Pool("long searches", limits.threads(), limits.queuedSearches());
    this.heavy = new Pool("heavy searches", limits.threads(), limits.queuedSearches());
  }

  public void search(Exchange exchange) {
    if (exchange.shed()) {
      return;
    }
    Arguments arguments = Arguments.of(exchange);
    Cursor cursor = Terms.takeCursor(arguments);
    ReadTerms terms = Terms.take(arguments, cursor, arguments.takeFlag("newest"));
    Read.start(service, exchange, terms, read -> place(read, arguments.rest(), cursor));
  }

  private void place(Read read, JsonNode members, @Nullable Cursor cursor) {
    SearchRequest request = SearchRequest.parse(members, read.index().schema());
    var page = new Page(request, cursor == null ? null : request.place(cursor.place()));
    long startNanos = System.nanoTime();
    if (request.isHeavy()) {
      heavy.execute(() -> answerOnPool(read, page, startNanos, 0));
      return;
    }
    Runnable elsewhere = () -> answerOnPool(read, page, startNanos, LIGHT_NANOS);
    if (!spare.offer(elsewhere, PASSED_PER_CORE * read.exchange().spareCores())
        && !answerOnLoop(read, page, startNanos)) {
      overrun.execute(elsewhere);
    }
  }

  private boolean answerOnLoop(Read read, Page page, long startNanos) {
    Slice slice = Workspace.ofThisThread().slice();
    long sliceNanos = slice.nanos(limits.loopSlice().toNanos());
    boolean answered = answerBy(read, page, startNanos + sliceNanos, null);
    long heldNanos = Math.min(sliceNanos, System.nanoTime() - startNanos);
    slice.record(heldNanos);
    share.recordShopper(heldNanos);
    return answered;
  }

  /** After its grace, the search takes turns with other heavy work. */
  private void answerOnPool(Read read, Page page, long startNanos, long graceNanos) {
    read.run(
        _ -> {
          try (var turns = new Turns(share, System.nanoTime() + graceNanos)) {
            if (!answerBy(read, page, startNanos + limits.deadline().toNanos(), turns)) {
              throw OVERLOADED.because(
                  "the search took over " + limits.deadline().toMillis() + " ms");
            }
          }
        });
  }

  /** Answers the read, or returns false if the time came first. */
  private boolean answerBy(Read read, Page page, long dueNanos, @Nullable Turns turns) {
    try (Workspace workspace = Workspace.ofThisThread()) {
      Answer answer = workspace.answer().open(read.token()).append(",");
      Runnable checkpoint =
          () -> {
            read.check();
            long nowNanos = System.nanoTime();
            if (nowNanos - dueNanos > 0) {
              throw new OutOfTime();
            }
            if (turns != null) {
              turns.giveWay(nowNanos);
            }
          };
      answer.watch(
          bytes -> {
            checkpoint.run();
            read.exchange().reserveAnswer(bytes);
          });
      Optional<SearchAfter> next =
          workspace
              .searcher()
              .search(read.index(), page.request(), page.after(), checkpoint, answer.json());
      if (next.isPresent()) {
        String cursor = new Cursor(read.token(), next.get().encode()).encode();
        answer.append(",\"next\":\"").append(cursor).append("\"");
      }
      read.answer(answer.append("}").toResponse());
      return true;
    } catch (OutOfTime e) {
      read.exchange().reserveAnswer(0);
      return false;
    }
  }

  @Override
  public void close() {
    spare.close();
    overrun.close();
    heavy.close();
  }
}
