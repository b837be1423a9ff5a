package tessera.cluster.secrets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsFileTest {
  private final Secrets secrets = Secrets.generate();
  private Path file;

  @BeforeEach
  void create(@TempDir Path directory) throws IOException {
    file = directory.resolve("secrets");
    SecretsFile.create(file, secrets);
  }

  @Test
  void isItsOwnersAloneAndIsNeverReplaced() throws IOException {
    assertThat(permissions()).isEqualTo("rw-------");
    assertThatThrownBy(() -> SecretsFile.create(file, Secrets.generate()))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(SecretsFile.read(file)).isEqualTo(secrets);

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> SecretsFile.read(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void theDraftOfAChangeThatWasKilledIsNamedWithItsRemedy() throws IOException {
    Path draft = Files.createFile(file.resolveSibling("secrets.new")).toRealPath();
    assertThatThrownBy(() -> SecretsFile.change(file, old -> old.without("search")))
        .hasMessageContainingAll("killed", "remove " + draft);
    assertThat(draft).exists();
  }

  @Test
  void aChangeKeepsThePermissionsAndARefusedOneLeavesNothing() throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    ApiKey shop = ApiKey.generate("shop", Access.SEARCH);
    SecretsFile.change(file, old -> old.with(shop).without("search"));
    assertThatThrownBy(() -> SecretsFile.change(file, old -> old.with(shop)))
        .hasMessageContaining("already a key named shop");

    assertThat(SecretsFile.read(file).keys())
        .extracting(ApiKey::name)
        .containsExactly("export", "write", "admin", "shop");
    assertThat(permissions()).isEqualTo("rw-r-----");
    assertThat(file.getParent().toFile().list()).containsExactly("secrets");
  }

  @Test
  void aChangeThatCouldNotBeReadBackIsRefused() throws IOException {
    var many =
        new Secrets(
            secrets.authority(),
            IntStream.range(0, 20_000)
                .mapToObj(n -> ApiKey.generate("shop" + n, Access.SEARCH))
                .toList());

    assertThatThrownBy(() -> SecretsFile.change(file, _ -> many)).hasMessageContaining("1 MiB");
    assertThat(SecretsFile.read(file)).isEqualTo(secrets);
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsRefused() {
    var mixed = new Authority(Certificates.newAuthority().key(), secrets.authority().certificate());
    String text = SecretsFormat.format(new Secrets(mixed, secrets.keys()));

    assertThatThrownBy(() -> SecretsFormat.parse(text)).hasMessageContaining("its private key");
  }

  @Test
  void survivesWindowsLineEnds() throws IOException {
    Files.writeString(file, Files.readString(file).replace("\n", "\r\n"));
    assertThat(SecretsFile.read(file)).isEqualTo(secrets);
  }

  @Test
  void aCopyThatIsCutShortNeverPassesForOneWithFewerKeys() {
    String text = SecretsFormat.format(secrets);
    for (int length = 0; length < text.lastIndexOf("KEY-"); length++) {
      String part = text.substring(0, length);
      assertThatThrownBy(() -> SecretsFormat.parse(part))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void noMessageHoldsAKey() {
    String key = secrets.key("admin").secret();
    assertThat(secrets.toString()).doesNotContain(key);
    for (String line :
        List.of(
            "KEY", "key KEY admin x", "key a KEY admin", "key a admin KEY!", "key a admin KEY")) {
      String text = line.replace("KEY", key) + "\n" + SecretsFormat.format(secrets);
      assertThatThrownBy(() -> SecretsFormat.parse(text)).hasMessageNotContaining(key).hasNoCause();
    }
  }

  private String permissions() throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
  }
}
