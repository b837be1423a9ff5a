package tessera.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag that gives a command's cluster its {@link Security}. */
public final class SecretsOption {
  @Option(
      names = "--secrets",
      description = "Run Tessera with TLS and API keys, from 'tessera secrets create'.")
  @Nullable Path file;

  public Security security() throws IOException {
    return file == null ? Security.NONE : Security.of(file);
  }
}
