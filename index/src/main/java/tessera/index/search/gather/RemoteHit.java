package tessera.index.search.gather;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Ranked;
import tessera.index.search.page.IndexHits;
import tessera.index.search.page.SortedHit;
import tessera.index.search.relevance.Score;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.SortKey;

/**
 * A hit as its partition describes it.
 *
 * @param place by the keys of the request's {@code sort}
 * @param score without what depends on the other hits; null unless it was asked for
 * @param encodedValues those of the request's {@code distinct} field, as they lie in the reply
 */
record RemoteHit(
    SearchAfter place,
    @Nullable Score score,
    BytesRef encodedValues,
    @Nullable BytesRef spreadValue,
    int partition)
    implements Ranked {
  @Override
  public long rank() {
    return place.rank();
  }

  @Override
  public BytesRef id() {
    return place.id();
  }

  List<BytesRef> values(SearchRequest request) {
    return readValues(new MessageReader(encodedValues, () -> {}), request);
  }

  /** Describes the hit at an index. */
  static void write(
      List<SortedHit<Hit>> hits,
      int index,
      @Nullable Score score,
      IndexHits source,
      SearchRequest request,
      MessageWriter out) {
    writePlace(hits.get(index).place(0), out);
    if (score != null) {
      score.encode(out::signed);
    }
    out.list(request.distinct.isEmpty() ? List.of() : source.valuesOf(hits, index), out::bytes);
    if (request.spreadField().isPresent()) {
      out.optional(source.spreadValueOf(hits, index), out::bytes);
    }
  }

  /** Describes one that needs no values, as a group's member does. */
  static void writeBare(SearchAfter place, SearchRequest request, MessageWriter out) {
    writePlace(place, out);
    out.count(0);
    if (request.spreadField().isPresent()) {
      out.flag(false);
    }
  }

  static RemoteHit read(MessageReader in, SearchRequest request, boolean isScored, int partition) {
    return new RemoteHit(
        readPlace(in, request),
        isScored ? Score.decode(in::signed, request.relevance.orElseThrow()) : null,
        in.undecodedList(),
        request.spreadField().isPresent() ? in.optional(in::bytes) : null,
        partition);
  }

  static void writePlace(SearchAfter place, MessageWriter out) {
    for (SortKey key : place.keys()) {
      out.signed(key.value()).flag(key.lowerTier());
    }
    out.signed(place.rank()).bytes(place.id());
  }

  static SearchAfter readPlace(MessageReader in, SearchRequest request) {
    SortKey[] keys = new SortKey[request.sort.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = new SortKey(in.signed(), in.flag());
    }
    return new SearchAfter(0, Arrays.asList(keys), in.signed(), in.bytes());
  }

  static List<BytesRef> readValues(MessageReader in, SearchRequest request) {
    return readValues(in, request.distinct);
  }

  static List<BytesRef> readValues(MessageReader in, Optional<Field> field) {
    List<BytesRef> values = in.list(in::bytes);
    for (BytesRef value : values) {
      MalformedMessageException.unless(
          field.isPresent() && (!field.get().type().isNumeric() || value.length == Long.BYTES),
          "has a value that is not of its field");
    }
    return values;
  }
}
