package tessera.cluster;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Message.HandOver;
import tessera.cluster.env.Message.Leaving;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.post.Parts;
import tessera.cluster.post.Post;

/**
 * Takes a node that is about to stop out of the group, so that its going costs no write any time.
 * None of this is needed for safety: a node may stop at any moment. On the loop.
 */
final class Departure {
  private static final Logger LOG = LoggerFactory.getLogger(Departure.class);
  private static final Duration PATIENCE = Duration.ofSeconds(6);
  private static final Duration POLL = Duration.ofMillis(400);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(50);

  /** The group, and enough others to find a new standby among. */
  private static final int MOST_ASKED = 8;

  private final Parts parts;
  private final Self self;
  private final Supplier<Post> post;
  private final CompletableFuture<Boolean> result;
  private final long since;

  /** The result is whether the node is out of the group. */
  Departure(Parts parts, Supplier<Post> post, CompletableFuture<Boolean> result) {
    this.parts = parts;
    this.self = parts.self();
    this.post = post;
    this.result = result;
    this.since = self.now();
  }

  void step() {
    self.noteLeaving(self.member());
    List<Member> asked = self.others().limit(MOST_ASKED).toList();
    asked.forEach(node -> self.send(node, new Leaving()));
    if (!isNeeded()) {
      result.complete(true);
    } else {
      parts.polls().ask(asked, POLL, opinions -> polled(asked, opinions));
    }
  }

  private boolean isNeeded() {
    Roster roster = self.roster();
    return roster.members().contains(self.member()) || self.member().equals(roster.claimant());
  }

  private void polled(List<Member> asked, Map<Member, Opinion> opinions) {
    List<Member> staying = Opinion.witnesses(opinions);
    long merelyLate =
        asked.stream()
            .filter(node -> !opinions.containsKey(node) && !self.isUnreachable(node))
            .count();
    if (staying.size() + merelyLate < 2
        || !parts.coordination().isInTouch()
        || self.passed(PATIENCE, since)) {
      if (isNeeded()) {
        LOG.warn("Stopping as a member of the group, since no other group can be formed just now");
      }
      result.complete(!isNeeded());
      return;
    }
    self.roster().standbys().stream()
        .filter(standby -> staying.size() >= 2 && staying.contains(standby) && post.get().leads())
        .min(
            Comparator.comparing(
                standby -> Objects.requireNonNull(opinions.get(standby)).shortOfDisk()))
        .ifPresent(successor -> post.get().onMessage(self.member(), new HandOver(successor)));
    self.loop().schedule(BETWEEN_POLLS, this::step);
  }
}
