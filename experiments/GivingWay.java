import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import tessera.index.io.BackgroundWork;

/**
 * What a long job does to the tail of reads, with and without {@link BackgroundWork}, by turns. It is
 * a model: a read burns an exponential 300 µs of CPU, and the job copies and checks a file.
 * Run it on 4 cores with a large FILE and the SHARE of them that reads take.
 */
public final class GivingWay {
  record Read(long dueNanos, long costNanos) {}

  static final java.lang.management.ThreadMXBean CPU =
      java.lang.management.ManagementFactory.getThreadMXBean();
  static final LinkedBlockingQueue<Read> QUEUE = new LinkedBlockingQueue<>();
  static final AtomicInteger QUEUED = new AtomicInteger();
  static final LongAdder ALL = new LongAdder();
  static final LongAdder LATE = new LongAdder();

  public static void main(String[] args) throws Exception {
    FileChannel channel = FileChannel.open(Path.of(args[0]));
    var file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
    for (int i = 0; i < 4; i++) {
      Thread.ofPlatform().daemon().start(GivingWay::serve);
    }
    Thread.ofPlatform().daemon().start(() -> send(Double.parseDouble(args[1])));
    for (int turn = 0; turn < 10; turn++) {
      ALL.reset();
      LATE.reset();
      long start = System.nanoTime();
      if (turn % 2 == 0) {
        job(file);
      } else {
        BackgroundWork.run(() -> job(file));
      }
      long millis = (System.nanoTime() - start) / 1_000_000;
      Thread.sleep(Math.max(0, 5_000 - millis));
      System.out.printf(
          "gives way %b: job %d ms, %.2f%% over 20 ms%n",
          turn % 2 == 1, millis, 100.0 * LATE.sum() / ALL.sum());
    }
  }

  static void job(MemorySegment file) {
    byte[] step = new byte[1 << 20];
    long end = CPU.getCurrentThreadCpuTime() + 1_500_000_000;
    for (long at = 0; CPU.getCurrentThreadCpuTime() < end; at += step.length) {
      long from = at % (file.byteSize() - step.length);
      MemorySegment.ofArray(step).copyFrom(file.asSlice(from, step.length));
      new CRC32C().update(step);
      BackgroundWork.giveWay();
    }
  }

  static void send(double share) {
    var random = new SplittableRandom(1);
    for (long due = System.nanoTime(); ; due += (long) (random.nextExponential() * 75e3 / share)) {
      if (due > System.nanoTime()) {
        LockSupport.parkNanos(due - System.nanoTime() + 200_000);
      }
      if (QUEUED.incrementAndGet() == 2) {
        BackgroundWork.setBacklog(true);
      }
      QUEUE.add(new Read(due, (long) (random.nextExponential() * 300e3)));
    }
  }

  static void serve() {
    try {
      while (true) {
        Read read = QUEUE.take();
        if (QUEUED.decrementAndGet() == 1) {
          BackgroundWork.setBacklog(false);
        }
        long end = CPU.getCurrentThreadCpuTime() + read.costNanos;
        while (CPU.getCurrentThreadCpuTime() < end) {
          Thread.onSpinWait();
        }
        ALL.increment();
        LATE.add(System.nanoTime() - read.dueNanos > 20_000_000 ? 1 : 0);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }
}
