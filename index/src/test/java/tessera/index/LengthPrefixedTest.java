package tessera.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Random;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LengthPrefixedTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_536, 65_537, 1_000_000})
  void bytesComeBackWhole(int length) throws IOException {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    var out = new ByteBuffersDataOutput();
    out.writeVInt(length);
    out.writeBytes(bytes);
    assertThat(LengthPrefixed.bytes(out.toDataInput())).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 4, Integer.MAX_VALUE})
  void aFalseLengthIsNotAllocated(int length) throws IOException {
    var out = new ByteBuffersDataOutput();
    out.writeVInt(length);
    out.writeBytes(new byte[3]);
    assertThatThrownBy(() -> LengthPrefixed.bytes(out.toDataInput()))
        .isInstanceOf(IOException.class);
  }
}
