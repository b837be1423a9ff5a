package tessera.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Outcome;
import tessera.bench.engine.Update;

class LoaderTest {
  @Test
  void aDriverThatIsBehindTheOtherKeepsMoreInFlightThanOneThatIsAhead()
      throws InterruptedException {
    assertThat(mostInFlight(/* seqsPerBatch= */ 3)).isGreaterThan(8);
    assertThat(mostInFlight(/* seqsPerBatch= */ 1)).isLessThan(8);
  }

  private static int mostInFlight(int seqsPerBatch) throws InterruptedException {
    var seq = new AtomicLong();
    var inFlight = new AtomicInteger();
    var most = new AtomicInteger();
    Function<Batch, Ack> engine =
        _ -> {
          most.accumulateAndGet(inFlight.incrementAndGet(), Math::max);
          LockSupport.parkNanos(Duration.ofMillis(40).toNanos());
          inFlight.decrementAndGet();
          return new Ack(Outcome.SAVED, seq.addAndGet(seqsPerBatch), "", "");
        };
    Update update = Update.delete("a");
    new Loader(engine, 16_000, 2, _ -> {}).saveAll("k", 100_000, _ -> update);
    return most.get();
  }

  @Test
  void savesEachUpdateOnceAndSeldomOffersMoreThanTheEngineTakes() throws InterruptedException {
    var room = new Semaphore(8);
    var refused = new AtomicInteger();
    Queue<String> saved = new ConcurrentLinkedQueue<>();
    Function<Batch, Ack> engine =
        batch -> {
          if (!room.tryAcquire()) {
            refused.incrementAndGet();
            return new Ack(Outcome.REFUSED, 0, "", "");
          }
          LockSupport.parkNanos(Duration.ofMillis(40).toNanos());
          batch.updates().forEach(update -> saved.add(update.id()));
          room.release();
          return new Ack(Outcome.SAVED, 0, "", "");
        };

    new Loader(engine, 96_000, 1, _ -> {}).saveAll("k", 199_500, n -> Update.delete("a" + n));

    assertThat(saved).hasSize(199_500);
    assertThat(saved.stream().distinct().count()).isEqualTo(199_500);
    assertThat(refused).hasValueLessThan(50);
  }
}
