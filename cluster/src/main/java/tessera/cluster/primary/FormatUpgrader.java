package tessera.cluster.primary;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Member;
import tessera.cluster.role.NodeContext;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.write.StoreWriter;

/**
 * Raises the cluster's formats once every node reads newer ones. A node that is stopped counts
 * until an operator removes it, since it may come back with its old release. It asks the nodes only
 * while the primary itself reads newer ones, which is during a rollout.
 */
final class FormatUpgrader {
  private static final Logger LOG = LoggerFactory.getLogger(FormatUpgrader.class);
  private static final Duration POLL = Duration.ofSeconds(2);

  /** Time for a node to show that it does not work with the new release, and to go back. */
  private static final Duration STEADY = Duration.ofMinutes(1);

  private final NodeContext context;
  private final LocalNode self;
  private final StoreWriter writer;
  private final IntervalTimer polling;
  private final IntervalTimer complaints;
  private @Nullable Formats agreed;
  private long agreedAt;

  FormatUpgrader(NodeContext context, StoreWriter writer) {
    this.context = context;
    this.self = context.self();
    this.writer = writer;
    this.polling = new IntervalTimer(self, POLL.multipliedBy(5));
    this.complaints = new IntervalTimer(self, STEADY);
  }

  void tick() {
    if (polling.isDue() && isNewer(self.reads().newest())) {
      context.coordination().sightings(Set.of(self.name()), this::poll);
    }
  }

  private void poll(Optional<List<Sighting>> known) {
    if (known.isEmpty()) {
      agreed = null;
      return;
    }
    List<Member> asked =
        Stream.concat(self.others(), known.get().stream().map(Sighting::member).map(self::locate))
            .distinct()
            .toList();
    context.poller().ask(asked, POLL, nodeReports -> polled(asked, nodeReports));
  }

  private void polled(List<Member> asked, Map<Member, NodeReport> nodeReports) {
    Formats common =
        nodeReports.values().stream()
            .map(nodeReport -> nodeReport.reads().newest())
            .reduce(Formats::min)
            .orElseThrow();
    List<String> absent =
        asked.stream().filter(node -> !nodeReports.containsKey(node)).map(Member::name).toList();
    if (!absent.isEmpty() && isNewer(common) && complaints.isDue()) {
      LOG.warn("The formats wait for {}. Start them, or run `tessera remove` for each", absent);
    }
    if (!context.coordination().isInTouch()
        || !nodeReports.keySet().containsAll(asked)
        || !isNewer(common)) {
      agreed = null;
    } else if (!common.equals(agreed)) {
      agreed = common;
      agreedAt = self.now();
    } else if (self.passed(STEADY, agreedAt)) {
      LOG.info("Every node reads {}; moving on to them", common);
      writer.reconfigure(new ConfigChange.RaiseFormats(common), _ -> {});
    }
  }

  private boolean isNewer(Formats formats) {
    return self.store()
        .config()
        .map(Config::formats)
        .filter(used -> !used.max(formats).equals(used))
        .isPresent();
  }
}
