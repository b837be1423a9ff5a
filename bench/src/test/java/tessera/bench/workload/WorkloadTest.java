package tessera.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Figures are comparable only while the workload stays the same, so its output is pinned. */
class WorkloadTest {
  private final Workload workload = new Workload(42, 2_000_000);

  @Test
  void listingsNeverChange() throws Exception {
    assertThat(sha256(workload::listing))
        .isEqualTo("2279ffbfb07d8029395e60baf5882a36584bbb394a62eb76c8524eaf88918548");
  }

  @Test
  void writesNeverChange() throws Exception {
    assertThat(sha256(workload::write))
        .isEqualTo("e6630f4af604f291807e4edcb162d42b7867391a1205a3f63f923182c4157c81");
  }

  @Test
  void queriesNeverChange() throws Exception {
    assertThat(sha256(workload::query))
        .isEqualTo("54acb45cee060568063c7eb5e62ecce4429a5bdb343c696091dd45be9bf2c686");
  }

  private static String sha256(LongFunction<String> line) throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    for (long n = 1_000; n < 21_000; n++) {
      digest.update((line.apply(n) + "\n").getBytes(UTF_8));
    }
    return HexFormat.of().formatHex(digest.digest());
  }
}
