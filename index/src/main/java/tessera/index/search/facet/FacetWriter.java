package tessera.index.search.facet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.Facet;
import tessera.index.search.request.SearchRequest;

/** Writes a search's facets, each from the matches that it covers. One thread reuses it. */
public final class FacetWriter {
  private final DocBatch batch;
  private final long[] values;
  private final Facets facets;

  /** Takes room for a batch's values. */
  public FacetWriter(DocBatch batch, long[] values) {
    this.batch = batch;
    this.values = values;
    facets = new Facets(batch);
  }

  /** Appends {@code ,"facets":{...}} and {@code ,"facet_totals":{...}}. */
  public void write(
      List<Facet> asked,
      SearchRequest request,
      MatchTiers strata,
      RankOrder order,
      long count,
      JsonOutput out) {
    @Nullable List<Facets.Span> usual = null;
    long[] totals = new long[asked.size()];
    out.raw(",\"facets\":{");
    for (int i = 0; i < asked.size(); i++) {
      Facet facet = asked.get(i);
      List<Facets.Span> spans;
      long counted;
      if (facet.ignoresOwnFilter() && request.query.filters(facet.field())) {
        MatchTiers wider = strata.under(request.query.withoutFilterOn(facet.field()));
        counted = wider.count(request.countUpTo);
        spans = spans(wider, order, counted, request.countUpTo);
      } else {
        counted = count;
        usual = usual == null ? spans(strata, order, count, request.countUpTo) : usual;
        spans = usual;
      }
      out.commaUnlessFirst(i).string(facet.field().name()).raw(":");
      if (facet.ranges().isEmpty()) {
        facets.write(facet.field(), request.facetLimit, spans, out);
      } else {
        writeRanges(facet, spans, out);
      }
      totals[i] = counted;
    }
    out.raw("},\"facet_totals\":{");
    for (int i = 0; i < totals.length; i++) {
      out.commaUnlessFirst(i).string(asked.get(i).field().name()).raw(":");
      out.total(totals[i], request.countUpTo);
    }
    out.raw("}");
  }

  private static List<Facets.Span> spans(
      MatchTiers strata, RankOrder order, long count, long countUpTo) {
    return count <= countUpTo
        ? Facets.all(strata.all())
        : Facets.first(countUpTo, strata.all(), order);
  }

  private void writeRanges(Facet facet, List<Facets.Span> spans, JsonOutput out) {
    long[] counts = new long[facet.ranges().size()];
    for (Facets.Span span : spans) {
      countRanges(facet, span, counts);
    }
    out.raw("[");
    for (int i = 0; i < counts.length; i++) {
      out.commaUnlessFirst(i).raw("{\"value\":").raw(facet.ranges().get(i).json());
      out.raw(",\"count\":").number(counts[i]).raw("}");
    }
    out.raw("]").requireRoom();
  }

  private void countRanges(Facet facet, Facets.Span span, long[] counts) {
    Plan plan = span.matches().plan;
    NumericColumn column = plan.live().numbers(facet.field());
    for (int next = plan.start(); next < span.end() && !column.isEmpty(); ) {
      next = span.matches().read(next, span.end(), DocBatch.CAPACITY, batch);
      int present =
          column.isComplete()
              ? batch.count
              : DocFilter.where(column::has).keep(batch.docs, batch.count);
      column.gather(batch.docs, present, values, 0);
      for (int range = 0; range < counts.length; range++) {
        long min = facet.ranges().get(range).min();
        long max = facet.ranges().get(range).max();
        int within = 0;
        for (int i = 0; i < present; i++) {
          within += values[i] >= min && values[i] <= max ? 1 : 0;
        }
        counts[range] += within;
      }
    }
  }
}
