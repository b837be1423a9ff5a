package tessera.cluster.secrets;

import static org.bouncycastle.asn1.x509.Extension.authorityKeyIdentifier;
import static org.bouncycastle.asn1.x509.Extension.basicConstraints;
import static org.bouncycastle.asn1.x509.Extension.extendedKeyUsage;
import static org.bouncycastle.asn1.x509.Extension.keyUsage;
import static org.bouncycastle.asn1.x509.Extension.subjectAlternativeName;
import static org.bouncycastle.asn1.x509.Extension.subjectKeyIdentifier;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Makes an authority, and the certificates that its nodes show their clients. */
public final class Certificates {
  /** Either way from now. Apple's clients refuse a server's certificate of over 825 days. */
  private static final Duration SERVER_VALIDITY = Duration.ofDays(365);

  // An authority is valid at any time, so that no clock can split a cluster.
  private static final Instant ALWAYS_FROM = Instant.parse("2000-01-01T00:00:00Z");
  private static final Instant ALWAYS_UNTIL = Instant.parse("9999-12-31T23:59:59Z");

  private static final SecureRandom RANDOM = new SecureRandom();

  /** A certificate and its key. */
  public record Issued(PrivateKey key, X509Certificate certificate) {
    @Override
    public String toString() {
      return certificate.getSubjectX500Principal().getName();
    }
  }

  private Certificates() {}

  public static Authority newAuthority() {
    try {
      KeyPair pair = newKeyPair();
      var name = new X500Principal("CN=Tessera cluster %016x".formatted(RANDOM.nextLong()));
      KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder draft =
          draft(name, name, pair.getPublic(), ALWAYS_FROM, ALWAYS_UNTIL)
              .addExtension(basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  keyUsage, true, new KeyUsage(KeyUsage.digitalSignature | KeyUsage.keyCertSign))
              .addExtension(extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds));
      return new Authority(pair.getPrivate(), sign(draft, pair.getPrivate()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate authority", e);
    }
  }

  /** For these host names and addresses. It is a server's only, so it makes nobody a member. */
  public static Issued issue(Authority authority, Collection<String> hosts) {
    return issue(
        authority, new X500Principal("CN=Tessera node"), KeyPurposeId.id_kp_serverAuth, hosts);
  }

  /** For an existing ZooKeeper ensemble. It makes nobody a member either. */
  public static Issued issueToClient(Authority authority, X500Principal subject) {
    return issue(authority, subject, KeyPurposeId.id_kp_clientAuth, List.of());
  }

  private static Issued issue(
      Authority authority, X500Principal subject, KeyPurposeId purpose, Collection<String> hosts) {
    try {
      KeyPair pair = newKeyPair();
      Instant now = Instant.now();
      X509v3CertificateBuilder draft =
          draft(
                  authority.certificate().getSubjectX500Principal(),
                  subject,
                  pair.getPublic(),
                  now.minus(SERVER_VALIDITY),
                  now.plus(SERVER_VALIDITY))
              .addExtension(
                  authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(authority.certificate().getPublicKey()))
              .addExtension(keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(extendedKeyUsage, false, new ExtendedKeyUsage(purpose));
      if (!hosts.isEmpty()) {
        var names = hosts.stream().map(Certificates::nameOf).toArray(GeneralName[]::new);
        draft.addExtension(subjectAlternativeName, false, new GeneralNames(names));
      }
      return new Issued(pair.getPrivate(), sign(draft, authority.key()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for " + subject + hosts, e);
    }
  }

  /** Whether what the key signs passes with the certificate. */
  static boolean isKeyOf(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature = Signature.getInstance(certificate.getSigAlgName());
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signed);
  }

  private static GeneralName nameOf(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null
        ? new GeneralName(GeneralName.dNSName, host)
        : new GeneralName(GeneralName.iPAddress, NetUtil.bytesToIpAddress(address));
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Instant from, Instant until)
      throws GeneralSecurityException, IOException {
    var serial = new BigInteger(128, RANDOM);
    return new JcaX509v3CertificateBuilder(
            issuer, serial, Date.from(from), Date.from(until), subject, key)
        .addExtension(
            subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
