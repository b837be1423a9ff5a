package tessera.index.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.listing.MisfitFinder;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.RankMerge;
import tessera.index.search.fuzzy.Census;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.gather.Decisions;
import tessera.index.search.gather.Gather;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.Slice;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentAccess;

/**
 * Every match of a request, in rank order. It holds one batch for each segment, however many
 * listings match. Any thread may use it, one at a time, during a {@link SegmentAccess#visit}.
 */
public final class ExportScan {
  /** What one {@link #advance()} came to. */
  public enum Step {
    /** There is a listing to {@link #write}. */
    LISTING,
    /** A slice of work found none yet; there may be more. */
    WORKING,
    DONE
  }

  private final IndexView view;
  private final ExportRequest request;
  private final DocBatch batch = new DocBatch();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final Census census;
  private final SearchContext context;

  private PlanMeter plans = new PlanMeter(batch);

  private @Nullable SearchAfter after;
  private SegmentAccess access;
  private @Nullable RankMerge merge;
  private @Nullable Hit last;

  /**
   * @param context once it has thrown, the export cannot go on
   */
  public ExportScan(
      IndexView view, ExportRequest request, @Nullable SearchAfter after, SearchContext context) {
    this(view, request, after, Census.OF_ONE_INDEX, context);
  }

  /**
   * The export of one partition.
   *
   * @param decisions what {@link Gather#decisions} gave for the request at this snapshot
   */
  public ExportScan(
      IndexView view,
      ExportRequest request,
      @Nullable SearchAfter after,
      byte[] decisions,
      SearchContext context) {
    this(view, request, after, Decisions.decode(decisions), context);
  }

  private ExportScan(
      IndexView view,
      ExportRequest request,
      @Nullable SearchAfter after,
      Census census,
      SearchContext context) {
    this.census = census;
    this.context = new UniformContext(context);
    this.view = view;
    this.request = request;
    this.after = after;
    this.access = new SegmentAccess(view.segments());
  }

  /** Moves to the next match, or as far towards it as one batch of candidates goes. */
  public Step advance() {
    if (access.isStale()) {
      confirm();
    }
    if (merge == null) {
      plans = new PlanMeter(batch);
      merge = plans.making(this::plan);
    }
    if (merge.isDone()) {
      return Step.DONE;
    }
    Hit hit = merge.step();
    if (hit == null) {
      return Step.WORKING;
    }
    last = hit;
    return Step.LISTING;
  }

  /** Appends the listing that {@link #advance()} last reached, as a JSON object on one line. */
  public void write(BytesRefBuilder json) {
    Hit hit = Objects.requireNonNull(last, "no listing has been reached");
    hit.live().stored(hit.doc(), stored);
    request.fields.write(stored.get(), json);
  }

  /** Whether the listing that {@link #advance()} last reached has a value that the finder seeks. */
  public boolean hasMisfit(MisfitFinder finder) {
    Hit hit = Objects.requireNonNull(last, "no listing has been reached");
    hit.live().stored(hit.doc(), stored);
    return finder.isIn(stored.get());
  }

  /** The id of the listing that {@link #advance()} last reached. */
  public void id(BytesRefBuilder into) {
    Hit hit = Objects.requireNonNull(last, "no listing has been reached");
    hit.segment().id(hit.doc(), into);
  }

  /**
   * Throws if what it has produced came from damaged bytes. Call it before any of that is sent, and
   * when another method has thrown, since damage can make them throw anything.
   */
  public void confirm() {
    try {
      after = place().orElse(null);
    } finally {
      access.confirm();
    }
    // Starting afresh keeps the next confirmation from checking all this again.
    if ((access.isInPlace() && last != null) || access.isStale()) {
      merge = null;
      access = new SegmentAccess(view.segments());
    }
    last = null;
  }

  /** The place after the last listing reached; before the first, the one that it started from. */
  public Optional<SearchAfter> place() {
    return Optional.ofNullable(last == null ? after : last.searchAfter(request.fingerprint));
  }

  /** About what its plans and its last listing take of the heap. */
  public long heldBytes() {
    return plans.bytes() + stored.bytes().length;
  }

  private RankMerge plan() {
    List<RankMerge.Lane> lanes = new ArrayList<>();
    for (Matches matches :
        MatchTiers.of(view.with(access.segments()), request.query, null, census, batch, context)
            .all()) {
      lanes.add(new RankMerge.Lane(matches.plan, plans.reading(sliced(matches.plan)), after));
    }
    return new RankMerge(lanes, batch);
  }

  /** The slice is taken last, so that every part agrees on which listings match. */
  private RankMerge.Source sliced(Plan plan) {
    Slice part = request.query.part();
    if (part.count() == 1) {
      return plan::read;
    }
    BytesRefBuilder id = new BytesRefBuilder();
    DocFilter inPart =
        DocFilter.where(
            doc -> {
              plan.segment().id(doc, id);
              return part.contains(id.get());
            });
    return (from, to, want, into) -> {
      int next = plan.read(from, to, want, into);
      into.count = inPart.keep(into.docs, into.count);
      return next;
    };
  }
}
