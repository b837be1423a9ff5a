package tessera.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.client.Credentials;
import tessera.cluster.secrets.ReservedName;
import tessera.cluster.secrets.SecretsFile;

/** How a command proves itself to nodes. No option takes a key itself, which {@code ps} shows. */
final class CredentialOptions {
  private static final String KEY_VARIABLE = "TESSERA_KEY";

  @Option(
      names = "--secrets",
      paramLabel = "FILE",
      description = "Use this secrets file's admin key, and trust its authority.")
  @Nullable Path secrets;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Or use the API key in this file. Default: the one in " + KEY_VARIABLE + ".")
  @Nullable Path keyFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "Trust the certificates in this PEM file. Default: those that the JVM trusts.")
  @Nullable Path authorities;

  /** Whether to ask for the certificate that nodes show each other. It needs an IP address. */
  boolean asksAsANode;

  Credentials credentials() throws IOException {
    String key = key();
    if (key.isEmpty()) {
      if (authorities != null || keyFile != null) {
        throw new CommandFailure(
            "there is no API key: put one in --key-file FILE, or in " + KEY_VARIABLE);
      }
      return Credentials.NONE;
    }
    if (authorities != null) {
      return Credentials.of(key, authorities);
    }
    if (secrets == null) {
      return Credentials.of(key);
    }
    SSLContext member = SecretsFile.read(secrets).authority().memberContext();
    return Credentials.of(key, asksAsANode ? ReservedName.askedBy(member) : member);
  }

  private String key() throws IOException {
    if (keyFile != null) {
      return Files.readString(keyFile).strip();
    }
    return secrets != null
        ? SecretsFile.read(secrets).strongestKey().secret()
        : requireNonNullElse(System.getenv(KEY_VARIABLE), "").strip();
  }
}
