package tessera.index.search.request;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;

/**
 * The hits that earlier pages of a {@link Composition} have shown, and that a later page could meet
 * again. A cursor carries them, since in another snapshot nothing else tells which they were. Each
 * is 64 bits of its id's SHA-256, so that no seller can choose an id that hides another's.
 */
public final class ShownHits {
  public static final ShownHits NONE = new ShownHits(List.of());

  /** In the order in which they were shown. */
  private final List<Long> hashes;

  private final Map<Long, Integer> indexes;

  private ShownHits(List<Long> hashes) {
    this.hashes = hashes;
    indexes = HashMap.newHashMap(hashes.size());
    hashes.forEach(hash -> indexes.put(hash, indexes.size()));
  }

  public int size() {
    return hashes.size();
  }

  /** How many of these were shown before it, or -1 if it is none of them. */
  public int indexOf(BytesRef id) {
    return hashes.isEmpty() ? -1 : indexes.getOrDefault(hashOf(id, LocalDigest.sha256()), -1);
  }

  public ShownHits and(List<BytesRef> ids) {
    List<Long> all = new ArrayList<>(hashes);
    all.addAll(hashesOf(ids));
    return new ShownHits(all);
  }

  public ShownHits without(List<BytesRef> ids) {
    Map<Long, Integer> left = new HashMap<>(indexes);
    hashesOf(ids).forEach(left::remove);
    return new ShownHits(hashes.stream().filter(left::containsKey).toList());
  }

  int encodedBytes() {
    return Short.BYTES + Long.BYTES * hashes.size();
  }

  void writeTo(ByteBuffer out) {
    out.putShort((short) hashes.size());
    hashes.forEach(out::putLong);
  }

  static ShownHits readFrom(ByteBuffer in) {
    int count = in.getShort();
    RequestBody.require(count > 0 && in.remaining() > Long.BYTES * count, SearchAfter.NO_CURSOR);
    List<Long> hashes = new ArrayList<>(count);
    while (hashes.size() < count) {
      hashes.add(in.getLong());
    }
    return new ShownHits(hashes);
  }

  private static List<Long> hashesOf(List<BytesRef> ids) {
    MessageDigest sha = LocalDigest.sha256();
    return ids.stream().map(id -> hashOf(id, sha)).toList();
  }

  private static long hashOf(BytesRef id, MessageDigest sha) {
    sha.update(id.bytes, id.offset, id.length);
    return ByteBuffer.wrap(sha.digest()).getLong();
  }
}
