package tessera.store.config;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import tessera.index.ranking.EntryKind;

/**
 * The presets, models and rules in a {@link Config}.
 *
 * @param entries what a {@link tessera.index.ranking.Ranking} takes
 * @param since the first snapshot that had them
 */
public record StoredRanking(NavigableMap<String, String> entries, long since) {
  public static final StoredRanking NONE = new StoredRanking(new TreeMap<>(), 0);

  public StoredRanking {
    entries = Collections.unmodifiableNavigableMap(new TreeMap<>(entries));
  }

  public long sizeBytes() {
    return EntryKind.bytesOf(entries);
  }
}
