package tessera.cli.backup;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * One object's bytes. Where a connection breaks, it goes on through another. A store that checks
 * its data serves no wrong byte, so an object that it describes and will not send may be damaged.
 */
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
      try {
        if (rest == null) {
          rest = openRest();
        }
        int count = rest.read(into, at, length);
        if (count < 0) {
          throw new EOFException("the store sent no more");
        }
        offset += count;
        return count;
      } catch (FileSystemException refusal) {
        throw refusal;
      } catch (IOException | SdkException broken) {
        close();
        if (tries == MAX_TRIES_WITHOUT_PROGRESS) {
          storage.unsent.add(name);
          throw storage.head(name).isPresent()
              ? new IOException(storage + "/" + name + " cannot be read", broken)
              : gone();
        }
      }
    }
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(rest);
    rest = null;
  }

  private InputStream openRest() throws IOException {
    try {
      return storage
          .callIfUnchanged(
              name,
              s3 ->
                  s3.getObject(
                      get ->
                          get.bucket(storage.bucket)
                              .key(storage.prefix + name)
                              .ifMatch(object.eTag())
                              .range("bytes=" + offset + "-")))
          .orElseThrow(this::gone);
    } catch (FileSystemException failure) {
      if (S3Storage.hasCode(failure, "InvalidObjectState")) {
        storage.archived.add(name);
        throw new IOException(storage + "/" + name + " is archived; have the store restore it");
      }
      if (failure.getCause() instanceof S3Exception refusal
          && refusal.statusCode() == HttpURLConnection.HTTP_INTERNAL_ERROR) {
        throw new IOException(failure);
      }
      throw failure;
    }
  }

  private IOException gone() {
    return new NoSuchFileException(storage + "/" + name);
  }
}
