package tessera.store.keys;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.id.Epoch;

/**
 * The recoveries and restores that may have given up writes with their keys, oldest first. All
 * times are served ones.
 */
public record KeyLosses(List<Loss> all) {
  public static final KeyLosses NONE = new KeyLosses(List.of());

  /**
   * One of them.
   *
   * @param sharedBeforeMillis the history that was given up had all runs of keys that are older
   *     than this, so it applied no batch that one of them refuses. It is 0 if nothing shows that.
   * @param epoch the one that it opened, if any run is shared
   */
  public record Loss(long atMillis, long sharedBeforeMillis, Epoch epoch) {}

  public KeyLosses {
    all = List.copyOf(all);
  }

  /** A loss that shares no run. It makes all before it irrelevant. */
  public static KeyLosses at(long millis) {
    return new KeyLosses(List.of(new Loss(millis, 0, Epoch.NONE)));
  }

  public static KeyLosses at(OptionalLong millis) {
    return millis.isPresent() ? at(millis.getAsLong()) : NONE;
  }

  public KeyLosses and(long atMillis, long sharedBeforeMillis, Epoch epoch) {
    if (sharedBeforeMillis == 0) {
      return at(atMillis);
    }
    var last = new Loss(Math.max(atMillis, sharedBeforeMillis), sharedBeforeMillis, epoch);
    Stream<Loss> earlier = all.stream().filter(each -> matters(each, atMillis));
    return new KeyLosses(Stream.concat(earlier, Stream.of(last)).toList());
  }

  /** The same, if the last loss was not complete until this time. */
  public KeyLosses withLastAt(long millis) {
    Loss last = all.getLast();
    return new KeyLosses(all.subList(0, all.size() - 1))
        .and(millis, last.sharedBeforeMillis, last.epoch);
  }

  public Epoch lastEpoch() {
    return all.isEmpty() ? Epoch.NONE : all.getLast().epoch;
  }

  public OptionalLong lastAtMillis() {
    return all.isEmpty() ? OptionalLong.empty() : OptionalLong.of(all.getLast().atMillis);
  }

  /**
   * No new run may be older than this, and a merge with a newer one would hide an old one's age.
   */
  public long sharedBeforeMillis() {
    return all.stream().mapToLong(Loss::sharedBeforeMillis).max().orElse(0);
  }

  /**
   * For how long no batch can have been applied and given up, if its key has a refusal in a run of
   * this age. Empty if that is for longer than a key lasts.
   */
  public OptionalLong keptMillis(long runsNewestMillis, long nowMillis) {
    return all.stream()
        .filter(each -> runsNewestMillis >= each.sharedBeforeMillis && matters(each, nowMillis))
        .mapToLong(each -> Math.max(0, nowMillis - each.atMillis))
        .min();
  }

  public void write(DataOutput out) throws IOException {
    out.writeVInt(all.size());
    for (Loss loss : all) {
      out.writeVLong(loss.atMillis);
      out.writeVLong(loss.sharedBeforeMillis);
      out.writeVLong(loss.epoch.value());
    }
  }

  public static KeyLosses read(DataInput in) throws IOException {
    List<Loss> all = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      all.add(new Loss(in.readVLong(), in.readVLong(), new Epoch(in.readVLong())));
    }
    return new KeyLosses(all);
  }

  private static boolean matters(Loss loss, long nowMillis) {
    return nowMillis - loss.atMillis <= KeyRun.LIFETIME.toMillis();
  }
}
