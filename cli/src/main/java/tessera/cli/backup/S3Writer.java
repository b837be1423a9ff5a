package tessera.cli.backup;

import static tessera.cli.backup.BackupRepository.JSON;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.utils.Md5Utils;
import tessera.store.file.Checksums;

/**
 * Streams a node's files into objects. An object appears only once its bytes have passed their
 * checksums, and it carries their digest, by which a later backup tells it from a namesake.
 */
record S3Writer(S3Storage storage, S3Lock lock) implements BackupStorage.Writer {
  /** The SHA-256 of {@link RemoteBackup#digests}, in hex. */
  private static final String DIGEST = "tessera-digest";

  /** Tells the object that one upload has made from a namesake. */
  private static final String UPLOAD = "tessera-upload";

  private static final int MAX_PARTS = 10_000;
  private static final int MIN_PART_BYTES = 2 * RemoteBackup.CHUNK_BYTES;
  private static final int PARTS_IN_FLIGHT = 4;

  @Override
  public BackupDescription begin(BackupDescription backup, BackupRepository.Contents earlier)
      throws IOException {
    String tag = tagOf(LastRun.NAME);
    LastRun last = LastRun.in(storage);
    String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    Optional<BackupDescription> newest = earlier.backups().reversed().stream().findFirst();
    List<BackupDescription.File> reusable = new ArrayList<>(last.leftFor(backup.clusterId()));
    newest.ifPresent(it -> reusable.addAll(it.files()));
    BackupDescription placed = backup.placedBy(id, reusable);
    replace(LastRun.NAME, tag, JSON.writeValueAsBytes(last.followedBy(id, placed, earlier)));
    abortUnfinishedUploads();
    return newest.map(placed::after).orElse(placed);
  }

  @Override
  public boolean has(BackupDescription.File file, Runnable onProgress) throws IOException {
    onProgress.run();
    return storedDigest(file).isPresent()
        && new BackupRepository(storage).isSound(file, onProgress);
  }

  @Override
  public boolean isSame(BackupDescription.File file, RemoteBackup remote) throws IOException {
    return storedDigest(file).equals(Optional.of(digestOf(remote.digests(file))));
  }

  @Override
  public BackupStorage.Fetched fetch(BackupDescription.File file, RemoteBackup remote)
      throws IOException {
    String name = file.nameInRepository();
    var parts = new Parts(file, remote);
    Map<String, String> metadata = Map.of(DIGEST, digestOf(parts.expectedDigests));
    if (file.bytes() <= MIN_PART_BYTES) {
      byte[] whole = parts.next();
      lock.requireNotLost();
      storage.call(
          name,
          s3 ->
              s3.putObject(
                  storage.put(name, whole, metadata).build(), RequestBody.fromBytes(whole)));
    } else {
      upload(name, parts, metadata);
    }
    return () -> {};
  }

  @Override
  public void publish(String name, BackupDescription backup) throws IOException {
    Set<String> present = new BackupRepository(storage).names();
    for (BackupDescription.File file : backup.files()) {
      if (!present.contains(file.nameInRepository())) {
        throw new IOException(
            file.nameInRepository() + " has gone from " + storage + "; try again");
      }
    }
    replace(name, tagOf(name), DescriptionFile.encode(backup));
    // This fails if another has taken the lock meanwhile, and so may have pruned the files.
    replace(LastRun.NAME, tagOf(LastRun.NAME), JSON.writeValueAsBytes(LastRun.in(storage).done()));
  }

  /** The names were chosen under the lock, and are never used again, so a delete may be late. */
  @Override
  public void delete(List<String> names) throws IOException {
    if (!names.isEmpty()) {
      lock.confirm();
    }
    for (String name : names) {
      lock.requireNotLost();
      storage.call(
          name,
          s3 ->
              s3.deleteObject(delete -> delete.bucket(storage.bucket).key(storage.prefix + name)));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private @Nullable String tagOf(String name) throws IOException {
    return storage.head(name).map(HeadObjectResponse::eTag).orElse(null);
  }

  private void replace(String name, @Nullable String tag, byte[] bytes) throws IOException {
    lock.confirm();
    if (storage.replace(name, tag, bytes, Map.of()).isEmpty() && !holds(name, bytes)) {
      throw new IOException("another backup has written " + storage + "/" + name + "; try again");
    }
  }

  private boolean holds(String name, byte[] bytes) throws IOException {
    try (InputStream in = storage.open(name)) {
      return Arrays.equals(in.readAllBytes(), bytes);
    }
  }

  private Optional<String> storedDigest(BackupDescription.File file) throws IOException {
    return storage
        .head(file.nameInRepository())
        .filter(object -> object.contentLength() == file.bytes())
        .flatMap(object -> S3Storage.metadata(object, DIGEST));
  }

  private void upload(String name, Parts parts, Map<String, String> metadata) throws IOException {
    String key = storage.prefix + name;
    String mark = UUID.randomUUID().toString();
    Map<String, String> marked = new HashMap<>(metadata);
    marked.put(UPLOAD, mark);
    String id =
        storage.call(name, s3 -> s3.createMultipartUpload(storage.upload(name, marked))).uploadId();
    List<CompletedPart> done = new ArrayList<>();
    Queue<Future<CompletedPart>> inFlight = new ArrayDeque<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      while (parts.hasNext() || !inFlight.isEmpty()) {
        if (parts.hasNext() && inFlight.size() < PARTS_IN_FLIGHT) {
          int number = done.size() + inFlight.size() + 1;
          byte[] bytes = parts.next();
          inFlight.add(threads.submit(() -> uploadPart(name, id, number, bytes)));
        } else {
          done.add(inFlight.remove().get());
        }
      }
    } catch (ExecutionException | InterruptedException failure) {
      throw new IOException(
          "cannot upload " + name, Objects.requireNonNullElse(failure.getCause(), failure));
    }
    lock.requireNotLost();
    try {
      storage.call(
          name,
          s3 ->
              s3.completeMultipartUpload(
                  end ->
                      end.bucket(storage.bucket)
                          .key(key)
                          .uploadId(id)
                          .multipartUpload(all -> all.parts(done))));
    } catch (IOException failure) {
      // If the first answer was lost, MinIO no longer knows the upload that it has completed.
      if (!S3Storage.hasCode(failure, "NoSuchUpload")
          || !storage
              .head(name)
              .flatMap(made -> S3Storage.metadata(made, UPLOAD))
              .equals(Optional.of(mark))) {
        throw failure;
      }
    }
  }

  private CompletedPart uploadPart(String name, String id, int number, byte[] bytes)
      throws IOException {
    UploadPartRequest part =
        UploadPartRequest.builder()
            .bucket(storage.bucket)
            .key(storage.prefix + name)
            .uploadId(id)
            .partNumber(number)
            .contentMD5(Md5Utils.md5AsBase64(bytes))
            .build();
    String tag = storage.call(name, s3 -> s3.uploadPart(part, RequestBody.fromBytes(bytes))).eTag();
    return CompletedPart.builder().partNumber(number).eTag(tag).build();
  }

  /** Those of backups that were cut off take room, though no listing shows them. */
  private void abortUnfinishedUploads() throws IOException {
    try {
      for (MultipartUpload upload : unfinishedUploads()) {
        String name = upload.key().substring(storage.prefix.length());
        if (BackupDescription.File.isNameInRepository(name)) {
          abort(name, upload);
        }
      }
    } catch (IOException failure) {
      // The right to list them is the bucket's, which a key that is confined to a prefix lacks.
      if (!S3Storage.hasCode(failure, "AccessDenied")) {
        throw failure;
      }
    }
  }

  private List<MultipartUpload> unfinishedUploads() throws IOException {
    return storage.call(
        "",
        s3 ->
            s3
                .listMultipartUploadsPaginator(
                    list -> list.bucket(storage.bucket).prefix(storage.prefix))
                .uploads()
                .stream()
                .toList());
  }

  private void abort(String name, MultipartUpload upload) throws IOException {
    lock.confirm();
    try {
      storage.call(
          name,
          s3 ->
              s3.abortMultipartUpload(
                  abort ->
                      abort.bucket(storage.bucket).key(upload.key()).uploadId(upload.uploadId())));
    } catch (IOException failure) {
      if (!S3Storage.hasCode(failure, "NoSuchUpload")) {
        throw failure;
      }
    }
  }

  private static String digestOf(byte[] digests) {
    return HexFormat.of().formatHex(Checksums.sha256(digests));
  }

  /** A node's file, part by part. The last comes only if the whole is sound. */
  private static final class Parts {
    final byte[] expectedDigests;
    private final BackupDescription.File file;
    private final RemoteBackup remote;
    private final CRC32C crc = new CRC32C();
    private final ByteArrayOutputStream digests = new ByteArrayOutputStream();
    private long offset;

    Parts(BackupDescription.File file, RemoteBackup remote) throws IOException {
      this.file = file;
      this.remote = remote;
      this.expectedDigests = remote.digests(file);
    }

    boolean hasNext() {
      return offset < file.bytes();
    }

    byte[] next() throws IOException {
      long partBytes = Math.max(MIN_PART_BYTES, Math.ceilDiv(file.bytes(), MAX_PARTS));
      var part = new ByteArrayOutputStream();
      while (hasNext() && part.size() < partBytes) {
        byte[] chunk = remote.readChunk(file, offset);
        offset += chunk.length;
        crc.update(chunk);
        digests.writeBytes(Checksums.sha256(chunk));
        part.writeBytes(chunk);
      }
      if (!hasNext()
          && (crc.getValue() != file.crc32c()
              || !Arrays.equals(digests.toByteArray(), expectedDigests))) {
        throw RemoteBackup.arrivedDamaged(file);
      }
      return part.toByteArray();
    }
  }
}
