package tessera.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import tessera.index.Refusal;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/** A token is refused, or is the one spelling of its value. */
final class Tokens implements Target {
  @Override
  public List<byte[]> seeds() {
    return List.of(new Token(77, new Epoch(3), 1042).encode().getBytes(ISO_8859_1));
  }

  @Override
  public boolean run(byte[] input) {
    String text = new String(input, ISO_8859_1);
    try {
      if (!Token.parse(text).encode().equals(text)) {
        throw new AssertionError("a token has a second spelling: " + text);
      }
      return true;
    } catch (Refusal refused) {
      return false;
    }
  }
}
