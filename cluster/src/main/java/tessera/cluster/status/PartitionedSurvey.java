package tessera.cluster.status;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.ClusterStatus.Entry;
import tessera.cluster.api.ClusterStatus.GroupSummary;
import tessera.cluster.api.ClusterStatus.Missing;
import tessera.cluster.api.ClusterStatus.Tolerance;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Leader;
import tessera.cluster.role.NodeContext;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

/** Finds out how all of a cluster's groups stand. Each is surveyed by one of its own nodes. */
public final class PartitionedSurvey {
  private final NodeContext context;
  private final ClusterSurvey own;
  private final GroupRequests requests;

  /** The coordinators' last word, which must do for a silent group while they do not answer. */
  private List<Sighting> sightings = List.of();

  private long sightedNanos;

  public PartitionedSurvey(NodeContext context, ClusterSurvey own, GroupRequests requests) {
    this.context = context;
    this.own = own;
    this.requests = requests;
  }

  public void take(Consumer<ClusterStatus> done) {
    List<CompletableFuture<ClusterStatus>> groups =
        context.self().group().allGroups().stream().map(this::survey).toList();
    var _ =
        CompletableFuture.allOf(groups.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () -> done.accept(combine(groups.stream().map(CompletableFuture::join).toList())));
  }

  private CompletableFuture<ClusterStatus> survey(GroupId group) {
    var result = new CompletableFuture<ClusterStatus>();
    if (group.equals(context.self().group())) {
      own.take(result::complete);
    } else {
      requests.survey(
          group,
          answer ->
              answer.ifPresentOrElse(
                  surveyed -> result.complete(surveyed.status()),
                  () ->
                      context
                          .coordination()
                          .coordinator()
                          .sightings(Set.of(), known -> result.complete(silent(group, known)))));
    }
    return result;
  }

  private ClusterStatus silent(GroupId group, Optional<List<Sighting>> news) {
    long nowNanos = context.self().loop().elapsedNanos();
    if (news.isPresent()) {
      sightings = news.get();
      sightedNanos = nowNanos;
    }
    Map<String, Entry> nodes = new TreeMap<>();
    Map<String, Duration> lastHeard = new HashMap<>();
    context
        .self()
        .directory()
        .members(group)
        .forEach(node -> nodes.put(node.name(), ClusterSurvey.silent(node)));
    for (Sighting sighting : sightings) {
      if (sighting.member().group().equals(group)) {
        nodes.put(sighting.member().name(), ClusterSurvey.silent(sighting.member()));
        lastHeard.put(sighting.member().name(), sighting.age().plusNanos(nowNanos - sightedNanos));
      }
    }
    List<String> names = List.copyOf(nodes.keySet());
    return new ClusterStatus(
        context.self().directory().leader(group).map(Leader::epoch).orElse(Epoch.NONE),
        null,
        nodes.isEmpty() ? "no node has joined" : "no node answers " + context.self().name(),
        Tolerance.NONE,
        names,
        null,
        List.copyOf(nodes.values()),
        names.stream().map(name -> new Missing(name, lastHeard.get(name))).toList(),
        List.of(),
        List.of(new GroupSummary(group, Epoch.NONE, null, null, names)));
  }

  /** The primary's group comes first. The cluster can fail over only if every group can. */
  private ClusterStatus combine(List<ClusterStatus> groups) {
    ClusterStatus first = groups.getFirst();
    GroupId ownGroup = context.self().group();
    ClusterStatus ofOwnGroup = groups.get(ownGroup.allGroups().indexOf(ownGroup));
    String obstacle =
        groups.stream()
            .filter(group -> !group.canFailOver())
            // A group without a leader stops all the others from serving.
            .sorted(Comparator.comparing(group -> group.primary() != null))
            .map(
                group ->
                    "in %s, %s"
                        .formatted(group.groups().getFirst().id(), group.cannotFailOverBecause()))
            .findFirst()
            .orElse(null);
    return new ClusterStatus(
        first.epoch(),
        first.primary(),
        obstacle,
        groups.stream().map(ClusterStatus::tolerance).reduce(Tolerance::weakest).orElseThrow(),
        concat(groups, ClusterStatus::waitingFor),
        ofOwnGroup.formats(),
        concat(groups, ClusterStatus::nodes),
        concat(groups, ClusterStatus::missing),
        ofOwnGroup.coordinators(),
        concat(groups, ClusterStatus::groups));
  }

  private static <T> List<T> concat(
      List<ClusterStatus> groups, Function<ClusterStatus, List<T>> part) {
    return groups.stream().map(part).flatMap(List::stream).toList();
  }
}
