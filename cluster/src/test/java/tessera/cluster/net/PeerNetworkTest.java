package tessera.cluster.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cluster.net.FrameCodecTest.envelope;
import static tessera.cluster.net.Loopback.eventually;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.secrets.Authority;
import tessera.cluster.secrets.Certificates;

@Timeout(120)
class PeerNetworkTest {
  private static final int MIB = 1 << 20;

  private final List<Peer> peers = new ArrayList<>();

  /** A node whose loop is the test's thread: nothing is delivered until the test asks. */
  private final class Peer implements Network.Listener {
    final Address address;
    final PeerNetwork network;
    final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    boolean isAddressee = true;
    int stalls;
    private Object event;

    Peer() throws IOException {
      this(Loopback.freeAddress(), Duration.ofMinutes(1));
    }

    Peer(Address address, Duration idleLimit) throws IOException {
      this(address, PeerTls.NONE, idleLimit);
    }

    Peer(PeerTls tls) throws IOException {
      this(Loopback.freeAddress(), tls, Duration.ofMinutes(1));
    }

    Peer(Address address, PeerTls tls, Duration idleLimit) throws IOException {
      this.address = address;
      network = PeerNetwork.bind(address, tls, loop::add, idleLimit);
      network.deliverTo(this);
      peers.add(this);
    }

    void send(Address to, Message message) {
      network.send(to.toString(), envelope(message));
    }

    /** The next message, or the next address reported as disconnected, or null. */
    Object poll(long millis) throws InterruptedException {
      event = null;
      Runnable task = loop.poll(millis, MILLISECONDS);
      if (task != null) {
        task.run();
      }
      return event;
    }

    Object next() throws InterruptedException {
      return poll(SECONDS.toMillis(30));
    }

    @Override
    public boolean received(Envelope envelope) {
      event = envelope.message();
      return isAddressee;
    }

    @Override
    public void disconnected(String peerAddress) {
      event = Address.parse(peerAddress);
    }

    @Override
    public void stalled(String peerAddress) {
      stalls++;
    }
  }

  @AfterEach
  void closePeers() {
    peers.forEach(peer -> peer.network.close());
  }

  @Test
  void largeAndSmallMessagesKeepTheirOrder() throws Exception {
    Peer a = new Peer();
    Peer b = new Peer();
    for (int id = 0; id < 2000; id++) {
      a.send(
          b.address,
          new Forward(
              id, new byte[id % 200 == 0 ? 3 * MIB : id], null, WriteMessage.ClockReading.NONE));
    }
    for (int id = 0; id < 2000; id++) {
      assertThat(((Forward) b.next()).id()).isEqualTo(id);
    }
  }

  @Test
  void theTimeThatABatchSpendsOnASlowLinkIsCounted() throws Exception {
    Peer a = new Peer();
    Peer b = new Peer();
    try (var link = new CuttableLink(b.address)) {
      link.delay(Duration.ofMillis(100));
      assertThat(a.network.crossingNanos()).isZero();
      for (int id = 0; a.network.crossingNanos() == 0; id++) {
        a.send(
            link.address(), new Forward(id, new byte[MIB], null, WriteMessage.ClockReading.NONE));
        b.next();
      }
      assertThat(b.network.crossingNanos()).isZero();
    }
  }

  @Test
  void aKnockTellsAProcessThatStandsStillFromOneThatHasEnded() throws Exception {
    Address address = Loopback.freeAddress();
    try (var neverAccepts = new ServerSocket()) {
      neverAccepts.bind(address.resolve());
      assertThat(PortProbe.at(address.toString())).isEqualTo(Network.Door.OPEN);
    }
    assertThat(PortProbe.at(address.toString())).isEqualTo(Network.Door.SHUT);
    assertThat(PortProbe.at(new Peer().address.toString())).isEqualTo(Network.Door.OPEN);
    assertThat(PortProbe.at("")).isEqualTo(Network.Door.UNKNOWN);
  }

  @Test
  void withTlsOnlyMembersAreHeardOrToldAnything() throws Exception {
    Authority authority = Certificates.newAuthority();
    Peer member = new Peer(PeerTls.of(authority));
    Certificates.Issued web = Certificates.issue(authority, List.of("127.0.0.1"));
    Authority foreign = Certificates.newAuthority();
    List<PeerTls> strangers =
        List.of(
            PeerTls.NONE,
            trusting(authority, SslContextBuilder.forClient()),
            trusting(
                authority, SslContextBuilder.forClient().keyManager(web.key(), web.certificate())),
            trusting(
                authority,
                SslContextBuilder.forClient().keyManager(foreign.key(), foreign.certificate())));
    for (PeerTls tls : strangers) {
      Peer stranger = new Peer(tls);
      stranger.send(
          member.address, new Forward(1, new byte[100], null, WriteMessage.ClockReading.NONE));
      assertThat(stranger.next()).isEqualTo(member.address);
    }
    Peer impostor = new Peer(PeerTls.of(foreign));
    member.send(
        impostor.address, new Forward(2, new byte[100], null, WriteMessage.ClockReading.NONE));
    assertThat(member.next()).isEqualTo(impostor.address);
    assertThat(impostor.poll(100)).isNull();

    var asANodeShowsClients = SslContextBuilder.forServer(web.key(), web.certificate()).build();
    Peer balancer =
        new Peer(
            new PeerTls(
                channel ->
                    channel.pipeline().addFirst(asANodeShowsClients.newHandler(channel.alloc())),
                Encryption.NONE));
    member.send(
        balancer.address, new Forward(2, new byte[100], null, WriteMessage.ClockReading.NONE));
    assertThat(member.next()).isEqualTo(balancer.address);
    assertThat(balancer.poll(100)).isNull();

    new Peer(PeerTls.of(authority))
        .send(
            member.address,
            new Forward(3, new byte[3 * MIB], null, WriteMessage.ClockReading.NONE));
    assertThat(((Forward) member.next()).id()).isEqualTo(3);
  }

  /** One who has the authority's certificate, as every client does, but not its key. */
  private static PeerTls trusting(Authority authority, SslContextBuilder builder)
      throws IOException {
    var context =
        builder.trustManager(authority.certificate()).endpointIdentificationAlgorithm(null).build();
    return new PeerTls(
        Encryption.NONE,
        channel -> channel.pipeline().addFirst(context.newHandler(channel.alloc())));
  }

  @Test
  void aMessageOf256MibPasses() throws Exception {
    Peer a = new Peer();
    Peer b = new Peer();
    byte[] body = new byte[256 * MIB];
    new Random(1).nextBytes(body);
    a.send(b.address, new Forward(1, body, null, WriteMessage.ClockReading.NONE));
    assertThat(Arrays.mismatch(((Forward) b.next()).body(), body)).isEqualTo(-1);
  }

  @Test
  void aStalledLoopBoundsBothQueuesAndBlocksNoOtherChannel() throws Exception {
    Peer a = new Peer();
    Peer b = new Peer();
    byte[] body = new byte[MIB];
    for (int id = 0; id < 1000; id++) {
      a.send(b.address, new Forward(id, body, null, WriteMessage.ClockReading.NONE));
    }
    // Longer than a silent connection would be kept.
    Thread.sleep(3000);
    int delivered = b.loop.size();
    assertThat(delivered).isBetween(1, (int) (InboundConnection.MAX_BACKLOG_BYTES / MIB) + 2);

    a.send(b.address, new AskNodeReport(1));
    eventually("the urgent message arrives", () -> b.loop.size() > delivered);
    List<Long> ids = new ArrayList<>();
    for (Object event; (event = b.poll(2000)) != null; ) {
      if (event instanceof Forward forward) {
        ids.add(forward.id());
      }
    }
    assertThat(ids).isSorted().doesNotHaveDuplicates().hasSizeBetween(32, 200);
    assertThat(a.poll(0)).isNull();
    a.send(b.address, new Forward(-1, body, null, WriteMessage.ClockReading.NONE));
    assertThat(((Forward) b.next()).id()).isEqualTo(-1);
  }

  @Test
  void aRefusalAndAnEndAreReportedAndARestartedPeerIsReached() throws Exception {
    Peer a = new Peer();
    Address address = Loopback.freeAddress();
    a.send(address, new AskNodeReport(1));
    assertThat(a.next()).isEqualTo(address);

    Peer b = new Peer(address, Duration.ofMinutes(1));
    a.send(address, new AskNodeReport(2));
    assertThat(b.next()).isEqualTo(new AskNodeReport(2));
    b.network.close();
    assertThat(a.next()).isEqualTo(address);
  }

  @Test
  void aConnectionToTheWrongNodeIsMadeAgainAndNotMistakenForADeath() throws Exception {
    Peer a = new Peer();
    Peer wrong = new Peer();
    wrong.isAddressee = false;
    try (var link = new CuttableLink(wrong.address)) {
      eventually(
          "the sender connects again",
          () -> {
            a.send(link.address(), new AskNodeReport(1));
            wrong.poll(20);
            return link.connectionsAccepted() > 3;
          });
      assertThat(a.poll(0)).isNull();
    }
  }

  @Test
  void anIdleConnectionClosesQuietlyAndIsMadeAgain() throws Exception {
    Peer a = new Peer(Loopback.freeAddress(), Duration.ofMillis(500));
    Peer b = new Peer();
    try (var link = new CuttableLink(b.address)) {
      a.send(link.address(), new AskNodeReport(1));
      assertThat(b.next()).isEqualTo(new AskNodeReport(1));
      assertThat(a.poll(2000)).isNull();
      a.send(link.address(), new AskNodeReport(2));
      assertThat(b.next()).isEqualTo(new AskNodeReport(2));
      assertThat(link.connectionsAccepted()).isEqualTo(2);
    }
  }

  @Test
  void trafficFlowsSoonAfterAPartitionWhichIsNotMistakenForADeath() throws Exception {
    Peer a = new Peer();
    Peer b = new Peer();
    try (var link = new CuttableLink(b.address)) {
      a.send(link.address(), new AskNodeReport(0));
      assertThat(b.next()).isEqualTo(new AskNodeReport(0));
      link.cut();
      for (int i = 0; i < 60; i++) {
        a.send(link.address(), new AskNodeReport(1));
        assertThat(b.poll(50)).isNull();
      }
      link.heal();
      long healed = System.nanoTime();
      eventually(
          "a message arrives",
          () -> {
            a.send(link.address(), new AskNodeReport(2));
            return b.poll(20) != null;
          });
      assertThat(Duration.ofNanos(System.nanoTime() - healed)).isLessThan(Duration.ofSeconds(3));
      assertThat(a.poll(0)).isNull();
    }
  }

  @Test
  void aConnectionThatLosesLargePacketsIsReportedAndAQuietOneIsNot() throws Exception {
    Peer a = new Peer();
    Peer b = new Peer();
    try (var link = new CuttableLink(b.address)) {
      link.loseLargerThan(1400);
      a.send(link.address(), new Forward(1, new byte[10], null, WriteMessage.ClockReading.NONE));
      assertThat(((Forward) b.next()).id()).isEqualTo(1);
      assertThat(a.poll(3500)).isNull();
      assertThat(a.stalls).isZero();

      a.send(link.address(), new Forward(2, new byte[4000], null, WriteMessage.ClockReading.NONE));
      assertThat(a.next()).as("a report of a death").isNull();
      assertThat(a.stalls).as("reports, before the connection is given up").isOne();
      assertThat(a.next()).as("a report of a death").isNull();
      assertThat(a.stalls).isEqualTo(2);
      a.send(link.address(), new Forward(3, new byte[10], null, WriteMessage.ClockReading.NONE));
      assertThat(((Forward) b.next()).id()).isEqualTo(3);
    }
  }

  @Test
  void aDamagedOrForeignFrameClosesItsConnectionAndNothingMore() throws Exception {
    Peer a = new Peer();
    Peer b = new Peer();
    byte[] good = new FrameCodec<>(Envelope.class).encode(envelope(new AskNodeReport(9)));
    byte[] damaged = good.clone();
    damaged[damaged.length - 3] ^= 1;
    byte[] http = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII);
    byte[] notAnEnvelope = new FrameCodec<>(AskNodeReport.class).encode(new AskNodeReport(1));
    for (byte[] bad : List.of(damaged, http, notAnEnvelope)) {
      try (var socket = new Socket(b.address.host(), b.address.port())) {
        byte[] both = Arrays.copyOf(bad, bad.length + good.length);
        System.arraycopy(good, 0, both, bad.length, good.length);
        socket.getOutputStream().write(both);
        assertThat(socket.getInputStream().readNBytes(40)).hasSizeLessThan(40);
      }
    }
    a.send(b.address, new AskNodeReport(1));
    assertThat(b.next()).isEqualTo(new AskNodeReport(1));
  }

  @Test
  void aTakenPortIsNamed() throws Exception {
    Peer a = new Peer();
    assertThatThrownBy(() -> PeerNetwork.bind(a.address, PeerTls.NONE, Runnable::run))
        .isInstanceOf(IOException.class)
        .hasMessage("cannot listen on " + a.address);
  }
}
