package tessera.cluster.fresh;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import tessera.store.env.Loop;

/** When this node's recent questions were sent, so that an answer is dated by its question. */
public final class SentTimes {
  private static final int REMEMBERED = 256;

  private final Loop loop;
  private final LinkedHashMap<Long, Long> sentAtNanos = new LinkedHashMap<>();

  public SentTimes(Loop loop) {
    this.loop = loop;
  }

  /** Notes that a question is about to be sent. No id may be used twice. */
  public long stamp(long id) {
    sentAtNanos.put(id, loop.elapsedNanos());
    if (sentAtNanos.size() > REMEMBERED) {
      sentAtNanos.pollFirstEntry();
    }
    return id;
  }

  /** When a question was sent, on the elapsed clock, unless it is forgotten or never was. */
  public OptionalLong sentAtNanos(long id) {
    Long sent = sentAtNanos.get(id);
    return sent == null ? OptionalLong.empty() : OptionalLong.of(sent);
  }

  /** How long ago a question was sent, unless it is forgotten or never was. */
  public OptionalLong ageNanos(long id) {
    Long sent = sentAtNanos.get(id);
    return sent == null ? OptionalLong.empty() : OptionalLong.of(loop.elapsedNanos() - sent);
  }
}
