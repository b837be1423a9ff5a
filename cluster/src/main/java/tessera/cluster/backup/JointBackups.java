package tessera.cluster.backup;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.BackupService;
import tessera.cluster.api.BackupService.Started;
import tessera.cluster.env.BackupMessage;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.index.Refusal;
import tessera.store.checkpoint.GroupImages;
import tessera.store.id.GroupId;

/**
 * The backups of a partitioned cluster that were begun at this node. A node of the primary's group
 * holds its newest image, and then a node of each partition holds that of the same round. So the
 * idempotency keys are those of just the writes that the backup has. The client sees one backup,
 * whose reads are passed on. Belongs to the loop.
 *
 * <p>A best-effort backup, of any cluster, has the best log of each group instead. Those may end at
 * different rounds, and the restore aligns them.
 */
final class JointBackups {
  private static final Duration UNTIL_HEARD = Duration.ofSeconds(1);
  private static final Duration UNTIL_HELD = Timeouts.DEFAULT.backup().untilHeld();
  private static final Duration POLL = Duration.ofSeconds(3);
  private static final Duration RENEWAL = Timeouts.DEFAULT.backup().renewal();

  private final LocalNode self;
  private final BackupService holders;
  private final NodePoller poller;
  private final BooleanSupplier knowsAllNodes;
  private final Map<Long, Joint> held = new HashMap<>();
  private final Map<Long, Ask> asked = new HashMap<>();

  /** One group's nodes, which are asked in turn. */
  private static final class Ask {
    final Joint joint;
    final GroupId group;
    final Deque<Member> untried;
    boolean isHeard;

    Ask(Joint joint, GroupId group, List<Member> nodes) {
      this.joint = joint;
      this.group = group;
      this.untried = new ArrayDeque<>(nodes);
    }
  }

  private static final class Joint {
    final CompletableFuture<Started> result = new CompletableFuture<>();

    /** By partition, and so the primary's group's first. */
    final NavigableMap<Integer, Started> images = new TreeMap<>();

    /** Only a best-effort backup has them. */
    @Nullable BestLogs bestLogs;

    long usedAt;

    boolean isOfOneSnapshotWith(Started image) {
      return bestLogs != null
          || images.values().stream()
              .allMatch(own -> own.contents().snapshot().equals(image.contents().snapshot()));
    }
  }

  JointBackups(
      LocalNode self, BackupService holders, NodePoller poller, BooleanSupplier knowsAllNodes) {
    this.knowsAllNodes = knowsAllNodes;
    this.self = self;
    this.holders = holders;
    this.poller = poller;
  }

  /** Any thread. */
  CompletableFuture<Started> start() {
    Joint joint = new Joint();
    self.loop().execute(() -> ask(joint, self.group().primaryGroup()));
    return joint.result;
  }

  /** Any thread. */
  CompletableFuture<Started> startBestEffort() {
    Joint joint = new Joint();
    self.loop().execute(() -> findBestLogs(joint));
    return joint.result;
  }

  boolean holds(long number) {
    return held.containsKey(number);
  }

  void read(BackupMessage.AskBackup ask, Consumer<byte[]> done, Consumer<Refusal> refused) {
    Joint joint = Objects.requireNonNull(held.get(ask.backup()));
    joint.usedAt = self.now();
    var name = GroupImages.Name.parse(ask.file());
    Started image = joint.images.get(name.partition());
    if (image == null) {
      refused.accept(Refusal.Code.NOT_FOUND.because("the backup has no such file"));
      return;
    }
    var _ =
        holders
            .read(image.id(), name.own(), ask.offset(), ask.length(), ask.digest())
            .whenCompleteAsync(
                (bytes, failure) -> {
                  if (failure == null) {
                    done.accept(bytes);
                  } else {
                    refused.accept(refusalOf(failure));
                  }
                },
                self.loop()::execute);
  }

  void release(long number) {
    Optional.ofNullable(held.remove(number)).ifPresent(this::letGo);
  }

  void onAnswer(Member from, Message answer) {
    if (answer instanceof BackupMessage.HoldingBackup(long id)) {
      Optional.ofNullable(asked.get(id)).ifPresent(ask -> ask.isHeard = true);
    } else if (answer instanceof BackupMessage.HeldBackup reply) {
      Ask ask = asked.remove(reply.id());
      Started image = reply.held();
      if (ask == null || ask.joint.result.isDone()) {
        Optional.ofNullable(image).ifPresent(unwanted -> holders.end(unwanted.id()));
      } else if (image == null) {
        askNext(ask, reply.refusal());
      } else if (!ask.joint.isOfOneSnapshotWith(image)) {
        // A history that the cluster has lost has rounds of the same numbers.
        holders.end(image.id());
        askNext(ask, from.name() + " has another history");
      } else {
        add(ask.joint, ask.group, image);
      }
    }
  }

  static Refusal refusalOf(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof Refusal refusal
        ? refusal
        : Refusal.Code.UNAVAILABLE.because(failure.toString());
  }

  private void findBestLogs(Joint joint) {
    List<Member> known =
        Stream.concat(self.others(), self.directory().allMembers().stream())
            .filter(node -> !node.sharesAddressWith(self.member()))
            .distinct()
            .toList();
    poller.askAll(
        known,
        POLL,
        nodeReports -> {
          List<String> silent =
              known.stream()
                  .filter(_ -> !knowsAllNodes.getAsBoolean())
                  .filter(node -> nodeReports.keySet().stream().noneMatch(node::sharesAddressWith))
                  .map(Member::name)
                  .distinct()
                  .toList();
          joint.bestLogs = new BestLogs(nodeReports, silent);
          ask(joint, self.group().primaryGroup());
        });
  }

  /** This node spares the files a hop, and a leader has other work. */
  private void ask(Joint joint, GroupId group) {
    String leader = self.directory().leader(group).map(known -> known.member().name()).orElse("");
    List<Member> nodes =
        (joint.bestLogs == null ? self.directory().members(group) : joint.bestLogs.holdersIn(group))
            .stream()
                .sorted(
                    Comparator.comparing((Member node) -> !node.name().equals(self.name()))
                        .thenComparing(node -> node.name().equals(leader)))
                .toList();
    askNext(new Ask(joint, group, nodes), "none is known");
  }

  private void askNext(Ask ask, String lastRefusal) {
    Member node = ask.untried.poll();
    if (node == null || ask.joint.result.isDone()) {
      ask.joint.result.completeExceptionally(
          Refusal.Code.UNAVAILABLE.because(describeFailure(ask, lastRefusal)));
      letGo(ask.joint);
      return;
    }
    long id = self.nextId();
    asked.put(id, ask);
    ask.isHeard = false;
    long round =
        ask.joint.images.values().stream()
            .mapToLong(image -> image.contents().round())
            .findFirst()
            .orElse(0);
    self.send(
        node, new BackupMessage.HoldBackup(id, round, ask.joint.bestLogs == null ? null : true));
    var silence = new BackupMessage.HeldBackup(id, null, node.name() + " does not answer");
    self.loop()
        .schedule(
            UNTIL_HEARD,
            () ->
                self.loop()
                    .schedule(
                        ask.isHeard ? UNTIL_HELD : Duration.ZERO, () -> onAnswer(node, silence)));
  }

  private static String describeFailure(Ask ask, String lastRefusal) {
    BestLogs bestLogs = ask.joint.bestLogs;
    if (bestLogs == null) {
      return "no node of %s can give its part of a backup: %s".formatted(ask.group, lastRefusal);
    }
    List<String> names = bestLogs.holdersIn(ask.group).stream().map(Member::name).sorted().toList();
    return names.isEmpty()
        ? "no node of %s answers".formatted(ask.group)
        : "the best log of %s is on %s, and the last to be asked could not give it: %s. To do without that log, stop those nodes"
            .formatted(ask.group, String.join(", ", names), lastRefusal);
  }

  private void add(Joint joint, GroupId group, Started image) {
    joint.images.put(group.partition(), image);
    if (!group.isPartitioned()) {
      joint.result.complete(new Started(image.id(), image.contents(), surveyOf(joint)));
    } else if (group.ordersWrites()) {
      group.partitionGroups().forEach(partition -> ask(joint, partition));
    } else if (joint.images.size() > group.partitions()) {
      complete(joint);
    }
  }

  private void complete(Joint joint) {
    var contents =
        new JointContents(joint.images.values().stream().map(Started::contents).toList());
    Optional<String> objection = contents.objection();
    if (objection.isPresent()) {
      joint.result.completeExceptionally(Refusal.Code.UNAVAILABLE.because(objection.get()));
      letGo(joint);
      return;
    }
    long number = self.nextId();
    held.put(number, joint);
    joint.usedAt = self.now();
    renew(number);
    joint.result.complete(
        new Started(
            new BackupService.Id(self.member().incarnation(), number),
            contents.joined(),
            surveyOf(joint)));
  }

  private BackupService.@Nullable Survey surveyOf(Joint joint) {
    return joint.bestLogs == null ? null : joint.bestLogs.surveyOf(self.group().allGroups());
  }

  /** The client reads one image at a time, and a holder lets go of one that is left unread. */
  private void renew(long number) {
    Joint joint = held.get(number);
    if (joint == null || self.passed(BackupSessions.IDLE_LIMIT, joint.usedAt)) {
      release(number);
      return;
    }
    for (Started image : joint.images.values()) {
      var _ =
          holders.read(
              image.id(),
              image.contents().image().blobs().getLast().name(),
              0,
              1,
              /* digest= */ false);
    }
    self.loop().schedule(RENEWAL, () -> renew(number));
  }

  private void letGo(Joint joint) {
    joint.images.values().forEach(image -> holders.end(image.id()));
  }
}
