package tessera.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.cluster.secrets.Certificates;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.secrets.SecretsFormat;

class CoordinatorTlsTest {
  @Test
  void theNextAuthorityIsNotShownToAnEnsembleBeforeTheRestart(@TempDir Path directory)
      throws IOException {
    Path secrets = directory.resolve("secrets");
    Path authorities = directory.resolve("ca.pem");
    SecretsFile.create(secrets, Secrets.generate());
    Files.writeString(authorities, SecretsFormat.pem(Certificates.newAuthority().certificate()));
    var _ = CoordinatorTls.existingWithSecrets(secrets, authorities);
    var contexts = new MemberContext();
    SSLContext first = contexts.get();
    SSLContext last = contexts.get();
    assertThat(last).as("a context of files that were read again").isNotSameAs(first);

    SecretsFile.change(secrets, _ -> Secrets.generate());

    assertThat(contexts.get()).isSameAs(last);
  }
}
