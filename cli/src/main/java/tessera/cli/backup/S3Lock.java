package tessera.cli.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A lease on a prefix: an object that its holder keeps rewriting by conditional puts. Without it,
 * one backup would prune the files that another has yet to describe. Thread-safe.
 */
final class S3Lock implements Closeable {
  private static final String NAME = "tessera.lock";
  private static final Duration LEASE = Duration.ofSeconds(30);
  private static final Duration RENEWAL = Duration.ofSeconds(3);

  /** How long a change may take, so that it ends within the lease that was confirmed before it. */
  static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(15);

  private final S3Storage storage;
  private final CountDownLatch closed = new CountDownLatch(1);
  private @Nullable String tag;
  private long renewedNanos;

  private S3Lock(S3Storage storage, @Nullable String tag) {
    this.storage = storage;
    this.tag = tag;
  }

  /** Waits out a dead holder's lease, by the store's clock, and fails if its holder lives. */
  static S3Lock acquire(S3Storage storage) throws IOException {
    Optional<HeadObjectResponse> first = storage.head(NAME);
    Optional<HeadObjectResponse> held = first;
    while (held.isPresent() && age(held.get()).compareTo(LEASE) <= 0) {
      if (!held.get().eTag().equals(first.orElseThrow().eTag())) {
        throw new IOException(storage + " is in use by another backup");
      }
      try {
        Thread.sleep(RENEWAL);
      } catch (InterruptedException signal) {
        throw new InterruptedIOException();
      }
      held = storage.head(NAME);
    }
    var lock = new S3Lock(storage, held.map(HeadObjectResponse::eTag).orElse(null));
    lock.renew();
    if (lock.put(null).isPresent()) {
      throw new IOException(
          storage + " ignores If-None-Match, so two backups could spoil each other");
    }
    Thread.ofVirtual().start(lock::renewUntilClosed);
    return lock;
  }

  /** Returns only while it is held for well over {@link #CHANGE_TIMEOUT} more. */
  synchronized void confirm() throws IOException {
    while (System.nanoTime() - renewedNanos > LEASE.minus(CHANGE_TIMEOUT).toNanos() / 2) {
      renew();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed.countDown();
    confirm();
    storage.call(
        NAME,
        s3 ->
            s3.deleteObject(
                delete ->
                    delete
                        .bucket(storage.bucket)
                        .key(storage.prefix + NAME)
                        .overrideConfiguration(call -> call.apiCallTimeout(CHANGE_TIMEOUT))));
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
        renew();
      }
    } catch (IOException failure) {
      // If it lasts, the next change meets it too.
    }
  }

  private synchronized void renew() throws IOException {
    long askedNanos = System.nanoTime();
    tag = put(tag).orElseThrow(() -> new IOException(storage + " is in use by another backup"));
    renewedNanos = askedNanos;
  }

  /** Gives the new tag, or nothing if the object's is not this one. Null stands for no object. */
  private Optional<String> put(@Nullable String expectedTag) throws IOException {
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(storage.bucket)
            .key(storage.prefix + NAME)
            .ifMatch(expectedTag)
            .ifNoneMatch(expectedTag == null ? "*" : null)
            .build();
    return storage.call(
        NAME,
        s3 -> {
          try {
            return Optional.of(
                s3.putObject(request, RequestBody.fromString(UUID.randomUUID().toString())).eTag());
          } catch (S3Exception refusal) {
            if (refusal.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
              throw refusal;
            }
            return Optional.empty();
          }
        });
  }
}
