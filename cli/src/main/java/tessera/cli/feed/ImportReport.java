package tessera.cli.feed;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import tessera.client.Operation;
import tessera.client.RefusedException;
import tessera.client.Written;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** What became of each of an import's rows. */
public final class ImportReport {
  private static final int MAX_REPEATS_LISTED = 10;
  private static final int IDS_PER_LOOK_UP = 1000;
  private static final String ABSENT =
      " stays absent, as it was deleted and the row's version is no newer: to bring it"
          + " back, import the row with --no-versions";
  private static final String BELOW_FLOOR =
      "its version is below the cluster's version floor, so its listing may have been deleted since:"
          + " to put it all the same, import the row with --no-versions";
  private static final String TIED =
      " did not apply, as the listing has another value with the same version: to replace"
          + " that, import the row with --no-versions";
  private static final String CHANGED =
      "its listing has changed since it was read, so it is left as it is";
  private static final String MAY_BE_DELETED =
      "its listing is here, and was either deleted without a version or not yet put where the file"
          + " was exported, so it is left as it is: delete it if it is to go";
  private static final ThreadLocal<Map.Entry<List<String>, Set<String>>> LAST_LIST =
      ThreadLocal.withInitial(() -> Map.entry(List.of(), Set.of()));

  /** What a row does. */
  enum Kind {
    PUT,
    /** A put with versions, of a listing that may have its own, so that only a part may apply. */
    MERGE,
    PATCH,
    DELETE
  }

  private record Sent(long line, CompletableFuture<?> settling) {}

  private record Doubt(long line, Operation operation, boolean isStale) {}

  /** Rows that are only imported if their listings turn out to be there, and to agree. */
  private final Queue<Doubt> doubtful = new ConcurrentLinkedQueue<>();

  /** The lines of the rows that are yet to be compared with their listings: each id's last. */
  private final Map<String, Long> toCompare = new ConcurrentHashMap<>();

  private final Progress progress;
  private final Queue<Sent> unsettled = new ArrayDeque<>();
  private final AtomicLong imported = new AtomicLong();
  private final AtomicLong rejected = new AtomicLong();
  private final LongAccumulator firstUnwritten = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final AtomicLong stale = new AtomicLong();
  private final LongAccumulator firstRejected = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private ResumePoint start = ResumePoint.START;
  private boolean hasSent;
  private long nextLine;
  private long repeats;

  public ImportReport(Progress progress) {
    this.progress = progress;
  }

  synchronized void startAt(ResumePoint point) {
    start = point;
    nextLine = point.line();
    if (point.firstRejectedLine() > 0) {
      noteRejected(point.firstRejectedLine());
    }
  }

  public long imported() {
    return imported.get();
  }

  public long rejected() {
    return rejected.get();
  }

  /** Rows that replaced an earlier one with their id. Up to five million ids are counted. */
  public long repeats() {
    return repeats;
  }

  /** Imported rows of which some or all was left out, since the cluster had a version as new. */
  public long stale() {
    return stale.get();
  }

  /** The line of the first row that was skipped though no earlier run has imported it, or 0. */
  public synchronized long firstRejectedEarlier() {
    return firstRejectedBefore(start.line());
  }

  /** Where another run can go on, if that saves it anything. Any thread may ask, at any time. */
  public synchronized Optional<ResumePoint> resumePoint() {
    long line = resumeLine();
    return line > start.line()
        ? Optional.of(new ResumePoint(line, start.checksum(), firstRejectedBefore(line)))
        : Optional.empty();
  }

  private long firstRejectedBefore(long line) {
    long first = firstRejected.get();
    return first < line ? first : 0;
  }

  /** Every row before this line is imported, or was reported. */
  synchronized long resumeLine() {
    dropSettled();
    long firstOpen = unsettled.isEmpty() ? nextLine : unsettled.element().line;
    return doubtful.stream()
        .mapToLong(Doubt::line)
        .reduce(Math.min(firstOpen, firstUnwritten.get()), Math::min);
  }

  private void dropSettled() {
    while (!unsettled.isEmpty() && unsettled.element().settling.isDone()) {
      unsettled.remove();
    }
  }

  void noteRejected(long line) {
    firstRejected.accumulate(line);
  }

  void reject(long line, String cause) {
    noteRejected(line);
    rejected.incrementAndGet();
    progress.say("line " + line + ": " + cause);
  }

  /** Whether no row has been sent or rejected yet. */
  boolean isBlank() {
    return !hasSent && rejected.get() == 0;
  }

  synchronized void sent(
      long line, Operation operation, Kind kind, CompletableFuture<Written> outcome) {
    toCompare.compute(operation.id(), (_, _) -> kind == Kind.MERGE ? line : null);
    hasSent = true;
    // The next row may share this line, so the line itself is read again.
    nextLine = line;
    CompletableFuture<?> settling =
        outcome.whenComplete(
            (written, failure) -> {
              if (failure == null) {
                settle(line, operation, kind, written);
              } else if (failure instanceof RefusedException refusal && refusal.isAboutContent()) {
                toCompare.remove(operation.id(), line);
                reject(line, causeOf(refusal, kind == Kind.PATCH));
              } else {
                firstUnwritten.accumulate(line);
              }
            });
    dropSettled();
    unsettled.add(new Sent(line, settling));
  }

  private static String causeOf(RefusedException refusal, boolean isPatch) {
    if (refusal.isBelowVersionFloor()) {
      return BELOW_FLOOR;
    } else if (refusal.code().equals("precondition_failed")) {
      return isPatch ? CHANGED : MAY_BE_DELETED;
    }
    return RowConverter.withoutLine(refusal.detail());
  }

  /** Waits for every row that was sent. For the thread that sends them. */
  void awaitOutcomes() {
    List<Sent> open;
    synchronized (this) {
      open = List.copyOf(unsettled);
    }
    open.forEach(sent -> sent.settling.handle((_, _) -> true).join());
  }

  /** Finds out what became of the rows, of those written so far, that may have been too old. */
  void lookUpStale(ExistingListings existing, Schema schema) {
    // After a failed write the import ends with that failure, and goes on before these rows.
    while (!doubtful.isEmpty() && firstUnwritten.get() == Long.MAX_VALUE) {
      List<Doubt> rows = doubtful.stream().limit(IDS_PER_LOOK_UP).toList();
      Map<String, UnappliedFields> present = compare(rows, existing, schema);
      for (Doubt row : rows) {
        String id = row.operation.id();
        UnappliedFields unapplied =
            toCompare.remove(id, row.line)
                ? present.getOrDefault(id, UnappliedFields.NONE)
                : UnappliedFields.NONE;
        if (row.isStale && !present.containsKey(id)) {
          reject(row.line, "the listing " + Json.excerpt(id) + ABSENT);
        } else if (!unapplied.tied().isEmpty()) {
          reject(row.line, "its " + Json.excerpt(String.join(", ", unapplied.tied())) + TIED);
        } else {
          imported.incrementAndGet();
          stale.addAndGet(row.isStale || unapplied.hasOlder() ? 1 : 0);
        }
        doubtful.remove();
      }
    }
  }

  /** For each of the rows' ids that has a listing, what that lacks of the last of them. */
  private static Map<String, UnappliedFields> compare(
      List<Doubt> rows, ExistingListings existing, Schema schema) {
    Map<String, Doubt> lastById = new HashMap<>();
    for (Doubt row : rows) {
      lastById.merge(row.operation.id(), row, (one, other) -> one.line > other.line ? one : other);
    }
    Map<String, UnappliedFields> present = new HashMap<>();
    existing.find(
        lastById.keySet(),
        /* withVersions= */ true,
        line -> {
          JsonNode listing = JsonValues.read(line);
          Doubt row = lastById.get(JsonValues.text(listing.path(FieldMapping.ID)));
          if (row != null) {
            present.put(row.operation.id(), UnappliedFields.of(row.operation, listing, schema));
          }
        });
    return present;
  }

  void repeat(long line, long earlierLine, String id) {
    if (++repeats <= MAX_REPEATS_LISTED) {
      progress.say(
          "note: line %d replaces line %d, which has the same id %s"
              .formatted(line, earlierLine, Json.excerpt(id)));
    }
  }

  private void settle(long line, Operation operation, Kind kind, Written batch) {
    String id = operation.id();
    if (kind == Kind.PATCH && lists(batch.missing(), id)) {
      reject(line, "no listing has the id " + Json.excerpt(id) + ", and a patch creates none");
      return;
    }
    boolean isStale = lists(batch.stale(), id);
    if (kind == Kind.MERGE || (isStale && kind != Kind.DELETE)) {
      doubtful.add(new Doubt(line, operation, isStale));
    } else {
      imported.incrementAndGet();
      stale.addAndGet(isStale ? 1 : 0);
    }
  }

  /** A batch's rows are settled one after another on one thread, and all ask about one list. */
  private static boolean lists(List<String> ids, String id) {
    if (ids.isEmpty()) {
      return false;
    }
    Map.Entry<List<String>, Set<String>> last = LAST_LIST.get();
    if (!last.getKey().equals(ids)) {
      last = Map.entry(ids, new HashSet<>(ids));
      LAST_LIST.set(last);
    }
    return last.getValue().contains(id);
  }
}
