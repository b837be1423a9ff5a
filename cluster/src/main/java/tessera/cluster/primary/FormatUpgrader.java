package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.env.ClusterLeases;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Member;
import tessera.cluster.role.NodeContext;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.follow.KnownCluster;
import tessera.store.write.StoreWriter;

/**
 * Raises the cluster's formats once every node of every group reads newer ones. A node that is
 * stopped counts until an operator removes it, since it may come back with its old release. It asks
 * the nodes only while the primary itself reads newer ones, which is during a rollout.
 *
 * <p>Followers copy the formats, so an owner also waits for every other cluster of its history. A
 * follower only reports what its nodes read.
 */
final class FormatUpgrader {
  private static final Logger LOG = LoggerFactory.getLogger(FormatUpgrader.class);
  private static final Duration POLL = Duration.ofSeconds(10);

  /** Time for a node to show that it does not work with the new release, and to go back. */
  private static final Duration STEADY = Duration.ofMinutes(1);

  private final NodeContext context;
  private final LocalNode self;
  private final StoreWriter writer;
  private final Consumer<Consumer<ClusterStatus>> survey;
  private final IntervalTimer polling;
  private final IntervalTimer complaints;
  private @Nullable Formats agreed;
  private long agreedAt;

  FormatUpgrader(
      NodeContext context, StoreWriter writer, Consumer<Consumer<ClusterStatus>> survey) {
    this.context = context;
    this.self = context.self();
    this.writer = writer;
    this.survey = survey;
    this.polling = new IntervalTimer(self, POLL);
    this.complaints = new IntervalTimer(self, STEADY);
    self.clusterLeases().setOwnReaders(Optional.empty());
  }

  void tick() {
    if (self.group().ordersWrites() && polling.isDue() && isNewer(self.reads().newest())) {
      context.coordination().coordinator().sightings(Set.of(self.name()), this::poll);
    }
  }

  /** A survey leaves out the stopped nodes of a group that cannot reach the coordinators. */
  private void poll(Optional<List<Sighting>> known) {
    if (known.isEmpty()) {
      agreed = null;
      self.clusterLeases().setOwnReaders(Optional.empty());
      return;
    }
    survey.accept(status -> polled(known.get(), status));
  }

  private void polled(List<Sighting> known, ClusterStatus status) {
    Map<String, Formats> read = new HashMap<>();
    for (ClusterStatus.Entry node : status.nodes()) {
      if (node.reads() != null) {
        read.merge(node.name(), node.reads().newest(), Formats::min);
      }
    }
    Formats common = read.values().stream().reduce(self.reads().newest(), Formats::min);
    List<String> absent =
        Stream.concat(
                known.stream().map(each -> each.member().name()),
                status.nodes().stream().map(ClusterStatus.Entry::name))
            .distinct()
            .filter(name -> !read.containsKey(name))
            .toList();
    if (!absent.isEmpty() && isNewer(common) && complaints.isDue()) {
      LOG.warn("The formats wait for {}. Start them, or run `tessera remove` for each", absent);
    }
    boolean isReadHere = context.coordination().isInTouch() && absent.isEmpty() && isNewer(common);
    self.clusterLeases()
        .setOwnReaders(
            isReadHere ? Optional.of(new ClusterLeases.Readers(common, runs())) : Optional.empty());
    if (!isReadHere || self.follows() || !isReadElsewhere(common)) {
      agreed = null;
    } else if (!common.equals(agreed)) {
      agreed = common;
      agreedAt = self.now();
    } else if (self.passed(STEADY, agreedAt)) {
      LOG.info("Every node reads {}; moving on to them", common);
      writer.reconfigure(new ConfigChange.RaiseFormats(common), _ -> {});
    }
  }

  private Set<Member> runs() {
    return Stream.of(
            self.others(), self.directory().allMembers().stream(), Stream.of(self.member()))
        .flatMap(nodes -> nodes)
        .collect(Collectors.toSet());
  }

  private boolean isReadElsewhere(Formats formats) {
    ClusterLeases leases = self.clusterLeases();
    List<Long> awaited =
        leases.ofThisHistory().stream()
            .map(KnownCluster::clusterId)
            .filter(
                id ->
                    leases
                        .formatsReadBy(id)
                        .filter(read -> read.max(formats).equals(read))
                        .isEmpty())
            .toList();
    if (!awaited.isEmpty() && complaints.isDue()) {
      LOG.warn(
          "The formats wait for the clusters {}. Upgrade them, or stop each and run `tessera remove --cluster`",
          awaited);
    }
    return awaited.isEmpty();
  }

  private boolean isNewer(Formats formats) {
    return self.store()
        .config()
        .map(Config::formats)
        .filter(used -> !used.max(formats).equals(used))
        .isPresent();
  }
}
