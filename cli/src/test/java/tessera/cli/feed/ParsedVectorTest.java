package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.StringNode;

class ParsedVectorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[0.1, -1.0]",
        "[ 0.1 -1.\n ]",
        "[ 1.e-01 -1.e+00]",
        "(0.1, -1)",
        "[np.float32(0.1), np.float32(-1.0)]",
        "[np.float64(1e-01), np.int8(-1)]",
        "array([ 0.1, -1. ], shape=(2,), dtype=float32)",
        "tensor([ 0.1000, -1.0000], device='cuda:0', dtype=torch.float16)"
      })
  void isReadAsPythonSavesIt(String cell) {
    assertThat(ParsedVector.parse(StringNode.valueOf(cell)))
        .map(number -> Double.valueOf(JsonValues.text(number)))
        .containsExactly(0.1, -1.0);
  }

  @ParameterizedTest
  @CsvSource({
    "[0.1 ... 0.2],tolist()",
    "[np.float32(nan)],is not a number",
    "[exp(1)],is not a number"
  })
  void whatIsNoWholeVectorIsRejected(String cell, String cause) {
    assertThatThrownBy(() -> ParsedVector.parse(StringNode.valueOf(cell)))
        .hasMessageContaining(cause);
  }
}
