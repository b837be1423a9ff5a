package tessera.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** One bucket on loopback. All its objects look old, so no lease has to be waited out. */
final class FakeS3 implements AutoCloseable {
  private static final String PREFIX = "shop/";

  /** The name is empty in a request about the bucket. */
  record Request(String method, String name, URI uri, Headers headers, byte[] body) {
    boolean is(String wantedMethod, String partOfName) {
      return method.equals(wantedMethod) && name.contains(partOfName);
    }
  }

  record Answer(int status, Map<String, List<String>> headers, byte[] body) {
    static Answer of(int status, String text) {
      return new Answer(status, Map.of(), text.getBytes(UTF_8));
    }

    static Answer error(int status, String code) {
      return of(status, "<Error><Code>" + code + "</Code></Error>");
    }
  }

  /** Each as a GET gives it. */
  final Map<String, Answer> objects = new ConcurrentSkipListMap<>();

  /** Stands between the client and {@link #apply}. */
  volatile Function<Request, Answer> network = this::apply;

  private final HttpServer server;

  FakeS3() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::serve);
    server.start();
  }

  S3Storage storage() {
    return new S3Storage(
        "s3://backups/shop",
        client ->
            client
                .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
                .region(Region.US_EAST_1)
                .credentialsProvider(
                    StaticCredentialsProvider.create(AwsBasicCredentials.create("made", "up")))
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .forcePathStyle(true));
  }

  synchronized Answer apply(Request request) {
    if (request.name.isEmpty()) {
      return list(SdkHttpUtils.uriParams(request.uri));
    }
    Answer object = objects.get(request.name);
    List<String> expectedTag = request.headers.get("If-Match");
    boolean isRead = request.is("GET", "") || request.is("HEAD", "");
    if (object == null && (isRead || expectedTag != null)) {
      return Answer.error(404, "NoSuchKey");
    }
    if (object != null
        && (request.headers.containsKey("If-None-Match")
            || (expectedTag != null && !expectedTag.equals(object.headers.get("ETag"))))) {
      return Answer.error(412, "PreconditionFailed");
    }
    if (request.is("DELETE", "")) {
      objects.remove(request.name);
      return Answer.of(204, "");
    }
    return isRead ? object : put(request);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private Answer put(Request request) {
    Map<String, List<String>> headers = new HashMap<>(request.headers);
    headers.keySet().removeIf(name -> !name.startsWith("X-amz-meta-"));
    headers.put("ETag", List.of('"' + Md5Utils.md5AsBase64(request.body) + '"'));
    headers.put("Last-Modified", List.of("Mon, 01 Jan 2001 00:00:00 GMT"));
    objects.put(request.name, new Answer(200, headers, request.body));
    return new Answer(200, headers, new byte[0]);
  }

  private Answer list(Map<String, List<String>> query) {
    if (query.containsKey("uploads")) {
      return Answer.of(200, "<ListMultipartUploadsResult/>");
    }
    String prefix = query.get("prefix").getFirst();
    return Answer.of(
        200,
        objects.keySet().stream()
            .map(name -> PREFIX + name)
            .filter(key -> key.startsWith(prefix))
            .filter(key -> !query.containsKey("delimiter") || key.indexOf('/', prefix.length()) < 0)
            .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
            .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>")));
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      var headers = new Headers();
      headers.putAll(exchange.getRequestHeaders());
      var request =
          new Request(
              exchange.getRequestMethod(),
              exchange.getRequestURI().getPath().replaceFirst("/backups/?(" + PREFIX + ")?", ""),
              exchange.getRequestURI(),
              headers,
              exchange.getRequestBody().readAllBytes());
      Answer answer = network.apply(request);
      exchange.getResponseHeaders().putAll(answer.headers);
      exchange.getResponseHeaders().set("Connection", "close");
      if (request.is("HEAD", "") || answer.body.length == 0) {
        exchange.getResponseHeaders().set("Content-Length", String.valueOf(answer.body.length));
        exchange.sendResponseHeaders(answer.status, -1);
      } else {
        exchange.sendResponseHeaders(answer.status, answer.body.length);
        exchange.getResponseBody().write(answer.body);
      }
    }
  }
}
