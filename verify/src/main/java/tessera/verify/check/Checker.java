package tessera.verify.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.verify.check.Commits.Commit;
import tessera.verify.history.History;
import tessera.verify.history.Read;
import tessera.verify.history.Write;
import tessera.verify.oracle.Oracle;

/** Checks a history that nothing is being added to. */
public final class Checker {
  private static final int BATCHES_PREPARED_AT_ONCE = 256;

  private final History history;
  private final Rules rules;
  private final int threads;
  private final Findings findings = new Findings();
  private final Oracle oracle;

  private Checker(History history, Rules rules, int threads) {
    this.history = history;
    this.rules = rules;
    this.threads = threads;
    this.oracle = new Oracle(rules.schema(), history.schemaChanges());
    oracle.holdNoPatchesAt(history.seqsOfEarlierReleases());
    oracle.setFromFirstRelease(history.isFromFirstRelease());
    history.floorChanges().forEach(change -> oracle.setVersionFloor(change.floor(), change.seq()));
    history.synonymChanges().forEach(change -> oracle.setSynonyms(change.rules(), change.seq()));
    history.rankingChanges().forEach(change -> oracle.setRanking(change.stored(), change.seq()));
  }

  /** Runs on the calling thread alone, and gives equal verdicts for equal histories. */
  public static Verdict check(History history, Rules rules) {
    return new Checker(history, rules, 1).run();
  }

  /** Uses every core. */
  public static Verdict checkInParallel(History history, Rules rules) {
    return new Checker(history, rules, Runtime.getRuntime().availableProcessors()).run();
  }

  private Verdict run() {
    List<Write> writes = history.writes();
    List<Read> reads = history.reads();
    Set<Long> configSeqs = new HashSet<>(history.configSeqs());
    if (history.earlierFormats().isPresent()) {
      long rise = seqOfRise(history.earlierFormats().get());
      configSeqs.add(rise);
      oracle.keepNoPastBefore(rise);
      if (!history.earlierFormats().get().remembersFilters()) {
        oracle.rememberNoFiltersBefore(rise);
      }
    }
    Commits commits = new Commits(writes, configSeqs, history.seqJumps(), findings);
    Handles handles = new Handles(writes, reads);
    commits.checkOrder(reads);
    checkTerms(writes, reads, commits, handles);

    Contents contents = replay(commits, handles, new Refusals(writes, commits, oracle, findings));
    // The newest first: a history ends with its largest export, which should not start last.
    forEach(reads.reversed(), contents::compare);

    List<Write> validWrites = writes.stream().filter(write -> write.batch().isValid()).toList();
    return new Verdict(
        findings.counts(),
        findings.examples(),
        contents.coverage(reads.size()),
        Gaps.longest(validWrites, Write::call, write -> write.answer().isOk()),
        Gaps.longest(reads, Read::call, read -> read.answer().isServed()));
  }

  /** The greatest long if the formats did not rise before the first gap. */
  private long seqOfRise(History.EarlierFormats formats) {
    Set<Long> taken = new HashSet<>(history.configSeqs());
    long first = gaplessSeq(taken) + 1;
    taken.add(first);
    return first <= formats.risenBySeq() && gaplessSeq(taken) >= formats.risenBySeq()
        ? first
        : Long.MAX_VALUE;
  }

  private long gaplessSeq(Set<Long> configSeqs) {
    return new Commits(history.writes(), configSeqs, history.seqJumps(), new Findings())
        .gaplessSeq();
  }

  /** Everything that can be checked without knowing what the listings are. */
  private void checkTerms(List<Write> writes, List<Read> reads, Commits commits, Handles handles) {
    Forms forms = new Forms(findings, new Releases(history, handles));
    Freshness freshness = new Freshness(reads, history, rules, commits, findings);
    Pins pins = new Pins(reads, history.faults(), rules, commits, findings);
    forms.checkWrites(
        writes,
        write ->
            !oracle.fitsThroughout(
                oracle.prepare(write.batch().body()),
                commits.newestAckedBefore(commits.judgedAfterNanos(write)),
                commits.newestPossibleAt(write.call().receivedNanos())),
        batch -> oracle.mayRefuse(oracle.prepare(batch.body())));
    forEach(
        reads,
        read -> {
          Terms terms = handles.terms(read);
          forms.checkRead(read, terms);
          pins.check(read, terms);
          if (read.answer().isServed()) {
            freshness.check(read, terms);
          }
          if (read instanceof Read.Export export) {
            export
                .trace()
                .malformation()
                .ifPresent(how -> findings.add(Promise.EXACT_EXPORT, read, how));
          }
        });
  }

  private Contents replay(Commits commits, Handles handles, Refusals refusals) {

    Contents contents = new Contents(oracle, handles, new Releases(history, handles), findings);
    for (List<Commit> window :
        commits.gapless().stream()
            .gather(Gatherers.windowFixed(BATCHES_PREPARED_AT_ONCE))
            .toList()) {
      Stream<Commit> stream = threads > 1 ? window.parallelStream() : window.stream();
      List<Oracle.Prepared> batches =
          stream.map(commit -> oracle.prepare(commit.firstAck().batch().body())).toList();
      for (int i = 0; i < window.size(); i++) {
        refusals.checkUpTo(window.get(i).seq() - 1, window.get(i).earliestNanos());
        contents.apply(window.get(i), batches.get(i));
      }
    }
    long last = commits.gaplessSeq();
    refusals.checkUpTo(last, commits.supersededNanos(last).orElse(Long.MAX_VALUE));
    return contents;
  }

  /** Hands out reads one at a time, since one may cost a million times another. */
  private void forEach(List<Read> reads, Consumer<Read> check) {
    AtomicInteger next = new AtomicInteger();
    IntStream workers = threads > 1 ? IntStream.range(0, threads).parallel() : IntStream.of(0);
    workers.forEach(
        _ -> {
          for (int i = next.getAndIncrement(); i < reads.size(); i = next.getAndIncrement()) {
            check.accept(reads.get(i));
          }
        });
  }
}
