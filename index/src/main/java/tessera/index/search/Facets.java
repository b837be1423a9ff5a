package tessera.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.schema.Field;
import tessera.index.segment.KeywordColumn;
import tessera.index.segment.Segment;

/** Counts the values of keyword fields among matches. One thread reuses it. */
final class Facets {
  /** The matches of a segment that lie before a position. */
  record Span(Matches matches, int end) {}

  private final Batch batch;
  private final IntsRefBuilder ordinals = new IntsRefBuilder();
  private final BytesRefBuilder value = new BytesRefBuilder();

  Facets(Batch batch) {
    this.batch = batch;
  }

  static List<Span> all(List<Matches> segments) {
    return segments.stream().map(matches -> new Span(matches, matches.plan.end())).toList();
  }

  /** Where, in each segment, the first so many matches in rank order end. */
  List<Span> first(long count, List<Matches> segments) {
    List<RankMerge.Lane> lanes = new ArrayList<>(segments.size());
    for (Matches matches : segments) {
      lanes.add(new RankMerge.Lane(matches.plan, matches::read, null));
    }
    new RankMerge(lanes, batch).skip(count);
    List<Span> spans = new ArrayList<>(segments.size());
    for (int i = 0; i < segments.size(); i++) {
      spans.add(new Span(segments.get(i), lanes.get(i).head()));
    }
    return spans;
  }

  /** Appends a list of a field's commonest values. */
  void write(Field field, int limit, List<Span> spans, JsonOutput out) {
    Tally tally = new Tally(field);
    for (Span span : spans) {
      count(span, field, tally);
    }
    out.raw("[");
    List<Tally.Entry> commonest = tally.commonest(limit);
    for (int i = 0; i < commonest.size(); i++) {
      out.commaUnlessFirst(i).raw("{\"value\":").string(commonest.get(i).value().utf8ToString());
      out.raw(",\"count\":").number(commonest.get(i).count()).raw("}");
      out.requireRoom();
    }
    out.raw("]");
  }

  private void count(Span span, Field field, Tally tally) {
    Segment segment = span.matches().segment();
    KeywordColumn column = segment.keywords(field);
    for (int next = span.matches().plan.start(); next < span.end(); ) {
      next = span.matches().read(next, span.end(), Batch.CAPACITY, batch);
      column.gather(batch.positions, batch.count, ordinals);
      // Sorted, equal ordinals form a run, whose value is fetched once.
      int[] sorted = ordinals.ints();
      int length = ordinals.length();
      Arrays.sort(sorted, 0, length);
      batch.prefetcher.values(segment, column, sorted, length);
      for (int first = 0, i = 1; i <= length; i++) {
        if (i == length || sorted[i] != sorted[first]) {
          column.value(sorted[first], value);
          tally.add(value.get(), i - first);
          first = i;
        }
      }
    }
  }
}
