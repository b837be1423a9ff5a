package tessera.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;
import tessera.store.changes.ChangeHistory;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

class ExportTokenTest {
  @ParameterizedTest
  @CsvSource({"4, '', SNAPSHOT_EXPIRED", "5, '', INVALID_REQUEST", "4, other, INVALID_REQUEST"})
  void aTokenFromBeforeSelectionsHasExpired(long seq, String selection, Refusal.Code code) {
    var token = new ExportToken(new Token(1, new Epoch(1), seq), selection);
    assertThatThrownBy(() -> token.requireSelection("wanted", ChangeHistory.startingAt(5)))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.code()).isEqualTo(code));
  }
}
