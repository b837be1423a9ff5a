package tessera.index.search.request;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.Segment;

/**
 * Where a page or an export stopped. It means the same in any snapshot and any segments, since it
 * holds values and no doc. Encoded, big-endian:
 *
 * <pre>
 * byte  how many sort keys follow, negated if it has {@link ShownHits}
 * long  fingerprint of the query and its order
 *       if it has those: a short for their number, and a long for each
 *       for each of the last hit's sort keys:
 * long    its value
 * byte    1 if it was of the lower tier, else 0
 * long  its rank
 * rest  its id
 * </pre>
 */
public final class SearchAfter implements Comparable<SearchAfter> {
  static final String NO_CURSOR = "after: is not a cursor";

  private static final int FIXED_BYTES = 1 + 2 * Long.BYTES;
  private static final int KEY_BYTES = Long.BYTES + 1;

  private final long fingerprint;
  private final List<SortKey> keys;
  private final long rank;
  private final BytesRef id;
  private final @Nullable CursorSynonyms synonyms;
  private final ShownHits shown;

  public SearchAfter(long fingerprint, long key, boolean lowerTier, long rank, BytesRef id) {
    this(fingerprint, List.of(new SortKey(key, lowerTier)), rank, id);
  }

  public SearchAfter(long fingerprint, List<SortKey> keys, long rank, BytesRef id) {
    this(fingerprint, keys, rank, id, ShownHits.NONE);
  }

  public SearchAfter(
      long fingerprint, List<SortKey> keys, long rank, BytesRef id, ShownHits shown) {
    this.shown = shown;
    this.fingerprint = fingerprint;
    this.keys = keys;
    this.rank = rank;
    this.id = id;
    synonyms = null;
  }

  /** The same place, among the hits that some synonyms gave. */
  public SearchAfter(SearchAfter place, CursorSynonyms synonyms) {
    fingerprint = place.fingerprint;
    keys = place.keys;
    rank = place.rank;
    id = place.id;
    shown = place.shown;
    this.synonyms = synonyms;
  }

  /** Null for an export's place, and for one that was read back from {@link #encode}. */
  public @Nullable CursorSynonyms synonyms() {
    return synonyms;
  }

  /** For {@link SearchRequest#placeWithSynonyms}. */
  public byte[] encodeWithSynonyms() {
    return Objects.requireNonNull(synonyms).encodeBefore(encode());
  }

  public ShownHits shown() {
    return shown;
  }

  /**
   * At most 400 bytes and those of {@link #shown}, for the request's {@code place} method. The
   * caller adds a checksum.
   */
  public byte[] encode() {
    int shownBytes = shown.size() == 0 ? 0 : shown.encodedBytes();
    ByteBuffer out =
        ByteBuffer.allocate(FIXED_BYTES + shownBytes + KEY_BYTES * keys.size() + id.length);
    out.put((byte) (shownBytes == 0 ? keys.size() : -keys.size())).putLong(fingerprint);
    if (shownBytes > 0) {
      shown.writeTo(out);
    }
    for (SortKey key : keys) {
      out.putLong(key.value()).put((byte) (key.lowerTier() ? 1 : 0));
    }
    return out.putLong(rank).put(id.bytes, id.offset, id.length).array();
  }

  /** The fingerprint in what {@link #encode} gave. */
  static long fingerprintIn(byte[] encoded) {
    return encoded.length < FIXED_BYTES ? 0 : ByteBuffer.wrap(encoded).getLong(1);
  }

  static SearchAfter decode(byte[] encoded, long fingerprint, int keyCount) {
    ByteBuffer in = ByteBuffer.wrap(encoded);
    int givenCount = encoded.length == 0 ? 0 : Math.abs((int) in.get());
    RequestBody.require(
        givenCount > 0 && encoded.length > FIXED_BYTES + KEY_BYTES * givenCount, NO_CURSOR);
    RequestBody.require(
        in.getLong() == fingerprint && givenCount == keyCount,
        "after: is the cursor of another request; q, how it is matched, scope, filter, exclude,"
            + " what orders the hits, distinct and part must not change");
    ShownHits shown = encoded[0] < 0 ? ShownHits.readFrom(in) : ShownHits.NONE;
    RequestBody.require(in.remaining() > KEY_BYTES * keyCount + Long.BYTES, NO_CURSOR);
    List<SortKey> keys = new ArrayList<>(keyCount);
    while (keys.size() < keyCount) {
      keys.add(new SortKey(in.getLong(), in.get() != 0));
    }
    long rank = in.getLong();
    BytesRef id = new BytesRef(Arrays.copyOfRange(encoded, in.position(), encoded.length));
    return new SearchAfter(fingerprint, keys, rank, id, shown);
  }

  public List<SortKey> keys() {
    return keys;
  }

  public long rank() {
    return rank;
  }

  public BytesRef id() {
    return id;
  }

  public SortKey firstKey() {
    return keys.getFirst();
  }

  public long key() {
    return firstKey().value();
  }

  public boolean lowerTier() {
    return firstKey().lowerTier();
  }

  /**
   * A place as it is among the listings with one first key, in order of their other keys. Null
   * unless the place has that key.
   */
  public static @Nullable SearchAfter among(SortKey first, @Nullable SearchAfter place) {
    if (place == null || !place.firstKey().equals(first)) {
      return null;
    }
    List<SortKey> others = place.keys.subList(1, place.keys.size());
    return new SearchAfter(place.fingerprint, others, place.rank, place.id);
  }

  /** The first doc of a segment that comes after this place in rank order. */
  public int firstAfter(Segment segment) {
    return segment.firstAfter(rank, id);
  }

  /** The same, given that it lies between two docs, both included. */
  public int firstAfter(Segment segment, int least, int most) {
    return segment.firstAfter(rank, id, least, most);
  }

  /** Takes a place in the same order. */
  @Override
  public int compareTo(SearchAfter other) {
    int order = SortKey.compare(keys, other.keys);
    order = order != 0 ? order : Long.compare(other.rank, rank);
    return order != 0 ? order : id.compareTo(other.id);
  }
}
