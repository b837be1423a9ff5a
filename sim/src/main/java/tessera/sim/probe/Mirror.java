package tessera.sim.probe;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import tessera.index.listing.Partitioner;
import tessera.index.search.request.ExportRequest;
import tessera.sim.world.Violation;
import tessera.store.changes.ChangeScan;
import tessera.store.changes.ChangeScan.Change;
import tessera.store.id.GroupId;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** What a consumer of the feed of changes has of one partition: a request's matches, by id. */
public record Mirror(JsonNode request, Token token, Map<String, JsonNode> listings) {
  /** By a whole export. */
  public static Mirror of(Snapshot snapshot, JsonNode request) {
    Map<String, JsonNode> listings = new HashMap<>();
    Reader.take(Reader.export(snapshot.index(), request, null), Integer.MAX_VALUE)
        .forEach(listing -> listings.put(listing.path("id").stringValue(), listing));
    return new Mirror(request, snapshot.token(), listings);
  }

  /** What it has of one partition. */
  public Mirror shareOf(GroupId group) {
    Map<String, JsonNode> own = new HashMap<>(listings);
    own.keySet().removeIf(id -> !isIn(group, id));
    return new Mirror(request, token, own);
  }

  /** As {@link #checkChangesUpTo(Snapshot)}, and none may be of another partition's listing. */
  public List<Change> checkChangesUpTo(Snapshot later, GroupId group) {
    List<Change> changes = checkChangesUpTo(later);
    if (!changes.stream().allMatch(change -> isIn(group, change.id().utf8ToString()))) {
      throw new Violation("the changes of %s name another partition's listing", group);
    }
    return changes;
  }

  private static boolean isIn(GroupId group, String id) {
    return Partitioner.partitionOf(id, group.partitions()) == group.partition();
  }

  /**
   * Gives the changes up to a later snapshot, and throws a violation unless applying them gives its
   * whole export. Passes on the refusal if they are not known.
   */
  public List<Change> checkChangesUpTo(Snapshot later) {
    var scan =
        new ChangeScan(
            later.manifest().orElseThrow().changes(),
            later.config(),
            later.index(),
            ExportRequest.parse(request, later.index().schema()),
            token.seq(),
            new BytesRef());
    List<Change> changes = new ArrayList<>();
    while (!scan.isDone()) {
      changes.addAll(scan.step());
    }
    Map<String, JsonNode> applied = new HashMap<>(listings);
    for (Change change : changes) {
      BytesRef listing = change.listing();
      applied.compute(
          change.id().utf8ToString(),
          (_, _) -> listing == null ? null : Json.parse(listing.utf8ToString()));
    }
    Map<String, JsonNode> whole = of(later, request).listings;
    List<String> wrong =
        Stream.concat(applied.keySet().stream(), whole.keySet().stream())
            .filter(id -> !Objects.equals(applied.get(id), whole.get(id)))
            .distinct()
            .toList();
    if (!wrong.isEmpty()) {
      throw new Violation("the changes from %s to %s leave out %s", token, later.token(), wrong);
    }
    return changes;
  }
}
