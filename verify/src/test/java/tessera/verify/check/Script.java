package tessera.verify.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Set;
import tessera.index.schema.Schema;
import tessera.verify.history.Answer;
import tessera.verify.history.Call;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.History;
import tessera.verify.history.Read;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;

/** Writes a history by hand. Each call takes a millisecond, and JSON is written with ' for ". */
final class Script {
  static final Rules RULES =
      new Rules(
          Schema.listings(),
          Duration.ofSeconds(5),
          Duration.ofSeconds(15),
          Duration.ofSeconds(60),
          false);

  final History history = new History();
  String node = "n1";
  long nowNanos;

  static SentBatch batch(String key, String lines) {
    return SentBatch.of(key, json(lines).getBytes(UTF_8));
  }

  static Answer acked(long seq, String missing) {
    return answer(200, "{'seq':%d,'token':'t%d','missing':%s}".formatted(seq, seq, missing));
  }

  static Answer served(long snapshot, String members) {
    return answer(200, "{'snapshot':%d,'token':'t%d',%s}".formatted(snapshot, snapshot, members));
  }

  static Answer notFound(long snapshot) {
    return answer(404, "{'code':'not_found','retryable':false,'snapshot':" + snapshot + "}");
  }

  static Answer refused(int status, String code) {
    return answer(status, "{'code':'%s','retryable':%b}".formatted(code, status >= 429));
  }

  static Answer answer(int status, String body) {
    return Answer.of(status, json(body).getBytes(UTF_8));
  }

  void sleepSeconds(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
  }

  void write(SentBatch batch, Answer answer) {
    history.add(new Write(call(), batch, answer));
  }

  void get(String id, String terms, Answer answer) {
    history.add(new Read.Get(call(), id, json(terms), answer));
  }

  void search(String request, Answer answer) {
    history.add(new Read.Search(call(), json(request), answer));
  }

  /** Records an export that takes some seconds and is cut unless {@code whole}. */
  void export(String request, long snapshot, int seconds, boolean whole, String... lines) {
    ExportTrace trace = new ExportTrace();
    trace.add(json("{'snapshot':%d,'token':'t%d'}".formatted(snapshot, snapshot)));
    for (String line : lines) {
      trace.add(json(line));
    }
    if (whole) {
      trace.endedWhole();
    }
    Call call = call();
    sleepSeconds(seconds);
    history.add(new Read.Export(call, json(request), trace, nowNanos));
  }

  Verdict verdict() {
    return Checker.check(history, RULES);
  }

  Set<Promise> broken() {
    return verdict().violationCounts().keySet();
  }

  private Call call() {
    nowNanos += 1_000_000;
    return new Call(node, nowNanos - 999_000, nowNanos);
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
