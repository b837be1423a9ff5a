package tessera.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import software.amazon.awssdk.utils.Md5Utils;

/** The objects under one prefix of a bucket. AWS's usual settings say where, and as whom. */
final class S3Storage implements BackupStorage {
  private static final Pattern URL =
      Pattern.compile("s3://([\\w.-]+)((?:/(?!\\.\\.?(?:/|$))[^/]+)*)/?");

  final String bucket;

  /** Empty, or ends in a slash. */
  final String prefix;

  /** See {@link #failedToSend}. */
  final Set<String> unsent = ConcurrentHashMap.newKeySet();

  /** Those of them that a lifecycle rule has moved to where they cannot be read. */
  final Set<String> archived = ConcurrentHashMap.newKeySet();

  private final @Nullable String kmsKey = System.getenv("TESSERA_S3_KMS_KEY");

  /** Null leaves it to the bucket. */
  private volatile @Nullable ServerSideEncryption encryption =
      kmsKey == null ? null : ServerSideEncryption.AWS_KMS;

  /** Ceph, and the stores that are built on it, match no tag that has its quotation marks. */
  private volatile boolean wantsBareTags;

  private final String url;
  private final Consumer<S3ClientBuilder> settings;
  private @Nullable S3Client client;

  S3Storage(String text) {
    this(text, _ -> {});
  }

  /** These settings override the environment's. */
  S3Storage(String text, Consumer<S3ClientBuilder> settings) {
    this.settings = settings;
    Matcher parts = URL.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(text + " is not s3://BUCKET or s3://BUCKET/PREFIX");
    }
    bucket = parts.group(1);
    prefix = (parts.group(2) + "/").substring(1);
    url = "s3://" + bucket + parts.group(2);
  }

  @Override
  public List<String> list() throws IOException {
    return namesUnder("", "/");
  }

  @Override
  public List<String> listFolders() throws IOException {
    return namesUnder(BackupDescription.FOLDERS, null);
  }

  @Override
  public InputStream open(String name) throws IOException {
    unsent.remove(name);
    archived.remove(name);
    return new S3Input(
        this, name, head(name).orElseThrow(() -> new NoSuchFileException(url + "/" + name)));
  }

  @Override
  public boolean failedToSend(String name) {
    return unsent.contains(name);
  }

  @Override
  public boolean isArchived(String name) {
    return archived.contains(name);
  }

  @Override
  public BackupStorage.Writer lock() throws IOException {
    return new S3Writer(this, S3Lock.acquire(this));
  }

  @Override
  public String toString() {
    return url;
  }

  Optional<HeadObjectResponse> head(String name) throws IOException {
    return call(
        name,
        s3 -> {
          try {
            return Optional.of(s3.headObject(head -> head.bucket(bucket).key(prefix + name)));
          } catch (NoSuchKeyException absent) {
            return Optional.empty();
          }
        });
  }

  static Optional<String> metadata(HeadObjectResponse object, String name) {
    return object.sdkHttpResponse().firstMatchingHeader("x-amz-meta-" + name);
  }

  /** Every put has a checksum, without which a bucket with Object Lock refuses it. */
  PutObjectRequest.Builder put(String name, byte[] bytes, Map<String, String> metadata) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(prefix + name)
        .metadata(metadata)
        .serverSideEncryption(encryption)
        .ssekmsKeyId(kmsKey)
        .contentMD5(Md5Utils.md5AsBase64(bytes));
  }

  CreateMultipartUploadRequest upload(String name, Map<String, String> metadata) {
    return CreateMultipartUploadRequest.builder()
        .bucket(bucket)
        .key(prefix + name)
        .metadata(metadata)
        .serverSideEncryption(encryption)
        .ssekmsKeyId(kmsKey)
        .build();
  }

  /**
   * Takes the refusal of a first put. Returns whether it may be that of a policy which wants every
   * put to ask for encryption, as they then do. One that names KMS is of a key that the bucket
   * uses.
   */
  boolean encryptsAfter(IOException failure) {
    boolean mayHelp =
        encryption == null
            && hasCode(failure, "AccessDenied")
            && !String.valueOf(failure.getCause()).toLowerCase(Locale.ROOT).contains("kms:");
    if (mayHelp) {
      encryption = ServerSideEncryption.AES256;
    }
    return mayHelp;
  }

  static boolean hasCode(IOException failure, String code) {
    return failure.getCause() instanceof S3Exception refusal
        && refusal.awsErrorDetails() != null
        && code.equals(refusal.awsErrorDetails().errorCode());
  }

  /** Gives the new tag, or nothing if the object's is not this one. Null stands for no object. */
  Optional<String> replace(
      String name, @Nullable String expectedTag, byte[] bytes, Map<String, String> metadata)
      throws IOException {
    Optional<String> tag = putIf(name, expectedTag, wantsBareTags, bytes, metadata);
    if (tag.isEmpty()
        && !wantsBareTags
        && head(name).filter(object -> object.eTag().equals(expectedTag)).isPresent()) {
      tag = putIf(name, expectedTag, /* isBare= */ true, bytes, metadata);
      if (tag.isPresent()) {
        wantsBareTags = true;
      }
    }
    return tag;
  }

  private Optional<String> putIf(
      String name,
      @Nullable String expectedTag,
      boolean isBare,
      byte[] bytes,
      Map<String, String> metadata)
      throws IOException {
    PutObjectRequest request =
        put(name, bytes, metadata)
            .ifMatch(isBare && expectedTag != null ? expectedTag.replace("\"", "") : expectedTag)
            .ifNoneMatch(expectedTag == null ? "*" : null)
            .build();
    return callIfUnchanged(name, s3 -> s3.putObject(request, RequestBody.fromBytes(bytes)).eTag());
  }

  /** Makes a conditional request, and gives nothing if its object has changed or gone. */
  <T> Optional<T> callIfUnchanged(String name, Function<S3Client, T> request) throws IOException {
    return call(
        name,
        s3 -> {
          try {
            return Optional.of(request.apply(s3));
          } catch (S3Exception refusal) {
            if (refusal instanceof NoSuchKeyException
                || refusal.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
              return Optional.empty();
            }
            throw refusal;
          }
        });
  }

  /** Makes a request about one object. Any thread may. */
  <T> T call(String name, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client());
    } catch (SdkException | UncheckedIOException cause) {
      throw failure(name, cause);
    }
  }

  IOException failure(String name, Exception cause) {
    var failure = new FileSystemException(url + "/" + name);
    failure.initCause(cause);
    return failure;
  }

  private List<String> namesUnder(String folder, @Nullable String delimiter) throws IOException {
    return call(
        folder,
        s3 ->
            s3
                .listObjectsV2Paginator(
                    list -> list.bucket(bucket).prefix(prefix + folder).delimiter(delimiter))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                .toList());
  }

  private synchronized S3Client client() {
    if (client == null) {
      // An instance's role is taken on request, and not because a key was forgotten.
      SdkSystemSetting noMetadata = SdkSystemSetting.AWS_EC2_METADATA_DISABLED;
      if (System.getenv(noMetadata.environmentVariable()) == null) {
        System.getProperties().putIfAbsent(noMetadata.property(), "true");
      }
      client =
          S3Client.builder()
              .httpClientBuilder(UrlConnectionHttpClient.builder())
              // Other stores than AWS's may have no host name for each bucket, nor its newer
              // checksums.
              .forcePathStyle(
                  Stream.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
                      .anyMatch(System.getenv()::containsKey))
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .overrideConfiguration(
                  all -> all.retryStrategy(retry -> retry.retryOnException(S3Storage::isConflict)))
              .applyMutation(settings)
              .build();
    }
    return client;
  }

  /** S3 asks for a conditional put to be repeated if it met another request for its object. */
  private static boolean isConflict(Throwable failure) {
    return failure instanceof S3Exception refusal
        && refusal.statusCode() == HttpURLConnection.HTTP_CONFLICT;
  }
}
