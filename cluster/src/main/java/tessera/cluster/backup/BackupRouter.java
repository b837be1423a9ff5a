package tessera.cluster.backup;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.zookeeper.data.Id;
import tessera.cluster.api.BackupService;
import tessera.cluster.env.BackupMessage;
import tessera.cluster.env.BackupMessage.AskBackup;
import tessera.cluster.env.BackupMessage.BackupBytes;
import tessera.cluster.env.BackupMessage.EndBackup;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;

/**
 * Takes each request for a backup to the node that holds it, since a balancer may pass it to any.
 * Only a release that takes these messages gives an id that names its run. Belongs to the loop.
 */
public final class BackupRouter implements BackupService {
  /** Less than a client's. */
  private static final Duration PATIENCE = Timeouts.DEFAULT.backup().request();

  /** A holder that has just started may not be in this node's copy of the registry. */
  private static final Duration UNTIL_LISTED = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(250);

  private final LocalNode self;
  private final BackupSessions own;
  private final JointBackups joint;
  private final Map<Long, CompletableFuture<byte[]>> asked = new HashMap<>();

  public BackupRouter(
      LocalNode self, BackupSessions own, NodePoller poller, CoordinatorClient coordination) {
    this.self = self;
    this.own = own;
    this.joint = new JointBackups(self, this, poller, coordination::isInTouch);
  }

  @Override
  public CompletableFuture<Started> start() {
    return self.group().isPartitioned() ? joint.start() : own.start();
  }

  @Override
  public CompletableFuture<Started> startBestEffort() {
    return joint.startBestEffort();
  }

  @Override
  public CompletableFuture<byte[]> read(
      Id id, String file, long offset, int length, boolean digest) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    self.loop()
        .execute(
            () -> {
              var ask = new AskBackup(self.nextId(), id.number(), file, offset, length, digest);
              route(id, ask, self.now(), result);
            });
    return result;
  }

  @Override
  public void end(Id id) {
    self.loop()
        .execute(
            () -> {
              onEnd(new EndBackup(id.number()));
              holderOf(id).ifPresent(holder -> self.send(holder, new EndBackup(id.number())));
            });
  }

  public void onMessage(Member from, BackupMessage message) {
    switch (message) {
      case BackupMessage.HoldBackup ask -> onHold(from, ask);
      case BackupMessage.HoldingBackup _, BackupMessage.HeldBackup _ ->
          joint.onAnswer(from, message);
      case AskBackup ask -> onAsk(from, ask);
      case BackupBytes answer -> onBytes(answer);
      case EndBackup end -> onEnd(end);
    }
  }

  private void onHold(Member from, BackupMessage.HoldBackup ask) {
    self.send(from, new BackupMessage.HoldingBackup(ask.id()));
    var _ =
        hold(ask)
            .handle(
                (held, failure) ->
                    new BackupMessage.HeldBackup(
                        ask.id(),
                        held,
                        failure == null ? "" : JointBackups.refusalOf(failure).detail()))
            .thenAcceptAsync(answer -> self.send(from, answer), self.loop()::execute);
  }

  private CompletableFuture<Started> hold(BackupMessage.HoldBackup ask) {
    if (Boolean.TRUE.equals(ask.wholeLog())) {
      return own.startOfWholeLog();
    }
    return self.group().ordersWrites() ? own.start() : own.startAt(ask.round());
  }

  private void onAsk(Member from, AskBackup ask) {
    readHere(
        ask,
        bytes -> self.send(from, new BackupBytes(ask.id(), bytes, null, "")),
        refusal ->
            self.send(
                from, new BackupBytes(ask.id(), new byte[0], refusal.code(), refusal.detail())));
  }

  private void onBytes(BackupBytes answer) {
    CompletableFuture<byte[]> result = asked.remove(answer.id());
    Refusal.Code refusal = answer.refusal();
    if (result != null && refusal == null) {
      result.complete(answer.bytes());
    } else if (result != null && refusal != null) {
      result.completeExceptionally(refusal.because(answer.detail()));
    }
  }

  private void onEnd(EndBackup end) {
    own.release(end.backup());
    joint.release(end.backup());
  }

  private void readHere(AskBackup ask, Consumer<byte[]> done, Consumer<Refusal> refused) {
    if (joint.holds(ask.backup())) {
      joint.read(ask, done, refused);
    } else {
      own.read(ask, done, refused);
    }
  }

  private void route(Id id, AskBackup ask, long since, CompletableFuture<byte[]> result) {
    Optional<Member> holder = holderOf(id);
    if (own.holds(id.number())
        || id.holder() == self.member().incarnation()
        || self.passed(UNTIL_LISTED, since)) {
      readHere(ask, result::complete, result::completeExceptionally);
    } else if (holder.isEmpty()) {
      self.loop().schedule(PAUSE, () -> route(id, ask, since, result));
    } else {
      long question = ask.id();
      String silence = holder.get().name() + " holds the backup, and does not answer";
      asked.put(question, result);
      self.send(holder.get(), ask);
      self.loop()
          .schedule(
              PATIENCE,
              () -> onBytes(new BackupBytes(question, new byte[0], Code.UNAVAILABLE, silence)));
    }
  }

  private Optional<Member> holderOf(Id id) {
    return Stream.concat(self.others(), self.directory().allMembers().stream())
        .filter(other -> other.incarnation() == id.holder())
        .findAny();
  }
}
