package tessera.store.identity;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;

/**
 * A value that only rises within one scope, such as a cluster or an epoch, and is absent in any
 * other. It lies twice in the file {@code identity}, as its scope and then the numbers by which it
 * is compared. Any thread may read it, and one at a time raise it.
 */
final class DurableMaximum<T> {
  /** Where and how one is kept. */
  record Place<T>(
      HeaderFormat format,
      List<Integer> offsets,
      Function<T, long[]> encoder,
      Function<long[], T> decoder) {
    static Place<Long> ofNumber(HeaderFormat format, List<Integer> offsets) {
      return new Place<>(format, offsets, value -> new long[] {value}, numbers -> numbers[0]);
    }
  }

  private record Scoped<T>(long scope, Optional<T> value) {}

  private final Disk.File file;
  private final FileSyncer syncer;
  private final Place<T> place;
  private volatile @Nullable Scoped<T> saved;

  DurableMaximum(Disk.File file, FileSyncer syncer, Place<T> place, long scope) {
    this.file = file;
    this.syncer = syncer;
    this.place = place;
    // Writing it back repairs a bad copy, and saves what a kill or a failed sync left cached.
    place.offsets.stream()
        .flatMap(offset -> place.format.decodeAt(file, offset).stream())
        .filter(found -> found[0] == scope)
        .map(found -> Arrays.copyOfRange(found, 1, found.length))
        .max(Arrays::compare)
        .ifPresent(found -> raiseEvenIfFull(scope, place.decoder.apply(found)));
  }

  /** If a copy finds no room the value still stands, since the node must run to free some. */
  void raiseEvenIfFull(long scope, T value) {
    try {
      raise(scope, value);
    } catch (DiskFullException full) {
      syncer.run();
      saved = new Scoped<>(scope, Optional.of(value));
    }
  }

  Optional<T> valueIn(long scope) {
    Scoped<T> now = saved;
    return now != null && now.scope == scope ? now.value : Optional.empty();
  }

  /** Durably, unless it is as high. */
  void raise(long scope, T value) {
    long[] numbers = place.encoder.apply(value);
    if (valueIn(scope)
        .map(place.encoder)
        .filter(it -> Arrays.compare(it, numbers) >= 0)
        .isEmpty()) {
      long[] stamp = new long[numbers.length + 1];
      stamp[0] = scope;
      System.arraycopy(numbers, 0, stamp, 1, numbers.length);
      for (int offset : place.offsets) {
        BadSectors.overwrite(file, offset, place.format.encode(stamp));
        syncer.run();
      }
      saved = new Scoped<>(scope, Optional.of(value));
    }
  }
}
