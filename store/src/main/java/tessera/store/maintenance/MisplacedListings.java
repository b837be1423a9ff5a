package tessera.store.maintenance;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.id.GroupId;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.segment.ForeignIds;
import tessera.store.segment.StoredSegment;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds and reports the listings that a builder of 0.4.0 has stored in the wrong partition. Only
 * their source knows whether they were deleted or replaced since, so they are not moved.
 *
 * <p>Each segment's ids are read once. The search ends when there are none, and none can be added.
 */
final class MisplacedListings {
  private static final Logger LOG = LoggerFactory.getLogger(MisplacedListings.class);
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final int MOST_LOGGED_IDS = 1000;

  private record Found(Map<PartId, int[]> positions, List<String> firstIds) {
    long count() {
      return positions.values().stream().mapToLong(each -> each.length).sum();
    }
  }

  private final StoreContext context;
  private Found found = new Found(Map.of(), List.of());
  private long dueNanos;
  private boolean isSearching;
  private boolean hasEnded;

  MisplacedListings(StoreContext context) {
    this.context = context;
    this.dueNanos = context.jobs().nanos();
  }

  long count() {
    return found.count();
  }

  /** Searches this state, if that is due. */
  void review(Manifest committed, GroupId group) {
    if (!group.isPartitioned() || !group.holdsListings() || !committed.isReadable()) {
      return;
    }
    if (hasEnded || isSearching || context.jobs().nanos() - dueNanos < 0) {
      return;
    }
    isSearching = true;
    Found before = found;
    List<StoredSegment> segments = committed.segments();
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            segments.stream().map(each -> each.extent().file()).toList(),
            () -> search(segments, group, before),
            now -> {
              hasEnded = now.count() == 0;
              finish(now);
            },
            failure -> {
              finish(before);
              context.absorb(failure);
            });
  }

  private void finish(Found now) {
    if (now.count() > 0 && now.count() != found.count()) {
      LOG.error(
          "{} listings here belong to other partitions; docs/partitions.md says how to mend them. The first ids: {}",
          now.count(),
          JsonMapper.shared().writeValueAsString(now.firstIds));
    }
    found = now;
    isSearching = false;
    dueNanos = context.jobs().nanos() + INTERVAL.toNanos();
  }

  private static Found search(List<StoredSegment> segments, GroupId group, Found before) {
    Map<PartId, int[]> positions = new HashMap<>();
    List<String> ids = new ArrayList<>();
    for (StoredSegment segment : segments) {
      int[] known = before.positions.get(segment.id());
      int[] live =
          known == null
              ? ForeignIds.positionsIn(segment, group)
              : IntStream.of(known).filter(segment.live()::isLive).toArray();
      positions.put(segment.id(), live);
      int[] logged = IntStream.of(live).limit(MOST_LOGGED_IDS - ids.size()).toArray();
      if (logged.length > 0) {
        ids.addAll(
            SegmentAccess.of(List.of(segment.live()), read -> idsAt(logged, read.getFirst())));
      }
    }
    return new Found(positions, ids);
  }

  private static List<String> idsAt(int[] positions, LiveSegment live) {
    List<String> ids = new ArrayList<>();
    BytesRefBuilder id = new BytesRefBuilder();
    for (int doc : positions) {
      live.segment().id(doc, id);
      ids.add(id.get().utf8ToString());
    }
    return ids;
  }
}
