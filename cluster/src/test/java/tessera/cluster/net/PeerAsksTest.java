package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cluster.net.Loopback.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.cluster.api.Ask;
import tessera.cluster.env.Addressee;
import tessera.cluster.secrets.Certificates;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Token;

@Timeout(60)
class PeerAsksTest {
  private static final Token SNAPSHOT = new Token(7, new Epoch(3), 41);
  private static final Ask.Answerer ECHO = ask -> CompletableFuture.supplyAsync(ask::body);

  private record Held(Ask ask, CompletableFuture<byte[]> reply) {}

  private record Node(Address address, PeerNetwork network) {
    CompletableFuture<byte[]> ask(Address other, Ask.Kind kind, byte[] body) {
      return network.asks().ask(at(other), new Ask(kind, 2, SNAPSHOT, body));
    }

    CompletableFuture<byte[]> ask(Node other, byte... body) {
      return ask(other.address, Ask.Kind.SEARCH, body);
    }
  }

  private final List<Node> nodes = new ArrayList<>();
  private final BlockingQueue<Held> held = new LinkedBlockingQueue<>();

  @AfterEach
  void close() {
    nodes.forEach(node -> node.network.close());
  }

  @Test
  void eachOfManyAsksGetsItsOwnReply() throws Exception {
    PeerTls tls = PeerTls.of(Certificates.newAuthority());
    Node gatherer = start(tls, ECHO);
    Node partition = start(tls, ECHO);
    IntStream.range(0, 20)
        .parallel()
        .forEach(
            seed -> {
              var random = new Random(seed);
              List<byte[]> bodies =
                  IntStream.range(0, 100)
                      .mapToObj(i -> new byte[random.nextInt(i == 50 ? 1 << 20 : 500)])
                      .toList();
              bodies.forEach(random::nextBytes);
              Ask.Kind kind = seed % 2 == 0 ? Ask.Kind.SEARCH : Ask.Kind.EXPORT;
              var replies =
                  bodies.stream().map(body -> gatherer.ask(partition.address, kind, body)).toList();
              assertThat(replies.stream().map(CompletableFuture::join))
                  .containsExactlyElementsOf(bodies);
            });
  }

  @Test
  void refusalsComeBackAndCancellingReachesThePartition() throws Exception {
    Node gatherer = start(PeerTls.NONE, ECHO);
    Node partition = start(PeerTls.NONE, this::hold);
    var unwanted = gatherer.ask(partition);
    var refused = gatherer.ask(partition);
    Held first = held.take();
    assertThat(first.ask.snapshot()).isEqualTo(SNAPSHOT);
    assertThat(first.ask.partition()).isEqualTo(2);
    held.take().reply.completeExceptionally(Code.TOO_STALE.because("später"));
    assertThat(refusalOf(refused).code()).isEqualTo(Code.TOO_STALE);
    assertThat(refusalOf(refused).detail()).isEqualTo("später");
    unwanted.cancel(false);
    eventually("the partition stops", first.reply::isCancelled);
  }

  @Test
  void asksFailWithTheirNodeAndReachItsSuccessor() throws Exception {
    Node gatherer = start(PeerTls.NONE, ECHO);
    Node partition = start(PeerTls.NONE, this::hold);
    var open = gatherer.ask(partition);
    Held taken = held.take();
    partition.network.close();
    assertThat(refusalOf(open).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(taken.reply).isCancelled();
    assertThat(refusalOf(gatherer.ask(partition)).code()).isEqualTo(Code.UNAVAILABLE);
    Node successor = start(partition.address, PeerTls.NONE, ECHO);
    eventually(
        "it is asked", () -> gatherer.ask(successor).handle((reply, _) -> reply != null).get());
  }

  @Test
  void onlyMembersMayAskOrAnswer() throws Exception {
    Node member = start(PeerTls.of(Certificates.newAuthority()), this::hold);
    for (PeerTls tls : List.of(PeerTls.NONE, PeerTls.of(Certificates.newAuthority()))) {
      Node stranger = start(tls, this::hold);
      assertThat(refusalOf(stranger.ask(member)).code()).isEqualTo(Code.UNAVAILABLE);
      assertThat(refusalOf(member.ask(stranger)).code()).isEqualTo(Code.UNAVAILABLE);
    }
    assertThat(held).isEmpty();
  }

  @Test
  void whatWaitsForAPausedNodeIsBoundedAndThenGivenUp() throws Exception {
    Node gatherer = start(PeerTls.NONE, ECHO);
    try (var paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = Address.loopback(paused.getLocalPort());
      byte[] body = new byte[1 << 20];
      var replies =
          IntStream.range(0, 64)
              .mapToObj(_ -> gatherer.ask(address, Ask.Kind.SEARCH, body))
              .toList();
      assertThat(refusalOf(replies.getLast()).code()).isEqualTo(Code.OVERLOADED);
      assertThat(refusalOf(replies.getFirst()).code()).isEqualTo(Code.UNAVAILABLE);
    }
  }

  @Test
  void soAreTheOpenAsks() throws Exception {
    Node gatherer = start(PeerTls.NONE, ECHO);
    Node partition = start(PeerTls.NONE, this::hold);
    var replies =
        IntStream.rangeClosed(0, AskConnection.MAX_OPEN_ASKS)
            .mapToObj(_ -> gatherer.ask(partition))
            .toList();
    assertThat(refusalOf(replies.getLast()).code()).isEqualTo(Code.OVERLOADED);
    eventually("the others arrive", () -> held.size() == AskConnection.MAX_OPEN_ASKS);
  }

  @Test
  void anAskForAnotherNodeEndsItsConnectionAndNoOther() throws Exception {
    Node gatherer = start(PeerTls.NONE, ECHO);
    Node partition = start(PeerTls.NONE, this::hold);
    var wanted = gatherer.ask(partition);
    Held taken = held.take();

    var gone = new Addressee("gone", partition.address.toString(), GroupId.SOLE);
    var stray = gatherer.network.asks().ask(gone, taken.ask);
    assertThat(refusalOf(stray).detail()).contains("no connection");
    assertThat(held).isEmpty();
    taken.reply.complete(new byte[] {1});
    assertThat(wanted.get()).containsExactly(1);
  }

  private static Addressee at(Address address) {
    return new Addressee("node", address.toString(), GroupId.SOLE);
  }

  private CompletableFuture<byte[]> hold(Ask ask) {
    var taken = new Held(ask, new CompletableFuture<>());
    held.add(taken);
    return taken.reply;
  }

  private static Refusal refusalOf(CompletableFuture<byte[]> reply) throws Exception {
    return (Refusal) reply.handle((_, failure) -> failure).get(20, SECONDS);
  }

  private Node start(PeerTls tls, Ask.Answerer answerer) throws IOException {
    return start(Loopback.freeAddress(), tls, answerer);
  }

  private Node start(Address address, PeerTls tls, Ask.Answerer answerer) throws IOException {
    var node = new Node(address, PeerNetwork.bind(address, tls, Runnable::run));
    node.network.asks().answerWith(answerer, (to, _) -> !to.equals(at(address)));
    nodes.add(node);
    return node;
  }
}
