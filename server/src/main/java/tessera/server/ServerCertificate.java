package tessera.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.apache.zookeeper.util.PemReader;
import tessera.cluster.secrets.Authority;
import tessera.cluster.secrets.Certificates;

/** Where the certificate that a node shows its clients comes from. */
public sealed interface ServerCertificate {
  /** A value that changes when {@link #load} would give a newer certificate. */
  Object version() throws IOException;

  Loaded load() throws IOException;

  /** A certificate that is ready to be shown, and its chain. */
  record Loaded(SslContext context, List<X509Certificate> chain) {
    /** When the first of its chain to expire does. */
    Instant expiry() {
      return chain.stream()
          .map(link -> link.getNotAfter().toInstant())
          .min(Comparator.naturalOrder())
          .orElseThrow();
    }
  }

  /** One that the node makes itself each day, for the names and addresses that it goes by. */
  record Own(Authority authority, Set<String> hosts) implements ServerCertificate {
    @Override
    public Object version() {
      return LocalDate.now(ZoneOffset.UTC);
    }

    @Override
    public Loaded load() throws SSLException {
      Certificates.Issued issued = Certificates.issue(authority, hosts);
      return new Loaded(
          build(SslContextBuilder.forServer(issued.key(), issued.certificate())),
          List.of(issued.certificate()));
    }
  }

  /** The operator's, in PEM files: the chain with the node's own first, and its key. */
  record Given(Path chain, Path key) implements ServerCertificate {
    @Override
    public Object version() throws IOException {
      return List.of(Files.readString(chain, ISO_8859_1), Files.readString(key, ISO_8859_1));
    }

    @Override
    public Loaded load() throws IOException {
      try {
        String pem = Files.readString(chain, ISO_8859_1);
        SslContext context =
            build(
                SslContextBuilder.forServer(
                    new ByteArrayInputStream(pem.getBytes(ISO_8859_1)), contentOf(key)));
        CertificateCheck.rehearse(context);
        return new Loaded(context, PemReader.readCertificateChain(pem));
      } catch (IllegalArgumentException | SSLException | CertificateException e) {
        throw new IOException(
            "%s and %s are not a PEM certificate and its unencrypted key of type RSA, P-256 or P-384"
                .formatted(chain, key));
      }
    }

    private static InputStream contentOf(Path file) throws IOException {
      return new ByteArrayInputStream(Files.readAllBytes(file));
    }
  }

  private static SslContext build(SslContextBuilder builder) throws SSLException {
    return builder.protocols("TLSv1.3", "TLSv1.2").build();
  }
}
