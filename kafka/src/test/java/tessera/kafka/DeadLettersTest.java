package tessera.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class DeadLettersTest {
  @Test
  void errorsAreToleratedOnlyIfTheyAreReported() {
    assertThatThrownBy(() -> new DeadLetters(null, /* tolerated= */ true))
        .hasMessageContaining("errors.deadletterqueue.topic.name");
  }
}
