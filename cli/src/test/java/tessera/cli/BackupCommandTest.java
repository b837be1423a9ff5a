package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Reply;

class BackupCommandTest {
  @ParameterizedTest
  @ValueSource(ints = {200, 403})
  void aRequestIsRepeatedOnlyWhileItIsShed(int last) throws IOException {
    Iterator<Integer> statuses = List.of(429, 429, last).iterator();

    Reply reply =
        BackupCommand.repeatedIfShed(_ -> new Reply(statuses.next(), new byte[0])).send(null);

    assertThat(reply.status()).isEqualTo(last);
  }
}
