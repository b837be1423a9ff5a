package tessera.cluster.follow;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.Message;
import tessera.cluster.env.Outlook;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.cluster.replication.BlobFetcher;
import tessera.cluster.replication.Outlooks;
import tessera.cluster.replication.RecordAssembler;
import tessera.cluster.replication.RecordLender;
import tessera.cluster.replication.RemoteLog;
import tessera.store.blob.MergeDelta;
import tessera.store.follow.SourceStream;
import tessera.store.follow.SourceStream.ImageOf;
import tessera.store.follow.SourceStream.Records;
import tessera.store.follow.SourceStream.Want;
import tessera.store.id.LogPosition;
import tessera.store.id.StreamPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;

/**
 * Brings a follower's leader what one of its streams wants, from one node of the source's group at
 * a time. It moves on when that falls silent or refuses. In a split only the lowest partition does
 * so, and lends what it gets to the other groups.
 */
final class StreamPuller implements BlobFetcher.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(StreamPuller.class);
  private static final Duration HEARTBEAT = Timeouts.DEFAULT.tree().heartbeat();
  private static final Duration AFTER_HANG_UP = Timeouts.DEFAULT.failover().silenceAfterHangUp();
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(1);

  /** Also for a node that holds an image, since leaving it gives up the copy. */
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(8);

  private static final Duration FILE_STALLED = Duration.ofSeconds(20);

  /**
   * A node that was lately copied has a short log, so one refusal does not show that it is gone.
   */
  private static final int REFUSALS_TO_BELIEVE = 3;

  /** One request to one node. */
  private static final class Session {
    final long id;
    final Member from;
    Want asked;
    @Nullable RemoteLog log;
    long timeline;
    boolean hasImage;
    boolean wasAnswered;

    /** The records after this may name files that have yet to cross. */
    @Nullable LogPosition needed;

    Session(long id, Member from, Want asked) {
      this.id = id;
      this.from = from;
      this.asked = asked;
    }
  }

  private final LocalNode self;
  private final SourceStream stream;
  private final RecordAssembler assembler;
  private final BlobFetcher fetcher;
  private final IntervalTimer heartbeat;
  private final Map<Blob, Blob> sourceNames = new HashMap<>();
  private final @Nullable RecordLender lender;
  private final @Nullable Borrower borrower;
  private @Nullable Member peer;
  private @Nullable Session session;
  private List<Blob> offers = List.of();

  /** Those of its files that this group takes are among the offers too. */
  private Outlook outlook = Outlook.NONE;

  private Duration patience = FIRST_PATIENCE;
  private long heardAt;
  private int turn;
  private int refusals;

  StreamPuller(LocalNode self, SourceStream stream) {
    this.self = self;
    this.stream = stream;
    this.assembler = new RecordAssembler(self);
    this.heartbeat = new IntervalTimer(self, HEARTBEAT);
    this.fetcher =
        new BlobFetcher(
            self, self.store().blobs(), () -> this, own -> sourceNames.getOrDefault(own, own));
    this.lender =
        stream.lender().filter(self.group()::equals).map(_ -> new RecordLender(self)).orElse(null);
    this.borrower =
        stream
            .lender()
            .filter(_ -> lender == null)
            .map(group -> new Borrower(self, group, this::fetched))
            .orElse(null);
  }

  void tick() {
    assembler.tick();
    if (lender != null) {
      lender.tick();
    }
    if (borrower != null) {
      borrower.tick();
      if (isBorrowing() && self.passed(FIRST_PATIENCE, heardAt)) {
        leaveLender(/* wasSilent= */ true);
      }
    }
    if (peer != null && hasFailed(peer)) {
      // The link may be slow rather than the node away.
      patience = Collections.min(List.of(patience.plus(FIRST_PATIENCE), LONGEST_PATIENCE));
      leavePeer();
    }
    if (peer == null && heartbeat.isDue()) {
      choosePeer();
    }
    advance();
    if (session != null && heartbeat.isDue()) {
      ask(session);
    }
  }

  private boolean hasFailed(Member node) {
    if (session == null || isBorrowing()) {
      return fetcher.isStalledFor(patience)
          || (session == null && self.isUnreachable(node) && self.passed(AFTER_HANG_UP, heardAt));
    }
    return (self.isUnreachable(node) && self.passed(AFTER_HANG_UP, heardAt))
        || self.passed(session.hasImage ? LONGEST_PATIENCE : patience, heardAt)
        || fetcher.isStalledFor(FILE_STALLED);
  }

  private boolean isBorrowing() {
    return session != null && isOfThisCluster(session.from);
  }

  private boolean isOfThisCluster(Member node) {
    return node.foreignClusterId() == self.store().identity().clusterId();
  }

  private void leaveLender(boolean wasSilent) {
    Objects.requireNonNull(borrower).avoidLender(wasSilent);
    endSession();
  }

  /** Hands over the records that have come, and asks for what is wanted now. */
  void advance() {
    if (peer == null) {
      return;
    }
    Want want = stream.want();
    if (!(want instanceof SourceStream.Nothing)) {
      // A return to the lender would hide it if the source's node is silent.
      boolean awaitsTheSource = session != null && !isBorrowing() && !session.wasAnswered;
      Member from =
          borrower != null && want instanceof Records && !awaitsTheSource
              ? borrower.lender().orElse(peer)
              : peer;
      if (session == null || !session.from.equals(from) || !goesOn(session, want)) {
        begin(from, want);
      }
      if (want instanceof Records(StreamPosition position)) {
        handOver(Objects.requireNonNull(session), position);
      }
    }
    fetchFiles();
  }

  void onMessage(Member from, Message message) {
    if (from.equals(peer) && message instanceof Chunk chunk) {
      heardAt = isBorrowing() ? heardAt : self.now();
      fetcher.onChunk(from, inOwnNames(chunk));
      return;
    }
    if (session != null && from.equals(session.from)) {
      onAnswer(from, session, message);
    }
    if (borrower != null) {
      borrower.onMessage(from, message);
    }
    if (lender != null && isOfThisCluster(from)) {
      lend(lender, from, message);
    }
  }

  /** One that needs an image leaves a pull unanswered, so that the source is asked instead. */
  private void lend(RecordLender records, Member to, Message message) {
    switch (message) {
      case FollowMessage.Pull pull when stream.takesRecords() && session != null ->
          records.onPull(to, pull, offers);
      case LogMessage.Ack ack -> records.onAck(to, ack);
      case LogMessage.Leave(long id) -> records.onLeave(to, id);
      case FollowMessage.AskLoan(List<Blob> files) -> self.send(to, loanOf(files));
      default -> {}
    }
  }

  private FollowMessage.Loan loanOf(List<Blob> files) {
    Set<Blob> coming =
        Stream.concat(stream.lacking().stream(), offers.stream()).collect(Collectors.toSet());
    boolean mayYetNeedAny = stream.want() instanceof ImageOf;
    Map<Boolean, List<Blob>> byHeld =
        files.stream().collect(Collectors.partitioningBy(self.store().blobs()::holds));
    return new FollowMessage.Loan(
        byHeld.getOrDefault(true, List.of()),
        byHeld.getOrDefault(false, List.of()).stream()
            .filter(blob -> !mayYetNeedAny && !coming.contains(blob))
            .toList());
  }

  private void onAnswer(Member from, Session open, Message message) {
    switch (message) {
      case LogMessage.Append append when isOf(open, append.session()) && open.log != null -> {
        open.log.onAppend(append);
        advance();
      }
      case FollowMessage.Start start
          when isOf(open, start.session()) && open.timeline < start.position().timeline() -> {
        startAt(start.position(), from, open);
        ask(open);
      }
      case FollowMessage.Copy copy when isOf(open, copy.session()) && !open.hasImage -> {
        LOG.info("Copying {} of the source from {}", stream.source(), from.name());
        open.hasImage = true;
        refusals = 0;
        stream.copy(copy.image());
        advance();
      }
      case FollowMessage.Exporting news when isOf(open, news.session()) -> {
        patience = isBorrowing() ? patience : FIRST_PATIENCE;
        outlook = Outlooks.withinRoom(self, news.outlook());
        offers =
            stream.expect(
                Stream.concat(news.offers().stream(), outlook.files().stream())
                    .distinct()
                    .toList());
        if (open.log != null && !isBorrowing()) {
          Optional<LogPosition> lackingAfter = stream.lackingAfter();
          refusals = lackingAfter.isEmpty() ? 0 : refusals;
          open.needed = lackingAfter.orElse(open.log.taken().position());
        }
      }
      case LogMessage.Decline decline when isOf(open, decline.session()) && isBorrowing() ->
          leaveLender(/* wasSilent= */ false);
      case LogMessage.Decline decline when isOf(open, decline.session()) ->
          refused(() -> stream.gone(open.asked));
      default -> {}
    }
  }

  @Override
  public void fetched() {
    refusals = 0;
    stream.onFile();
    advance();
  }

  @Override
  public void missing(Blob own) {
    Blob blob = sourceNames.getOrDefault(own, own);
    if (stream.lacking().contains(blob)) {
      refused(() -> stream.gone(blob));
    } else {
      offers = offers.stream().filter(offer -> !offer.equals(blob)).toList();
    }
  }

  @Override
  public void spoiled(Blob own) {
    // Damage on the peer looks the same as a full disk here.
    leavePeer();
  }

  void close() {
    leavePeer();
  }

  private boolean isOf(Session open, long id) {
    if (open.id != id) {
      return false;
    }
    open.wasAnswered = true;
    heardAt = self.now();
    return true;
  }

  private static boolean goesOn(Session open, Want want) {
    return open.asked.equals(want) && !open.hasImage && (open.log == null || !open.log.isBroken());
  }

  private void begin(Member from, Want want) {
    endSession();
    var next = new Session(self.nextId(), from, want);
    if (want instanceof Records(StreamPosition position)) {
      startAt(position, from, next);
      if (lender != null) {
        lender.add(position, List.of());
      }
    }
    session = next;
    heardAt = self.now();
    ask(next);
  }

  private void startAt(StreamPosition position, Member from, Session open) {
    open.timeline = position.timeline();
    open.log = new RemoteLog(self, assembler, from, open.id, position.after());
  }

  private void ask(Session open) {
    Member to = open.from;
    heartbeat.postpone(HEARTBEAT);
    if (open.asked instanceof ImageOf(OptionalLong round)) {
      Long number = round.isPresent() ? round.getAsLong() : null;
      self.send(to, new FollowMessage.AskCopy(open.id, number, open.hasImage));
    } else if (open.log != null) {
      var reached = new StreamPosition(open.timeline, open.log.taken());
      self.send(to, new FollowMessage.Pull(open.id, reached, open.needed));
    }
  }

  private void handOver(Session open, StreamPosition position) {
    List<LogRecord> records = open.log == null ? List.of() : open.log.take();
    if (!records.isEmpty()) {
      open.asked = new Records(new StreamPosition(open.timeline, records.getLast().id()));
      stream.copy(position, records);
      if (lender != null) {
        lender.add(position, records);
      }
    }
  }

  private void fetchFiles() {
    if (peer == null) {
      return;
    }
    sourceNames.clear();
    List<Blob> lacking = inOwnNames(stream.lacking());
    List<Blob> offered = inOwnNames(offers);
    List<Blob> awaited =
        inOwnNames(stream.lacking().stream().filter(stream::waitsFor).limit(1).toList());
    boolean hasImage = session != null && session.hasImage;
    // The primary's group takes only keys, which no partition has.
    if (borrower != null && self.group().holdsListings()) {
      lacking = borrower.fetch(lacking, awaited, offered, hasImage);
      offered = List.of();
    }
    if (hasImage) {
      fetcher.wantCopy(peer, lacking);
    } else {
      Outlook further =
          outlook.only(offers::contains).renamed(stream::local).only(offered::contains);
      List<Blob> furtherFiles = further.files();
      List<Blob> ahead =
          Stream.concat(
                  lacking.stream(), offered.stream().filter(blob -> !furtherFiles.contains(blob)))
              .toList();
      fetcher.wantMerged(peer, awaited.stream().filter(lacking::contains).toList(), ahead, further);
    }
  }

  private List<Blob> inOwnNames(List<Blob> ofSource) {
    ofSource.forEach(blob -> sourceNames.put(stream.local(blob), blob));
    return ofSource.stream().map(stream::local).toList();
  }

  private Chunk inOwnNames(Chunk chunk) {
    MergeDelta delta = chunk.delta();
    return new Chunk(
        stream.local(chunk.blob()),
        chunk.offset(),
        chunk.bytes(),
        delta == null
            ? null
            : new MergeDelta(delta.sources().stream().map(stream::local).toList(), delta.steps()));
  }

  private void refused(Runnable giveUp) {
    leavePeer();
    if (++refusals >= REFUSALS_TO_BELIEVE) {
      LOG.warn("The source no longer has what this cluster lacks of {}", stream.source());
      refusals = 0;
      giveUp.run();
    }
  }

  /** The source's primary has enough to send, so it comes last. */
  private void choosePeer() {
    Optional<Member> primary = self.source().primary();
    List<Member> nodes =
        self.source().members(stream.source()).stream()
            .sorted(Comparator.comparing(node -> primary.equals(Optional.of(node))))
            .toList();
    if (!nodes.isEmpty()) {
      peer = nodes.get(Math.floorMod(turn++, nodes.size()));
      heardAt = self.now();
    }
  }

  private void leavePeer() {
    endSession();
    fetcher.wantNothing();
    offers = List.of();
    peer = null;
  }

  private void endSession() {
    if (session != null) {
      self.send(session.from, new LogMessage.Leave(session.id));
    }
    session = null;
  }
}
