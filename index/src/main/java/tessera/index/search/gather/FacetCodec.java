package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Attributes;
import tessera.index.search.facet.Bucket;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.facet.FacetResult;
import tessera.index.search.facet.FacetSample;
import tessera.index.search.facet.GroupedValues;
import tessera.index.search.facet.Histogram;
import tessera.index.search.facet.ValueLimit;
import tessera.index.search.request.Facet;

/** Writes and reads a {@link FacetPart} and its ask. */
final class FacetCodec {
  /** More than any catalogue has, and little enough that no sum overflows. */
  static final long MAX_COUNT = 1L << 44;

  private FacetCodec() {}

  static void write(FacetPart.Ask ask, MessageWriter out) {
    out.count(ask.most())
        .count(ask.sure())
        .count(ask.values().best() - 1)
        .count(ask.values().allUpTo());
  }

  static FacetPart.Ask readAsk(MessageReader in) {
    long most = in.count(MAX_COUNT);
    long sure = in.count(most);
    int best = 1 + in.smallCount(Integer.MAX_VALUE - 1);
    return new FacetPart.Ask(sure, most, new ValueLimit(best, in.smallCount(Integer.MAX_VALUE)));
  }

  static void write(FacetPart part, MessageWriter out) {
    out.count(part.counted().matchCount()).flag(!part.counted().facets().isEmpty());
    for (FacetResult result : part.counted().facets()) {
      switch (result) {
        case Histogram histogram -> histogram.encode(out::signed);
        case GroupedValues grouped -> out.list(grouped.pairs(), out::bytes);
        case FacetResult.Ranges(long[] counts) -> Arrays.stream(counts).forEach(out::count);
        case FacetResult.Values(List<Bucket> buckets, long unlisted) ->
            out.list(buckets, bucket -> out.bytes(bucket.value()).count(bucket.count()))
                .count(unlisted);
      }
    }
    write(part.sample(), out);
    out.flag(part.hasMore());
  }

  static void write(FacetSample sample, MessageWriter out) {
    out.list(sample.ids(), out::bytes);
    for (long rank : sample.ranks()) {
      out.signed(rank);
    }
    for (FacetSample.Column column : sample.columns()) {
      out.list(column.values(), out::bytes);
      write(column.slots(), out);
      write(column.lengths(), out);
    }
  }

  static FacetPart read(MessageReader in, List<Facet> facets) {
    long matchCount = in.count(MAX_COUNT);
    List<FacetResult> counted = new ArrayList<>(facets.size());
    if (in.flag()) {
      facets.forEach(facet -> counted.add(readResult(in, facet)));
    }
    return new FacetPart(new FacetCounts(counted, matchCount), readSample(in, facets), in.flag());
  }

  private static FacetResult readResult(MessageReader in, Facet facet) {
    if (facet.buckets() > 0) {
      return Histogram.decode(in::signed);
    }
    if (facet.isDerived()) {
      GroupedValues grouped = new GroupedValues(facet, HeapBudget.OF_THIS_JVM);
      in.list(values(in, facet)).forEach(grouped::add);
      return grouped;
    }
    if (facet.ranges().isEmpty()) {
      Supplier<BytesRef> values = values(in, facet);
      return new FacetResult.Values(
          in.list(() -> new Bucket(values.get(), in.count(MAX_COUNT))), in.count(MAX_COUNT));
    }
    long[] counts = new long[facet.ranges().size()];
    Arrays.setAll(counts, _ -> in.count(MAX_COUNT));
    return new FacetResult.Ranges(counts);
  }

  static FacetSample readSample(MessageReader in, List<Facet> facets) {
    List<BytesRef> ids = in.list(in::bytes);
    if (ids.isEmpty()) {
      return FacetSample.NONE;
    }
    long[] ranks = new long[ids.size()];
    for (int i = 0; i < ranks.length; i++) {
      ranks[i] = in.signed();
    }
    List<FacetSample.Column> columns = new ArrayList<>(facets.size());
    for (Facet facet : facets) {
      List<BytesRef> values = in.list(values(in, facet));
      int[] slots = readInts(in, (facet.ranges().isEmpty() ? values : facet.ranges()).size() - 1);
      int[] lengths = readInts(in, slots.length);
      MalformedMessageException.unless(
          lengths.length == ranks.length
              && Arrays.stream(lengths).asLongStream().sum() == slots.length,
          "has values for other matches than it lists");
      columns.add(new FacetSample.Column(values, lengths, slots));
    }
    return new FacetSample(ranks, ids, columns);
  }

  private static Supplier<BytesRef> values(MessageReader in, Facet facet) {
    int prefixBytes = Attributes.prefix(facet.field()).length;
    return () -> {
      BytesRef value = in.bytes();
      MalformedMessageException.unless(
          facet.buckets() > 0 ? value.length == Long.BYTES : value.length >= prefixBytes,
          "has a value of another facet");
      return value;
    };
  }

  private static void write(int[] values, MessageWriter out) {
    out.count(values.length);
    for (int value : values) {
      out.count(value);
    }
  }

  private static int[] readInts(MessageReader in, int max) {
    int[] values = new int[in.length()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.smallCount(max);
    }
    return values;
  }
}
