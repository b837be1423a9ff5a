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
import tessera.cluster.env.Coordinator.Sighting;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.cluster.post.Parts;
import tessera.store.Config;
import tessera.store.ConfigChange;
import tessera.store.Formats;
import tessera.store.write.Writer;

/**
 * Raises the cluster's formats once every node reads newer ones. A node that is stopped counts
 * until an operator removes it, since it may come back with its old release. It asks the nodes only
 * while the primary itself reads newer ones, which is during a rollout.
 */
final class FormatChoice {
  private static final Logger LOG = LoggerFactory.getLogger(FormatChoice.class);
  private static final Duration POLL = Duration.ofSeconds(2);

  /** Time for a node to show that it does not work with the new release, and to go back. */
  private static final Duration STEADY = Duration.ofMinutes(1);

  private final Parts parts;
  private final Self self;
  private final Writer writer;
  private final Pace polling;
  private final Pace complaints;
  private @Nullable Formats agreed;
  private long agreedAt;

  FormatChoice(Parts parts, Writer writer) {
    this.parts = parts;
    this.self = parts.self();
    this.writer = writer;
    this.polling = new Pace(self, POLL.multipliedBy(5));
    this.complaints = new Pace(self, STEADY);
  }

  void tick() {
    if (polling.isDue() && isNewer(self.reads().newest())) {
      parts.coordination().coordinator().sightings(Set.of(self.name()), this::poll);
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
    parts.polls().ask(asked, POLL, opinions -> polled(asked, opinions));
  }

  private void polled(List<Member> asked, Map<Member, Opinion> opinions) {
    Formats common =
        opinions.values().stream()
            .map(opinion -> opinion.reads().newest())
            .reduce(Formats::min)
            .orElseThrow();
    List<String> absent =
        asked.stream().filter(node -> !opinions.containsKey(node)).map(Member::name).toList();
    if (!absent.isEmpty() && isNewer(common) && complaints.isDue()) {
      LOG.warn("The formats wait for {}. Start them, or run `tessera remove` for each", absent);
    }
    if (!parts.coordination().isInTouch()
        || !opinions.keySet().containsAll(asked)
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
