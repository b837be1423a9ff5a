package tessera.bench.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Engine.Server;
import tessera.client.Credentials;
import tessera.verify.oracle.Json;

/** Reads an export from a blocking socket, without the cost of parsing its listings. */
record TesseraScan(HttpURLConnection connection, BufferedReader lines, long snapshot)
    implements Scan {
  private static final String LISTING = "{\"listing\":";
  private static final int TIMEOUT_MILLIS = 30_000;

  static Scan open(Server server, Credentials credentials, String request) throws IOException {
    URI address = URI.create(credentials.url(server.http(), "/v1/export"));
    var connection = (HttpURLConnection) address.toURL().openConnection();
    credentials
        .authorization()
        .ifPresent(key -> connection.setRequestProperty("Authorization", key));
    if (connection instanceof HttpsURLConnection https) {
      credentials.tls().ifPresent(tls -> https.setSSLSocketFactory(tls.getSocketFactory()));
    }
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setDoOutput(true);
    try (OutputStream body = connection.getOutputStream()) {
      body.write(request.getBytes(UTF_8));
    }
    if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
      try (InputStream problem = connection.getErrorStream()) {
        String detail = problem == null ? "" : new String(problem.readAllBytes(), UTF_8).strip();
        throw new IOException(
            "the export was refused with " + connection.getResponseCode() + " " + detail);
      }
    }
    var lines = new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
    long snapshot = Json.parse(nextLine(lines)).required("snapshot").asLong();
    return new TesseraScan(connection, lines, snapshot);
  }

  @Override
  public @Nullable String next() throws IOException {
    String line = nextLine(lines);
    while (line.startsWith("{\"cursor\"")) {
      line = nextLine(lines);
    }
    if (line.startsWith(LISTING)) {
      return line.substring(LISTING.length(), line.length() - 1);
    }
    if (line.startsWith("{\"done\"")) {
      return null;
    }
    throw new IOException("the export ended with " + line);
  }

  @Override
  public void close() {
    connection.disconnect();
  }

  private static String nextLine(BufferedReader lines) throws IOException {
    String line = lines.readLine();
    if (line == null) {
      throw new IOException("the export has no last line");
    }
    return line;
  }
}
