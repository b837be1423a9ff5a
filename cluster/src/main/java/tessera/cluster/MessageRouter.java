package tessera.cluster;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.election.Candidate;
import tessera.cluster.env.AdminMessage;
import tessera.cluster.env.BackupMessage;
import tessera.cluster.env.DirectoryMessage;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.AskFileList;
import tessera.cluster.env.FileMessage.AskImage;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.HeartbeatMessage.AskLatest;
import tessera.cluster.env.HeartbeatMessage.Confirm;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.cluster.env.HeartbeatMessage.Latest;
import tessera.cluster.env.HeartbeatMessage.Outdated;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.cluster.env.LinkMessage;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.LogMessage.Leave;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.StatusMessage.AskStatus;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.StatusMessage.StatusReply;
import tessera.cluster.env.TakeoverMessage;
import tessera.cluster.env.TakeoverMessage.Fence;
import tessera.cluster.env.TakeoverMessage.Fenced;
import tessera.cluster.env.TakeoverMessage.HandOver;
import tessera.cluster.env.TakeoverMessage.Invite;
import tessera.cluster.env.TakeoverMessage.Leaving;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.env.WriteMessage.Bounced;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.env.WriteMessage.Forwarded;
import tessera.cluster.env.WriteMessage.Reconfigure;
import tessera.cluster.group.Member;
import tessera.cluster.primary.Primary;
import tessera.cluster.replica.Repairing;
import tessera.cluster.role.Inactive;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.store.Store;
import tessera.store.id.GroupId;

/** Gives each message that a node should heed to the part or the role that it is for. */
final class MessageRouter {
  private static final Logger LOG = LoggerFactory.getLogger(MessageRouter.class);

  private final NodeParts parts;
  private final NodeContext context;
  private final LocalNode self;
  private final Store store;
  private final Supplier<RoleState> roleState;

  MessageRouter(NodeParts parts, Supplier<RoleState> roleState) {
    this.parts = parts;
    this.context = parts.context;
    this.self = context.self();
    this.store = self.store();
    this.roleState = roleState;
  }

  void route(Envelope envelope) {
    if (!heeds(envelope)) {
      return;
    }
    Member from = envelope.from();
    boolean isOwnGroup = from.group().equals(self.group());
    self.reachability().onMessage(from, envelope.message());
    self.directory().learnFrom(envelope);
    parts.route.heardFrom(from);
    if (isOwnGroup) {
      self.promise(envelope.epoch());
    }
    if (roleState.get() instanceof Inactive && Inactive.ignores(envelope.message())) {
      return;
    }
    switch (envelope.message()) {
      case Probe probe -> {
        context.children().onProbe(from, probe);
        roleState.get().onReport();
      }
      case AskNodeReport ask -> self.send(from, parts.reporter.report(ask));
      case NodeReport nodeReport -> {
        context.poller().onNodeReport(from, nodeReport);
        if (roleState.get() instanceof Candidate candidate) {
          candidate.onMessage(from, nodeReport);
        }
      }
      case AdminMessage request -> parts.admin.onMessage(from, request);
      case TakeoverMessage.AskAgreement ask -> context.agreement().onAsk(from, ask);
      case TakeoverMessage.Agreement answer -> context.agreement().onAnswer(from, answer);
      case AskStatus askStatus -> parts.statusCollector.onAskStatus(from, askStatus);
      case StatusReply statusReply -> parts.statusCollector.onStatusReply(from, statusReply);
      case AskLatest ask -> context.latest().find(found -> self.send(from, found.inAnswerTo(ask)));
      case Latest latest when !isOwnGroup -> context.latest().answered(latest);
      case HeartbeatMessage.AskVouch _, HeartbeatMessage.Vouch _ ->
          roleState.get().onMessage(from, envelope.message());
      case WriteMessage write -> routeWrite(from, write);
      case RoundMessage _ -> {
        if (roleState.get() instanceof Primary leader) {
          leader.onMessage(from, envelope.message());
        }
      }
      case AskChunk ask -> {
        context.fetcher().noteAsk(from, ask);
        parts.files.onAskChunk(from, ask);
      }
      case AskFileList ask -> parts.files.onAskFileList(from, ask);
      case AskImage ask -> parts.files.onAskImage(from, ask);
      case BackupMessage backup -> parts.backups.onMessage(from, backup);
      case Chunk chunk when roleState.get() instanceof Repairing repairing ->
          repairing.onChunk(from, chunk);
      case Chunk chunk -> context.fetcher().onChunk(from, chunk);
      case Leaving _ -> self.noteLeaving(from);
      case DirectoryMessage.AskLeader _ -> self.send(from, new DirectoryMessage.LeaderReply());
      case DirectoryMessage.AskMembers _ ->
          self.send(from, new DirectoryMessage.Members(self.directory().allMembers()));
      case Outdated _, DirectoryMessage.LeaderReply _, DirectoryMessage.Members _ -> {}
      case FollowMessage.Promote command -> parts.link.onPromote(command);
      case FollowMessage.Depose news -> parts.link.onDepose(news);
      case FollowMessage.AskIfDeposed ask -> parts.link.onAskIfDeposed(ask);
      case FollowMessage.KnownClusters news -> parts.link.onKnownClusters(from, news);
      case LinkMessage _, FollowMessage _ -> {}
      case Follow _,
          Leave _,
          Append _,
          Ack _,
          Decline _,
          ProbeReply _,
          Confirm _,
          Confirmed _,
          Latest _,
          FileMessage.FileList _,
          ImageReply _,
          Fence _,
          Fenced _,
          Invite _,
          HandOver _,
          TakeOver _ -> {
        if (isOwnGroup && envelope.epoch().equals(self.epoch())) {
          receivedInEpoch(from, envelope.message());
        } else {
          self.send(from, new Outdated());
        }
      }
    }
  }

  /**
   * Another cluster's epochs, rosters and nodes say nothing of this one's. A builder that lends its
   * stream to other groups passes for a foreign node too.
   */
  void routeAcross(Envelope envelope, FollowMessage.Across across) {
    long own = store.identity().clusterId();
    if (own == 0 || across.clusterId() != own) {
      return;
    }
    Member from = envelope.from().foreign(envelope.clusterId());
    self.reachability().onMessage(from, across);
    boolean spansHistories =
        across.message() instanceof FollowMessage.Depose
            || across.message() instanceof FollowMessage.AskIfDeposed
            || across.message() instanceof FollowMessage.Deposed;
    if (across.historyId() != store.historyId() && !spansHistories) {
      return;
    }
    switch (across.message()) {
      // A request crosses once, so that it cannot circle.
      case WriteMessage.Relay _ -> {}
      case WriteMessage write -> routeWrite(from, write);
      default -> parts.link.onMessage(from, across.message());
    }
  }

  private void routeWrite(Member from, WriteMessage message) {
    Consumer<Message> reply = answer -> self.send(from, answer);
    switch (message) {
      case Forward write -> parts.admission.take(from.name(), write, reply);
      case WriteMessage.Settle request -> parts.admission.take(request, reply);
      case WriteMessage.RaiseOffsets request -> parts.admission.take(request, reply);
      case Reconfigure request -> parts.admission.take(request, reply);
      case WriteMessage.Relay request -> parts.relay.take(request, reply);
      case WriteMessage.Wanted answer -> {
        parts.admission.onWanted(answer);
        parts.relay.onWanted(answer);
      }
      case Forwarded _, Bounced _, WriteMessage.Working _, WriteMessage.AskWanted _ ->
          parts.writes.onReply(from, message);
    }
  }

  /** Each group counts its own epochs, so another's says nothing here. */
  private boolean heeds(Envelope envelope) {
    GroupId sender = envelope.from().group();
    if (store.identity().clusterId() == 0
        || envelope.clusterId() != store.identity().clusterId()
        || sender.partitions() != self.group().partitions()) {
      return false;
    }
    return sender.equals(self.group())
        ? context.coordination().believes(envelope.from(), envelope.epoch())
        : envelope.message().crossesGroups() && context.agreement().heeds(envelope);
  }

  /** These messages mean something only between two nodes of one epoch. */
  private void receivedInEpoch(Member from, Message message) {
    switch (message) {
      case Follow follow when roleState.get().admits(from) ->
          context.children().onFollow(from, follow);
      case Leave leave -> context.children().onLeave(from, leave);
      case Ack ack -> {
        context.children().onAck(from, ack);
        roleState.get().onMessage(from, ack);
      }
      case Fence fence -> {
        if (fence.claim().isAfter(self.roster())) {
          LOG.info(
              "Fenced by {}, which claims epoch {}: this log ends at {}, and takes no more from older epochs",
              from.name(),
              fence.claim().epoch(),
              store.log().last());
        }
        self.learn(fence.claim());
        if (store.recovery().isLogSetAside()) {
          self.send(from, parts.reporter.report(new AskNodeReport(0)));
        } else if (!context.fallback().isKept()) {
          self.send(
              from,
              new Fenced(
                  Candidate.fencedLog(store.log(), fence.claim()),
                  store.identity().oldestPrimary()));
        }
      }
      case Invite _ -> {
        context.fallback().onInvite(from);
        roleState.get().onMessage(from, message);
      }
      case TakeOver _ -> {
        parts.writes.onHandover();
        roleState.get().onMessage(from, message);
      }
      default -> roleState.get().onMessage(from, message);
    }
  }
}
