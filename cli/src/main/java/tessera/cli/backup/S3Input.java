package tessera.cli.backup;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** One object's bytes. Where a connection breaks, it goes on through another. */
final class S3Input extends InputStream {
  private static final int MAX_TRIES_WITHOUT_PROGRESS = 3;

  private final S3Storage storage;
  private final String name;
  private final HeadObjectResponse object;
  private @Nullable InputStream rest;
  private long offset;

  S3Input(S3Storage storage, String name, HeadObjectResponse object) {
    this.storage = storage;
    this.name = name;
    this.object = object;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (offset == object.contentLength()) {
      return length == 0 ? 0 : -1;
    }
    for (int tries = 1; ; tries++) {
      if (rest == null) {
        rest =
            storage
                .callIfUnchanged(
                    name,
                    s3 ->
                        s3.getObject(
                            get ->
                                get.bucket(storage.bucket)
                                    .key(storage.prefix + name)
                                    .ifMatch(object.eTag())
                                    .range("bytes=" + offset + "-")))
                .orElseThrow(() -> new NoSuchFileException(storage + "/" + name));
      }
      try {
        int count = rest.read(into, at, length);
        if (count < 0) {
          throw new EOFException("the connection ended early");
        }
        offset += count;
        return count;
      } catch (IOException | SdkException broken) {
        close();
        if (tries == MAX_TRIES_WITHOUT_PROGRESS) {
          throw storage.failure(name, broken);
        }
      }
    }
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(rest);
    rest = null;
  }
}
