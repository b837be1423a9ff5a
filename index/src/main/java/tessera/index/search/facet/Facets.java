package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.columns.ValueCode;
import tessera.index.schema.Field;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.CodeIndex;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;

/** Counts the values of keyword fields among matches. One thread reuses it. */
final class Facets {
  /** The matches of a segment that lie before a doc. */
  record Span(Matches matches, int end) {}

  /** The counts of so few are kept, so that the matches need not be read again for their values. */
  private static final int FEW_VALUES = 32;

  private static final int[] NONE = {};

  private final DocBatch batch;
  private final IntsRefBuilder ordinals = new IntsRefBuilder();

  Facets(DocBatch batch) {
    this.batch = batch;
  }

  static List<Span> all(List<Matches> segments) {
    return segments.stream().map(matches -> new Span(matches, matches.plan.end())).toList();
  }

  /** Where, in each segment, the first so many matches in rank order end. */
  static List<Span> first(long count, List<Matches> segments, RankOrder order) {
    int[] ends = order.ends(segments, count);
    List<Span> spans = new ArrayList<>(segments.size());
    for (int i = 0; i < segments.size(); i++) {
      spans.add(new Span(segments.get(i), ends[i]));
    }
    return spans;
  }

  /** Appends a list of a field's commonest values. */
  void write(Field field, int limit, List<Span> spans, JsonOutput out) {
    out.raw("[");
    List<Tally.Entry> commonest = limit == 0 ? List.of() : commonest(field, limit, spans);
    for (int i = 0; i < commonest.size(); i++) {
      out.commaUnlessFirst(i).raw("{\"value\":").string(commonest.get(i).value().utf8ToString());
      out.raw(",\"count\":").number(commonest.get(i).count()).raw("}");
      out.requireRoom();
    }
    out.raw("]");
  }

  /** Counts codes, and then the values of just those groups that may hold one of the commonest. */
  private List<Tally.Entry> commonest(Field field, int limit, List<Span> spans) {
    Groups groups = new Groups(field);
    int[][] kept = new int[spans.size()][];
    Arrays.setAll(kept, i -> countCodes(spans.get(i), field, groups));
    List<Tally.Entry> entries = new ArrayList<>();
    for (Groups.Bar bar = groups.guessBar(limit); ; ) {
      CodeIndex hashed = new CodeIndex();
      groups.take(
          bar,
          group -> {
            if (ValueCode.isExact(groups.code(group))) {
              ValueCode.value(groups.code(group), batch.value);
              entries.add(new Tally.Entry(batch.value.toBytesRef(), groups.count(group)));
            } else {
              hashed.add(groups.code(group));
            }
          });
      if (hashed.size() > 0) {
        Tally tally = new Tally(field);
        for (int i = 0; i < kept.length; i++) {
          if (kept[i].length > 0) {
            addValues(kept[i], spans.get(i).matches().segment().keywords(field), hashed, tally);
          } else {
            countValues(spans.get(i), field, hashed, tally);
          }
        }
        entries.addAll(tally.commonest(limit));
      }
      Collections.sort(entries);
      entries.subList(Math.min(limit, entries.size()), entries.size()).clear();
      if (hashed.size() == 0) {
        return entries;
      }
      // If a group fell apart, the true bar is lower than the guess.
      Tally.Entry worst = entries.getLast();
      bar =
          entries.size() < limit
              ? Groups.Bar.NONE
              : new Groups.Bar(worst.count(), ValueCode.of(worst.value()));
    }
  }

  /** Returns the count of each ordinal if the segment has few values, and otherwise nothing. */
  private int[] countCodes(Span span, Field field, Groups groups) {
    KeywordColumn column = span.matches().segment().keywords(field);
    boolean isFew = column.valueCount() <= FEW_VALUES;
    int[] byOrdinal = isFew ? new int[column.valueCount()] : NONE;
    long seen = 0;
    for (int next = span.matches().plan.start(); next < span.end(); ) {
      next = gather(span, next, column);
      int[] found = ordinals.ints();
      seen += ordinals.length();
      // A counter for each of the segment's values pays once there are about as many matches.
      if (byOrdinal.length == 0 && seen > column.valueCount() / 4) {
        byOrdinal = new int[column.valueCount()];
      }
      if (byOrdinal.length > 0) {
        for (int i = 0; i < ordinals.length(); i++) {
          byOrdinal[found[i]]++;
        }
      } else {
        long[] codes = batch.codes(column, found, ordinals.length());
        for (int i = 0; i < ordinals.length(); i++) {
          groups.add(codes[i], 1);
        }
      }
    }
    addCounts(byOrdinal, column, groups);
    return isFew ? byOrdinal : NONE;
  }

  private void addCounts(int[] byOrdinal, KeywordColumn column, Groups groups) {
    int[] counted = batch.docs;
    for (int ordinal = 0; ordinal < byOrdinal.length; ) {
      int count = 0;
      for (; ordinal < byOrdinal.length && count < DocBatch.CAPACITY; ordinal++) {
        counted[count] = ordinal;
        count += Integer.signum(byOrdinal[ordinal]);
      }
      long[] codes = batch.codes(column, counted, count);
      for (int i = 0; i < count; i++) {
        groups.add(codes[i], byOrdinal[counted[i]]);
      }
    }
  }

  private void addValues(int[] byOrdinal, KeywordColumn column, CodeIndex wanted, Tally tally) {
    for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
      batch.docs[ordinal] = ordinal;
    }
    long[] codes = batch.codes(column, batch.docs, byOrdinal.length);
    for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
      if (byOrdinal[ordinal] > 0 && wanted.find(codes[ordinal]) != CodeIndex.ABSENT) {
        column.value(ordinal, batch.value);
        tally.add(batch.value.get(), byOrdinal[ordinal]);
      }
    }
  }

  private void countValues(Span span, Field field, CodeIndex wanted, Tally tally) {
    Segment segment = span.matches().segment();
    KeywordColumn column = segment.keywords(field);
    for (int next = span.matches().plan.start(); next < span.end(); ) {
      next = gather(span, next, column);
      int[] sorted = ordinals.ints();
      long[] codes = batch.codes(column, sorted, ordinals.length());
      int length = 0;
      for (int i = 0; i < ordinals.length(); i++) {
        sorted[length] = sorted[i];
        length += wanted.find(codes[i]) == CodeIndex.ABSENT ? 0 : 1;
      }
      // Sorted, equal ordinals form a run, whose value is fetched once.
      Arrays.sort(sorted, 0, length);
      Prefetcher.values(segment, column, sorted, length);
      for (int first = 0, i = 1; i <= length; i++) {
        if (i == length || sorted[i] != sorted[first]) {
          column.value(sorted[first], batch.value);
          tally.add(batch.value.get(), i - first);
          first = i;
        }
      }
    }
  }

  /** Takes the ordinals of a batch of matches, and returns where the next batch starts. */
  private int gather(Span span, int from, KeywordColumn column) {
    int next = span.matches().read(from, span.end(), DocBatch.CAPACITY, batch);
    column.gather(batch.docs, batch.count, ordinals);
    return next;
  }
}
