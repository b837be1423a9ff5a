package tessera.verify.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.verify.check.Script.acked;
import static tessera.verify.check.Script.answer;
import static tessera.verify.check.Script.batch;
import static tessera.verify.check.Script.notFound;
import static tessera.verify.check.Script.refused;
import static tessera.verify.check.Script.served;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import tessera.index.schema.Schema;
import tessera.verify.history.Answer;
import tessera.verify.history.History;
import tessera.verify.history.SentBatch;

/** Plants each kind of violation, and beside it the nearest history that breaks nothing. */
class CheckerTest {
  private static final String A = "{'id':'a','popularity':3}";
  private static final String B = "{'id':'b','popularity':2}";
  private static final String C = "{'id':'c','popularity':1}";
  private static final String LINE_A = "{'listing':" + A + "}";
  private static final String LINE_B = "{'listing':" + B + "}";
  private static final String LINE_C = "{'listing':" + C + "}";
  private static final String EXPIRED_LINE =
      "{'error':{'status':410,'code':'snapshot_expired','retryable':false}}";
  private static final Answer EXPIRED = refused(410, "snapshot_expired");
  private static final Answer B_AT_1 = served(1, "'listing':" + B);

  private final SentBatch latePut =
      batch("late", "{'put':{'id':'z'},'version':2}\n{'put':{'id':'z'},'version':1}");
  SentBatch deleteA = batch("k", "{'delete':{'id':'a'}}");
  private final SentBatch deleteC = batch("other", "{'delete':{'id':'c'}}");

  /** Snapshot 1 holds a, b and c. Snapshot 2 lacks b. */
  private static Script start() {
    Script s = new Script();
    s.write(batch("1", "{'put':%s}\n{'put':%s}\n{'put':%s}".formatted(A, B, C)), acked(1, "[]"));
    s.write(batch("2", "{'delete':{'id':'b'}}"), acked(2, "[]"));
    return s;
  }

  private static DynamicTest breaks(Promise promise, String name, Consumer<Script> steps) {
    return expect(Set.of(promise), name, steps);
  }

  private static DynamicTest allowed(String name, Consumer<Script> steps) {
    return expect(Set.of(), "allowed: " + name, steps);
  }

  private static DynamicTest expect(Set<Promise> broken, String name, Consumer<Script> steps) {
    return DynamicTest.dynamicTest(
        name,
        () -> {
          Script script = start();
          steps.accept(script);
          assertThat(script.broken()).as("%s", script.verdict().violations()).isEqualTo(broken);
          assertThat(Checker.checkInParallel(script.history, Script.RULES).violationCounts())
              .isEqualTo(script.verdict().violationCounts());
        });
  }

  @TestFactory
  Stream<DynamicTest> refusals() {
    SentBatch odd = batch("odd", "{'put':{'id':'z','grams':'many'}}");
    SentBatch sale = batch("sale", "{'delete':{'id':'b'},'if':{'id':{'exists':true}}}");
    Answer remembered =
        answer(412, "{'code':'precondition_failed','retryable':false,'remembered':true}");
    Schema strict = Schema.listings().with("{\"grams\":{\"type\":\"integer\"}}");
    Schema lax = Schema.listings().with("{\"grams\":{\"type\":\"keyword\"}}");
    return Stream.of(
        allowed(
            "a refusal by the schema in force",
            s -> {
              s.history.add(new History.SchemaChange(3, strict));
              s.write(odd, refused(400, "invalid_request"));
            }),
        breaks(
            Promise.WELL_FORMED,
            "a refusal by a schema that has been replaced",
            s -> {
              s.history.add(new History.SchemaChange(3, strict));
              s.history.add(new History.SchemaChange(4, lax));
              s.write(deleteC, acked(5, "[]"));
              s.write(odd, refused(400, "invalid_request"));
            }),
        breaks(
            Promise.WELL_FORMED,
            "a refusal by a schema that is yet to come",
            s -> {
              s.write(odd, refused(400, "invalid_request"));
              s.write(deleteC, acked(3, "[]"));
              s.history.add(new History.SchemaChange(4, strict));
            }),
        allowed(
            "a remembered refusal after its cause has gone",
            s -> {
              s.write(sale, remembered);
              s.write(batch("back", "{'put':" + B + "}"), acked(3, "[]"));
              s.write(sale, remembered);
            }),
        breaks(
            Promise.IDEMPOTENCY,
            "a batch that is saved after a remembered refusal",
            s -> {
              s.write(sale, remembered);
              s.write(batch("back", "{'put':" + B + "}"), acked(3, "[]"));
              s.write(sale, acked(4, "[]"));
            }));
  }

  /** Only a floor of 2 to 4 refuses this restore: a lower applies it, a higher finds it stale. */
  @TestFactory
  List<DynamicTest> refusalsAmongRisesOfTheFloor() {
    SentBatch restore =
        batch(
            "restore",
            "{'restore':{'id':'z'},'versions':{'whole':1,'fields':{'popularity':4},"
                + "'held':{'popularity':19},'deleted':true,'early':false}}");
    Answer failed = refused(412, "precondition_failed");
    return List.of(
        allowed(
            "by a floor under which no batch was saved",
            s -> {
              raiseFloors(s, 3, 1, 3, 8);
              s.write(restore, failed);
              s.write(deleteC, acked(6, "[]"));
            }),
        allowed(
            "by such a floor after the last batch",
            s -> {
              raiseFloors(s, 3, 3, 8);
              s.write(restore, failed);
            }),
        breaks(
            Promise.PRECONDITION,
            "by a floor that the rises passed over",
            s -> {
              raiseFloors(s, 3, 1, 5, 8);
              s.write(restore, failed);
            }),
        breaks(
            Promise.PRECONDITION,
            "by a floor that has been replaced",
            s -> {
              raiseFloors(s, 3, 3, 8);
              s.write(deleteC, acked(5, "[]"));
              s.write(restore, failed);
            }),
        breaks(
            Promise.PRECONDITION,
            "by a floor that is yet to come",
            s -> {
              s.write(restore, failed);
              s.write(deleteC, acked(3, "[]"));
              raiseFloors(s, 4, 3, 8);
            }));
  }

  private static void raiseFloors(Script s, long firstSeq, long... floors) {
    for (int i = 0; i < floors.length; i++) {
      s.history.add(new History.FloorChange(firstSeq + i, floors[i]));
    }
  }

  private static Answer page(long snapshot, int total, String more, String... hits) {
    return served(
        snapshot,
        "'hits':[%s],'total':{'value':%d,'exact':true}%s"
            .formatted(String.join(",", hits), total, more));
  }

  @TestFactory
  List<DynamicTest> dependentLines() {
    SentBatch ifAbsent = batch("if", "{'put':{'id':'b'},'if':{'id':{'exists':false}}}");
    SentBatch ifPresent = batch("if", "{'delete':{'id':'b'},'if':{'popularity':2}}");
    SentBatch sweep = batch("where", "{'delete_where':{'popularity':{'gt':0}}}");
    Answer failed = refused(412, "precondition_failed");
    return List.of(
        allowed("a precondition that holds", s -> s.write(ifAbsent, acked(3, "[]"))),
        allowed("one that fails", s -> s.write(ifPresent, failed)),
        breaks(Promise.PRECONDITION, "it is ignored", s -> s.write(ifPresent, acked(3, "['b']"))),
        breaks(Promise.PRECONDITION, "it fails in an old state", s -> s.write(ifAbsent, failed)),
        breaks(
            Promise.PRECONDITION,
            "it fails in a later state",
            s -> {
              s.write(ifAbsent, failed);
              s.write(batch("3", "{'put':{'id':'b'}}"), acked(3, "[]"));
            }),
        breaks(
            Promise.IDEMPOTENCY,
            "a repeat is judged again",
            s -> {
              s.write(ifAbsent, acked(3, "[]"));
              s.write(ifAbsent, failed);
            }),
        breaks(Promise.WELL_FORMED, "a plain batch fails one", s -> s.write(deleteA, failed)),
        allowed("a count of matches", s -> s.write(sweep, acked(3, "[],'matched':[2]"))),
        breaks(Promise.MATCHED, "a wrong one", s -> s.write(sweep, acked(3, "[],'matched':[3]"))));
  }

  @TestFactory
  List<DynamicTest> riseOfTheFormats() {
    return List.of(
        allowed("it takes a seq", s -> rise(s, 3, 4)),
        breaks(Promise.ONE_ORDER, "it takes two", s -> rise(s, 4, 5)),
        breaks(Promise.ONE_ORDER, "a gap after it", s -> rise(s, 2, 4)),
        breaks(Promise.ONE_ORDER, "a gap without it", s -> rise(s, Long.MAX_VALUE, 4)));
  }

  private void rise(Script s, long bySeq, int seqOfBatch) {
    s.history.add(new History.EarlierFormats(5, bySeq));
    s.write(deleteA, acked(seqOfBatch, "[]"));
  }

  @TestFactory
  List<DynamicTest> order() {
    return List.of(
        breaks(Promise.ONE_ORDER, "a gap", s -> s.write(deleteA, acked(4, "[]"))),
        breaks(Promise.ONE_ORDER, "a reused seq", s -> s.write(deleteA, acked(2, "[]"))),
        breaks(
            Promise.ONE_ORDER,
            "a refused batch takes a seq",
            s -> {
              s.write(deleteA, refused(503, "unavailable"));
              s.get("a", "{}", notFound(3));
            }),
        breaks(
            Promise.ONE_PREFIX,
            "a refused batch is applied without one",
            s -> {
              s.write(deleteA, refused(429, "overloaded"));
              s.get("a", "{}", notFound(2));
            }),
        breaks(
            Promise.REAL_TIME,
            "a refused try is applied, and a repeat hides it",
            s -> {
              s.write(deleteA, refused(503, "unavailable"));
              s.get("a", "{}", notFound(3));
              s.write(deleteA, acked(3, "[]"));
            }),
        allowed(
            "a try with no answer is applied",
            s -> {
              s.write(deleteA, Answer.NONE);
              s.get("a", "{}", notFound(3));
              s.write(deleteA, refused(503, "unavailable"));
              s.write(deleteA, acked(3, "[]"));
            }),
        breaks(
            Promise.RESOLVED,
            "an unknown outcome is never learnt",
            s -> {
              s.write(deleteA, refused(504, "outcome_unknown"));
              s.get("a", "{}", notFound(3));
            }),
        breaks(
            Promise.REAL_TIME,
            "a later write gets an earlier seq",
            s -> {
              s.write(deleteA, acked(4, "[]"));
              s.write(deleteC, acked(3, "[]"));
            }));
  }

  @TestFactory
  List<DynamicTest> writes() {
    return List.of(
        breaks(
            Promise.IDEMPOTENCY,
            "a repeat is applied again",
            s -> {
              s.write(deleteA, acked(3, "[]"));
              s.write(deleteA, acked(4, "['a']"));
            }),
        breaks(
            Promise.IDEMPOTENCY,
            "a key takes a second body",
            s -> s.write(batch("2", "{'delete':{'id':'a'}}"), acked(3, "[]"))),
        allowed(
            "a second body is refused",
            s -> s.write(batch("2", "{'delete':{'id':'a'}}"), refused(422, "key_reused"))),
        breaks(
            Promise.WELL_FORMED,
            "a new key is called reused",
            s -> s.write(deleteA, refused(422, "key_reused"))),
        breaks(
            Promise.MISSING,
            "a patch revives a listing",
            s -> s.write(batch("p", "{'patch':{'id':'b','stock':1}}"), acked(3, "[]"))),
        breaks(
            Promise.MISSING, "a live listing is missing", s -> s.write(deleteA, acked(3, "['a']"))),
        allowed(
            "a late put is stale",
            s ->
                s.write(latePut, answer(200, "{'seq':3,'token':'t3','missing':[],'stale':['z']}"))),
        breaks(
            Promise.STALE,
            "a late put is applied",
            s -> s.write(latePut, answer(200, "{'seq':3,'token':'t3','missing':[],'stale':[]}"))),
        breaks(
            Promise.STALE,
            "a batch with versions has no stale",
            s -> s.write(latePut, acked(3, "[]"))),
        breaks(
            Promise.WELL_FORMED,
            "an invalid batch is taken",
            s -> s.write(SentBatch.invalid("x", new byte[1]), acked(3, "[]"))),
        breaks(
            Promise.WELL_FORMED,
            "a valid batch is called invalid",
            s -> s.write(deleteA, refused(400, "invalid_request"))),
        breaks(
            Promise.WELL_FORMED,
            "a wrong status",
            s -> s.write(deleteA, refused(503, "overloaded"))),
        breaks(Promise.WELL_FORMED, "a crash page", s -> s.write(deleteA, answer(500, "oops"))));
  }

  @TestFactory
  List<DynamicTest> contents() {
    return List.of(
        allowed("the right page", s -> s.search("{}", page(2, 2, "", A, C))),
        breaks(Promise.ONE_PREFIX, "a duplicate", s -> s.search("{}", page(2, 2, "", A, A, C))),
        breaks(Promise.ONE_PREFIX, "a deleted hit", s -> s.search("{}", page(2, 3, "", A, B, C))),
        breaks(Promise.ONE_PREFIX, "a lost hit", s -> s.search("{}", page(2, 1, "", A))),
        breaks(Promise.ONE_PREFIX, "a wrong order", s -> s.search("{}", page(2, 2, "", C, A))),
        breaks(Promise.ONE_PREFIX, "a wrong total", s -> s.search("{}", page(2, 3, "", A, C))),
        breaks(
            Promise.ONE_PREFIX,
            "a wrong facet",
            s ->
                s.search(
                    "{'facets':['tags']}",
                    page(2, 2, ",'facets':{'tags':[{'value':'x','count':1}]}", A, C))),
        breaks(Promise.ONE_PREFIX, "no next", s -> s.search("{'limit':1}", page(2, 2, "", A))),
        breaks(Promise.ONE_PREFIX, "half a batch", s -> s.get("c", "{'at':1}", notFound(1))),
        breaks(
            Promise.ONE_PREFIX,
            "a deleted get",
            s -> s.get("b", "{}", served(2, "'listing':" + B))),
        breaks(
            Promise.ONE_PREFIX,
            "a wrong value",
            s -> s.get("a", "{}", served(2, "'listing':{'id':'a','popularity':4}"))),
        allowed(
            "a number spelt otherwise",
            s -> s.get("a", "{}", served(2, "'listing':{'popularity':3.0,'id':'a'}"))),
        allowed("a second page", s -> secondPage(s, "", page(1, 3, ",'next':'q'", B))),
        allowed(
            "a second page in the newest",
            s -> secondPage(s, ",'newest':true", page(2, 2, ",'next':'q'", C))),
        breaks(
            Promise.ONE_PREFIX,
            "a page skips",
            s -> secondPage(s, "", page(1, 3, ",'next':'q'", C))),
        breaks(
            Promise.AT, "a page moves on", s -> secondPage(s, "", page(2, 2, ",'next':'q'", C))));
  }

  private static void secondPage(Script s, String terms, Answer answer) {
    s.search("{'limit':1}", page(1, 3, ",'next':'p'", A));
    s.search("{'limit':1,'after':'p'" + terms + "}", answer);
  }

  @TestFactory
  List<DynamicTest> snapshots() {
    return List.of(
        allowed(
            "a little lag",
            s -> {
              s.sleepSeconds(4);
              s.get("b", "{'token':'t1'}", B_AT_1);
            }),
        breaks(
            Promise.BOUNDED_LAG,
            "too much lag",
            s -> {
              s.sleepSeconds(5);
              s.get("b", "{}", B_AT_1);
            }),
        breaks(
            Promise.BOUNDED_LAG,
            "too much lag for a lowered limit",
            s -> {
              s.history.add(
                  new History.LagLimit(s.nowNanos, Long.MAX_VALUE, Duration.ofSeconds(1)));
              s.sleepSeconds(2);
              s.get("b", "{}", B_AT_1);
            }),
        breaks(Promise.TOKEN, "a token is ignored", s -> s.get("b", "{'token':'t2'}", B_AT_1)),
        breaks(
            Promise.FRESH,
            "an acknowledged write is lost",
            s -> s.get("b", "{'fresh':true}", B_AT_1)),
        breaks(Promise.AT, "at is ignored", s -> s.get("b", "{'at':1}", notFound(2))),
        breaks(
            Promise.WELL_FORMED,
            "too stale for nothing",
            s -> s.get("b", "{}", refused(503, "too_stale"))),
        breaks(Promise.MONOTONIC, "a node goes back", s -> goBack(s, () -> {})),
        allowed("another node is behind", s -> goBack(s, () -> s.node = "n2")),
        allowed(
            "a restarted node is behind",
            s -> goBack(s, () -> s.history.add(new History.Restart("n1", s.nowNanos + 1)))),
        allowed(
            "so is one that has once started twice at one instant",
            s -> {
              s.history.add(new History.Restart("n1", 0));
              s.history.add(new History.Restart("n1", 0));
              goBack(s, () -> s.history.add(new History.Restart("n1", s.nowNanos + 1)));
            }));
  }

  private static void goBack(Script s, Runnable between) {
    s.get("b", "{}", notFound(2));
    between.run();
    s.get("b", "{}", B_AT_1);
  }

  @TestFactory
  List<DynamicTest> pins() {
    return List.of(
        breaks(Promise.PIN, "within the lease", s -> expireAfter(s, 1, 14)),
        allowed("after the lease", s -> expireAfter(s, 1, 15)),
        breaks(Promise.PIN, "the newest expires", s -> expireAfter(s, 2, 100)),
        breaks(
            Promise.PIN,
            "within a renewed lease",
            s -> {
              useEveryTenSeconds(s, 5);
              expireAfter(s, 1, 9);
            }),
        allowed(
            "too old, though in use",
            s -> {
              useEveryTenSeconds(s, 5);
              expireAfter(s, 1, 10);
            }),
        allowed(
            "the renewal was cut off",
            s -> {
              s.history.add(new History.Fault(s.nowNanos, Long.MAX_VALUE));
              useEveryTenSeconds(s, 1);
              expireAfter(s, 1, 9);
            }),
        breaks(
            Promise.PIN,
            "a running export is revoked",
            s -> s.export("{}", 1, 30, false, LINE_A, EXPIRED_LINE)),
        allowed(
            "an old export is revoked", s -> s.export("{}", 1, 60, false, LINE_A, EXPIRED_LINE)));
  }

  private static void useEveryTenSeconds(Script s, int times) {
    for (int i = 0; i < times; i++) {
      s.sleepSeconds(10);
      s.get("b", "{'at':1}", B_AT_1);
    }
  }

  private static void expireAfter(Script s, long snapshot, int seconds) {
    s.sleepSeconds(seconds);
    s.get("b", "{'at':" + snapshot + "}", EXPIRED);
  }

  @TestFactory
  List<DynamicTest> exports() {
    return List.of(
        allowed("whole", s -> s.export("{}", 2, 0, true, LINE_A, LINE_C, done(2))),
        allowed("cut", s -> s.export("{}", 2, 0, false, LINE_A)),
        inexact("a duplicate", true, LINE_A, LINE_A, LINE_C, done(3)),
        inexact("a deleted listing", false, LINE_A, LINE_B),
        inexact("one too many", false, LINE_A, LINE_C, LINE_C),
        inexact("done early", true, LINE_A, done(1)),
        inexact("a wrong count", true, LINE_A, LINE_C, done(3)),
        inexact("no done line", true, LINE_A),
        inexact("a line after done", true, LINE_A, LINE_C, done(2), "{'cursor':'x'}"),
        inexact("a torn line", false, "{'listing':{'id'"),
        allowed("a resume", s -> resume(s, 1, LINE_B, LINE_C, done(2))),
        breaks(Promise.EXACT_EXPORT, "a resume skips", s -> resume(s, 1, LINE_C, done(1))),
        breaks(Promise.EXACT_EXPORT, "a resume repeats", s -> resume(s, 1, LINE_A)),
        breaks(Promise.AT, "a resume moves on", s -> resume(s, 2, LINE_C, done(1))));
  }

  private static String done(int count) {
    return "{'done':true,'count':" + count + "}";
  }

  private static DynamicTest inexact(String name, boolean whole, String... lines) {
    return breaks(Promise.EXACT_EXPORT, name, s -> s.export("{}", 2, 0, whole, lines));
  }

  private static void resume(Script s, long snapshot, String... lines) {
    s.export("{}", 1, 0, false, LINE_A, "{'cursor':'x'}", LINE_B);
    s.node = "n2";
    s.export("{'after':'x'}", snapshot, 0, false, lines);
  }

  @Test
  void anExportWithoutCursorsOrWithAHiddenErrorIsMalformed() {
    Script s = start();
    s.export("{}", 2, 0, false, Collections.nCopies(1001, LINE_A).toArray(String[]::new));
    s.export("{}", 1, 60, true, LINE_A, EXPIRED_LINE);
    assertThat(s.verdict().violations().stream().map(Violation::evidence))
        .anyMatch(evidence -> evidence.contains("without a cursor"))
        .anyMatch(evidence -> evidence.contains("as if whole"));
  }

  @Test
  void theDiskLimitExcusesAnEarlyExpiry() {
    Script s = start();
    expireAfter(s, 1, 0);
    Rules r = Script.RULES;
    Rules tight = new Rules(r.schema(), r.maxLag(), r.pinLease(), r.maxPinAge(), true);
    assertThat(Stream.of(r, tight).map(rules -> Checker.check(s.history, rules).isClean()))
        .containsExactly(false, true);
  }

  @Test
  void onlyAWholeExportAtTheLastSeqCoversTheEndState() {
    Script s = start();
    s.export("{}", 1, 0, true, LINE_A, LINE_B, LINE_C, done(3));
    s.export("{}", 2, 0, false, LINE_A, LINE_C);
    assertThat(s.verdict().coverage().endStateCompared()).isFalse();
    s.export("{}", 2, 0, true, LINE_A, LINE_C, done(2));
    assertThat(s.verdict().coverage().endStateCompared()).isTrue();
  }

  @Test
  void gapsCountOutagesButNotIdleTime() {
    Script s = start();
    s.sleepSeconds(100);
    s.write(deleteA, refused(503, "unavailable"));
    s.sleepSeconds(2);
    s.get("b", "{}", refused(503, "lagging"));
    s.sleepSeconds(1);
    s.write(deleteA, acked(3, "[]"));
    s.get("b", "{}", notFound(3));
    assertThat(s.verdict().longestWriteGap())
        .isCloseTo(Duration.ofSeconds(3), Duration.ofMillis(5));
    assertThat(s.verdict().longestReadGap()).isCloseTo(Duration.ofSeconds(1), Duration.ofMillis(5));
  }
}
