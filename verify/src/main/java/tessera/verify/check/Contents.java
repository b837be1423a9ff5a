package tessera.verify.check;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.verify.check.Commits.Commit;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.Read;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Page;
import tessera.verify.oracle.Place;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares what answers say with what the oracle says. Reads may be compared in parallel. */
final class Contents {
  private final Oracle oracle;
  private final Handles handles;
  private final Releases releases;
  private final Findings findings;
  private final LongAdder gets = new LongAdder();
  private final LongAdder searches = new LongAdder();
  private final LongAdder exports = new LongAdder();
  private final LongAdder exportedListings = new LongAdder();
  private final AtomicBoolean endStateCompared = new AtomicBoolean();

  Contents(Oracle oracle, Handles handles, Releases releases, Findings findings) {
    this.oracle = oracle;
    this.handles = handles;
    this.releases = releases;
    this.findings = findings;
  }

  void apply(Commit commit, Oracle.Prepared batch) {
    if (!oracle.fits(batch, commit.seq())) {
      findings.add(
          Promise.WELL_FORMED, commit.firstAck(), "was saved with a value that the schema refuses");
    }
    if (oracle.refuses(batch)) {
      findings.add(Promise.PRECONDITION, commit.firstAck(), "was saved, but should be refused");
    }
    Oracle.Outcome due = oracle.apply(batch, commit.seq());
    compareList(commit, "missing", due.missing(), Promise.MISSING);
    compareList(commit, "stale", due.stale(), Promise.STALE);
    compareList(commit, "matched", due.matched(), Promise.MATCHED);
    compareList(commit, "spared", due.spared(), Promise.MATCHED);
  }

  /** An answer has no such member just when none is due. */
  private void compareList(Commit commit, String member, @Nullable List<?> due, Promise promise) {
    JsonNode claimed = commit.firstAck().answer().json().path(member);
    boolean agrees = due == null ? claimed.isMissingNode() : Json.same(claimed, Json.tree(due));
    if (!agrees) {
      findings.add(promise, commit.firstAck(), claimed + " should be " + due);
    }
  }

  /** Skips a read past a gap in the seqs, which has been reported as such. */
  void compare(Read read) {
    if (!read.answer().isServed()
        || read.answer().body() == null
        || !isKnown(read)
        || releases.mayMatchOtherwise(read)) {
      return;
    }
    switch (read) {
      case Read.Get get -> compareGet(get);
      case Read.Gets many -> compareGets(many);
      case Read.Search search -> compareSearch(search);
      case Read.Export export -> compareExport(export);
    }
  }

  Verdict.Coverage coverage(long reads) {
    return new Verdict.Coverage(
        oracle.seq(),
        reads,
        gets.sum(),
        searches.sum(),
        exports.sum(),
        exportedListings.sum(),
        endStateCompared.get());
  }

  private boolean isKnown(Read read) {
    return read.answer().seq() >= 0 && read.answer().seq() <= oracle.seq();
  }

  private void compareGet(Read.Get get) {
    gets.increment();
    Optional<ObjectNode> expected = oracle.get(get.answer().seq(), get.id());
    JsonNode found = get.answer().json().path("listing");
    if (expected.isPresent() != get.answer().isOk()
        || !Json.same(expected.isPresent() ? expected.get() : MissingNode.getInstance(), found)) {
      wrong(get, "got " + get.answer() + ", not " + expected);
    }
  }

  private void compareGets(Read.Gets many) {
    gets.increment();
    ObjectNode expected = oracle.gets(many.answer().seq(), Json.parse(many.request()));
    for (String member : expected.propertyNames()) {
      if (!Json.same(expected.path(member), many.answer().json().path(member))) {
        wrong(many, "got " + many.answer() + ", not " + expected);
      }
    }
  }

  private void compareSearch(Read search) {
    searches.increment();
    page(search).differenceFrom(search.answer().json()).ifPresent(how -> wrong(search, how));
  }

  private Page page(Read search) {
    JsonNode request = Json.parse(search.request());
    Place after = request.has("after") ? page(handles.origin(search, request).read()).next() : null;
    return oracle.search(search.answer().seq(), request, after);
  }

  private void compareExport(Read.Export export) {
    ExportTrace trace = export.trace();
    exports.increment();
    exportedListings.add(trace.listingCount());
    long snapshot = export.answer().seq();
    JsonNode request = Json.parse(export.request());
    long start = listingsBefore(export);
    Iterator<ObjectNode> expected = oracle.export(snapshot, request).skip(start).iterator();
    for (int i = 0; i < trace.listingCount(); i++) {
      ObjectNode listing = expected.hasNext() ? expected.next() : null;
      if (listing == null || Json.hash(listing) != trace.listingHash(i)) {
        inexact(export, "listing " + (start + i) + " should be " + listing);
        return;
      }
    }
    if (trace.isDone() && expected.hasNext()) {
      inexact(export, "it was done without " + expected.next());
    } else if (trace.isDone()
        && snapshot == oracle.seq()
        && Stream.of("q", "filter", "exclude", "fields").noneMatch(request::has)) {
      endStateCompared.set(true);
    }
  }

  private long listingsBefore(Read export) {
    JsonNode request = Json.parse(export.request());
    if (!request.has("after")) {
      return 0;
    }
    Handles.Origin origin = handles.origin(export, request);
    return listingsBefore(origin.read()) + origin.listingsBefore();
  }

  private void wrong(Read read, String how) {
    findings.add(Promise.ONE_PREFIX, read, "at snapshot " + read.answer().seq() + ", " + how);
  }

  private void inexact(Read export, String how) {
    findings.add(Promise.EXACT_EXPORT, export, "at snapshot " + export.answer().seq() + ", " + how);
  }
}
