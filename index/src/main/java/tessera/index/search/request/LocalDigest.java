package tessera.index.search.request;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Stands for a text in this process's caches. It is salted, so that nobody can write one text that
 * passes for another.
 */
public record LocalDigest(long high, long low) {
  private static final long SALT = ThreadLocalRandom.current().nextLong();

  static LocalDigest of(String text) {
    ByteBuffer salted = ByteBuffer.allocate(Long.BYTES + Character.BYTES * text.length());
    salted.putLong(SALT).asCharBuffer().put(text);
    ByteBuffer digest = ByteBuffer.wrap(sha256().digest(salted.array()));
    return new LocalDigest(digest.getLong(), digest.getLong());
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
