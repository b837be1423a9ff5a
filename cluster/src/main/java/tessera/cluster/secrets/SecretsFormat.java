package tessera.cluster.secrets;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.util.PemReader;

/**
 * The text of a secrets file: a line {@code key NAME ROLE KEY} for each API key, with any {@link
 * KeyLimits} at its end, then the authority's certificate and private key in PEM. Readers of PEM
 * skip what stands outside its blocks, so ZooKeeper takes the same file as its key store and its
 * trust store.
 */
public final class SecretsFormat {
  private static final String HEADING =
      "# Tessera's secrets. Whoever reads this file can read and change the whole cluster.\n";

  private SecretsFormat() {}

  public static String format(Secrets secrets) {
    var text = new StringBuilder(HEADING);
    for (ApiKey key : secrets.keys()) {
      text.append(
          "key %s %s %s%s\n".formatted(key.name(), key.role(), key.secret(), key.limitsSuffix()));
    }
    Authority authority = secrets.authority();
    return text + pem(authority.certificate(), authority.key());
  }

  public static String pem(X509Certificate certificate, PrivateKey key) {
    return pem(certificate) + pem("PRIVATE KEY", key.getEncoded());
  }

  public static String pem(X509Certificate certificate) {
    try {
      return pem("CERTIFICATE", certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException("a certificate that was read cannot be written", e);
    }
  }

  private static String pem(String type, byte[] der) {
    String lines = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(type, lines);
  }

  /** Throws an {@link IllegalArgumentException} that quotes nothing secret. */
  public static Secrets parse(String text) {
    return new Secrets(authorityIn(text), keysIn(text.lines().toList()));
  }

  private static Authority authorityIn(String text) {
    try {
      List<X509Certificate> certificates = PemReader.readCertificateChain(text);
      PrivateKey key = PemReader.loadPrivateKey(text, Optional.empty());
      if (certificates.size() == 1 && Certificates.isKeyOf(key, certificates.getFirst())) {
        return new Authority(key, certificates.getFirst());
      }
    } catch (GeneralSecurityException | IOException | IllegalArgumentException damaged) {
      // Its message might quote the key.
    }
    throw new IllegalArgumentException("it must hold one whole certificate and its private key");
  }

  private static List<ApiKey> keysIn(List<String> lines) {
    List<ApiKey> keys = new ArrayList<>();
    boolean inPem = false;
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.startsWith("-----")) {
        inPem = line.startsWith("-----BEGIN");
      } else if (!inPem && !line.isEmpty() && !line.startsWith("#")) {
        try {
          keys.add(keyIn(line.split("\\s+", 5)));
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException("line " + (i + 1) + ": " + e.getMessage());
        }
      }
    }
    return keys;
  }

  private static ApiKey keyIn(String[] words) {
    if (words.length < 4
        || (words.length > 4 && !words[4].startsWith("{"))
        || !words[0].equals("key")) {
      throw new IllegalArgumentException("expected 'key NAME ROLE KEY'");
    }
    return new ApiKey(
        words[1],
        Access.ofKey(words[2]),
        words[3],
        words.length > 4 ? KeyLimits.parse(words[4]) : KeyLimits.NONE);
  }
}
