package tessera.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RememberingResolverTest {
  private static final String HOST = "n1.shop.test";
  private static final InetAddress OLD = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress NEW = InetAddress.ofLiteral("127.0.0.3");

  private final NameServer server = new NameServer();
  private final RememberingResolver resolver = new RememberingResolver(server);

  @Test
  void aFailureGivesTheLastAnswerIfThereWasOne() throws Exception {
    server.fails = true;
    assertThatThrownBy(this::find).isInstanceOf(UnknownHostException.class);
    server.fails = false;
    assertThat(find()).isEqualTo(OLD);
    assertThat(resolver.lookupByAddress(OLD.getAddress())).isEqualTo(HOST);

    server.fails = true;

    assertThat(find()).isEqualTo(OLD);
    assertThat(resolver.lookupByAddress(OLD.getAddress())).isEqualTo(HOST);
    assertThatThrownBy(() -> resolver.lookUpAfresh(HOST)).isInstanceOf(UnknownHostException.class);
  }

  @Test
  void aLookupThatHangsHoldsNobodyUpAndItsLateAnswerIsFollowed() throws Exception {
    assertThat(find()).isEqualTo(OLD);
    server.mayAnswer = new CompletableFuture<>();
    server.address = NEW;

    for (int i = 0; i < 20; i++) {
      assertThat(find()).isEqualTo(OLD);
    }
    assertThat(server.questions).hasValueLessThanOrEqualTo(2);

    server.mayAnswer.complete(true);
    assertThat(resolver.lookUpAfresh(HOST)).contains(List.of(NEW));
    assertThat(find()).isEqualTo(NEW);
  }

  private InetAddress find() throws UnknownHostException {
    return resolver.lookupByName(HOST, LookupPolicy.of(LookupPolicy.IPV4)).toList().getFirst();
  }

  private static final class NameServer implements InetAddressResolver {
    final AtomicInteger questions = new AtomicInteger();
    volatile InetAddress address = OLD;
    volatile boolean fails;
    volatile CompletableFuture<Boolean> mayAnswer = CompletableFuture.completedFuture(true);

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      take();
      return Stream.of(address);
    }

    @Override
    public String lookupByAddress(byte[] bytes) throws UnknownHostException {
      take();
      return HOST;
    }

    private void take() throws UnknownHostException {
      questions.incrementAndGet();
      if (mayAnswer.join() && fails) {
        throw new UnknownHostException("Temporary failure in name resolution");
      }
    }
  }
}
