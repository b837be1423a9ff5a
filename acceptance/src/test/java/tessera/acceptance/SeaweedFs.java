package tessera.acceptance;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;
import tessera.bench.cluster.Await;

/** A real S3 server on loopback, with one key and an empty bucket. */
final class SeaweedFs implements AutoCloseable {
  static final String BUCKET = "backups";
  private static final String KEY = "tessera-test";
  private static final String SECRET = "a-secret-for-this-test";

  final S3Client client;
  private final Path directory;
  private final String endpoint;
  private final Process process;

  SeaweedFs(Path directory) throws IOException, InterruptedException {
    String cache =
        System.getenv().getOrDefault("XDG_CACHE_HOME", System.getenv("HOME") + "/.cache");
    Path weed = Path.of(cache, "tessera/seaweedfs/bin/weed");
    Assumptions.assumeTrue(Files.isExecutable(weed), "SeaweedFS is missing; .ci/run installs it");
    this.directory = Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(KEY, SECRET));
    List<String> command =
        new ArrayList<>(
            List.of(
                weed.toString(),
                "-logtostderr",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-volume.minFreeSpace=10MiB",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock"));
    int port = FreePorts.inARow(8).getFirst();
    endpoint = "http://127.0.0.1:" + port;
    for (String part : List.of("s3", "master", "volume", "filer")) {
      command.add("-%s.port=%d".formatted(part, port++));
      command.add("-%s.port.grpc=%d".formatted(part, port++));
    }
    client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
            .build();
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
  }

  void awaitBucket() throws InterruptedException {
    Await.until("a bucket", Testbed.PATIENCE, this::createsBucket);
  }

  /** All that a command needs to reach it, so that it looks nowhere else. */
  Map<String, String> variables() {
    String none = directory.resolve("no-such-file").toString();
    return Map.of(
        "AWS_ENDPOINT_URL",
        endpoint,
        "AWS_ENDPOINT_URL_S3",
        endpoint,
        "AWS_REGION",
        "us-east-1",
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_SESSION_TOKEN",
        "",
        "AWS_EC2_METADATA_DISABLED",
        "true",
        "AWS_CONFIG_FILE",
        none,
        "AWS_SHARED_CREDENTIALS_FILE",
        none);
  }

  List<S3Object> objects() {
    return client.listObjectsV2(list -> list.bucket(BUCKET)).contents();
  }

  boolean hasUnfinishedUpload() {
    return !client.listMultipartUploads(list -> list.bucket(BUCKET)).uploads().isEmpty();
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    kill();
    client.close();
  }

  private boolean createsBucket() {
    try {
      client.createBucket(create -> create.bucket(BUCKET));
      return true;
    } catch (SdkException starting) {
      return false;
    }
  }
}
