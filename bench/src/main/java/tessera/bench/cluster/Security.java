package tessera.bench.cluster;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.client.Credentials;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;

/**
 * Whether a cluster runs with secrets, and what its driver must then show.
 *
 * @param flags for every {@code tessera} command that starts a part of it
 * @param tls the same trust as the credentials', for connections that Netty makes
 */
public record Security(List<String> flags, Credentials credentials, @Nullable SslContext tls) {
  public static final Security NONE = new Security(List.of(), Credentials.NONE, null);

  public static Security of(Path file) throws IOException {
    Secrets secrets = SecretsFile.read(file);
    return new Security(
        List.of("--secrets=" + file.toAbsolutePath()),
        Credentials.of(secrets.strongestKey().secret(), secrets.authority().memberContext()),
        SslContextBuilder.forClient().trustManager(secrets.authority().certificate()).build());
  }

  public List<String> addTo(List<String> command) {
    return Stream.concat(command.stream(), flags.stream()).toList();
  }
}
