package tessera.store.write;

import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tessera.index.schema.Schema;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Host;
import tessera.store.manifest.Tail;

/**
 * Reads again the batches that were parsed for a schema which the log has since left. They wait
 * until that is committed, so that no batch is refused for a schema that then never comes.
 */
final class Rereading {
  private final Host host;
  private final Tail tail;
  private final Answers answers;
  private final BiConsumer<Batch, Consumer<WriteOutcome>> submit;
  private final List<Request> waiting = new ArrayList<>();
  private int running;

  Rereading(
      Host host, Tail tail, Answers answers, BiConsumer<Batch, Consumer<WriteOutcome>> submit) {
    this.host = host;
    this.tail = tail;
    this.answers = answers;
    this.submit = submit;
  }

  void add(Request request) {
    waiting.add(request);
    advance();
  }

  /** Call it after each commit. */
  void advance() {
    if (waiting.isEmpty() || !tail.committed().schema().equals(tail.staged().schema())) {
      return;
    }
    Schema schema = tail.committed().schema();
    for (Request request : waiting) {
      running++;
      host.jobs()
          .run(
              Lane.PARSE,
              List.of(),
              () -> request.batch().under(schema),
              batch -> {
                running--;
                submit.accept(batch, request.done());
              },
              bug -> {
                running--;
                answers.refuseInvalid(request, Faults.refusalFor(bug));
              });
    }
    waiting.clear();
  }

  boolean isEmpty() {
    return waiting.isEmpty() && running == 0;
  }

  void close() {
    waiting.forEach(request -> answers.refuse(request, UNAVAILABLE, "the primary has changed"));
    waiting.clear();
  }
}
