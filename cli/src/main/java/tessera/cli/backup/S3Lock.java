package tessera.cli.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/**
 * A lease on a prefix: an object that its holder keeps rewriting. Without it, one backup would
 * prune the files that another has yet to describe. It is taken, renewed and freed only by
 * conditional puts of bytes that never recur, so a late or repeated request changes nothing. Time
 * decides only when another may take it. Thread-safe.
 */
final class S3Lock implements Closeable {
  private static final String NAME = "tessera.lock";
  private static final String HOLDER = "tessera-holder";
  private static final String NOBODY = "nobody";
  private static final Duration LEASE = Duration.ofSeconds(30);
  private static final Duration RENEWAL = Duration.ofSeconds(3);

  private final S3Storage storage;
  private final String id = UUID.randomUUID().toString();
  private final CountDownLatch closed = new CountDownLatch(1);
  private @Nullable String tag;
  private volatile boolean isLost;

  private S3Lock(S3Storage storage, @Nullable String tag) {
    this.storage = storage;
    this.tag = tag;
  }

  /** Waits out a dead holder's lease, by the store's clock, and fails if its holder lives. */
  static S3Lock acquire(S3Storage storage) throws IOException {
    Optional<HeadObjectResponse> first = storage.head(NAME);
    Optional<HeadObjectResponse> held = first;
    while (held.isPresent()
        && !isHeldBy(NOBODY, held.get())
        && age(held.get()).compareTo(LEASE) <= 0) {
      if (!held.get().eTag().equals(first.orElseThrow().eTag())) {
        throw inUse(storage);
      }
      try {
        Thread.sleep(RENEWAL);
      } catch (InterruptedException signal) {
        throw new InterruptedIOException();
      }
      held = storage.head(NAME);
    }
    var lock = new S3Lock(storage, held.map(HeadObjectResponse::eTag).orElse(null));
    try {
      lock.confirm();
    } catch (IOException refusal) {
      if (!storage.encryptsAfter(refusal)) {
        throw refusal;
      }
      lock.confirm();
    }
    lock.requireConditionalPuts();
    Thread.ofVirtual().start(lock::renewUntilClosed);
    return lock;
  }

  private synchronized void requireConditionalPuts() throws IOException {
    String harm = ", so two backups could spoil each other";
    if (put(id, null).isPresent()) {
      throw new IOException(storage + " ignores If-None-Match" + harm);
    } else if (put(id, "\"" + "0".repeat(32) + "\"").isPresent()) {
      throw new IOException(storage + " ignores If-Match" + harm);
    }
  }

  /** Renews it, which proves that nobody else has held it since it was acquired. */
  synchronized void confirm() throws IOException {
    requireNotLost();
    Optional<String> renewed = put(id, tag);
    if (renewed.isEmpty()) {
      // An earlier put may have been applied, and its answer lost.
      renewed = storage.head(NAME).filter(lock -> isHeldBy(id, lock)).map(HeadObjectResponse::eTag);
    }
    isLost = renewed.isEmpty();
    tag = renewed.orElseThrow(() -> inUse(storage));
  }

  /** Ends work that is known to be in vain. It asks nothing, so it proves nothing. */
  void requireNotLost() throws IOException {
    if (isLost) {
      throw inUse(storage);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed.countDown();
    if (!isLost) {
      var _ = put(NOBODY, tag);
    }
  }

  private static IOException inUse(S3Storage storage) {
    return new IOException(storage + " is in use by another backup");
  }

  private static boolean isHeldBy(String holder, HeadObjectResponse lock) {
    return S3Storage.metadata(lock, HOLDER).equals(Optional.of(holder));
  }

  private static Duration age(HeadObjectResponse lock) {
    String now = lock.sdkHttpResponse().firstMatchingHeader("Date").orElseThrow();
    return Duration.between(
        lock.lastModified(), DateTimeFormatter.RFC_1123_DATE_TIME.parse(now, Instant::from));
  }

  private void renewUntilClosed() {
    try {
      while (!closed.await(RENEWAL.toMillis(), TimeUnit.MILLISECONDS)) {
        tryToRenew();
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void tryToRenew() {
    try {
      if (closed.getCount() > 0) {
        confirm();
      }
    } catch (IOException failure) {
      // If it lasts, the next change meets it too.
    }
  }

  private Optional<String> put(String holder, @Nullable String expectedTag) throws IOException {
    byte[] unique = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
    return storage.replace(NAME, expectedTag, unique, Map.of(HOLDER, holder));
  }
}
