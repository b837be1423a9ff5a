package tessera.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tessera.bench.engine.Update;

class LoaderTest {
  @Test
  void savesEachUpdateOnceAndSeldomOffersMoreThanTheEngineTakes() throws InterruptedException {
    var room = new Semaphore(8);
    var refused = new AtomicInteger();
    Queue<String> saved = new ConcurrentLinkedQueue<>();
    Predicate<Batch> engine =
        batch -> {
          if (!room.tryAcquire()) {
            refused.incrementAndGet();
            return false;
          }
          LockSupport.parkNanos(Duration.ofMillis(40).toNanos());
          batch.updates().forEach(update -> saved.add(update.id()));
          room.release();
          return true;
        };

    new Loader(engine, 96_000, _ -> {}).saveAll("k", 199_500, n -> Update.delete("a" + n));

    assertThat(saved).hasSize(199_500);
    assertThat(saved.stream().distinct().count()).isEqualTo(199_500);
    assertThat(refused).hasValueLessThan(50);
  }
}
