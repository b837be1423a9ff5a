package tessera.fuzz;

import java.io.IOException;
import java.util.List;

/** One parser, and what it promises about any input. */
interface Target {
  /** Made by today's writers, so that they follow every change of format. */
  List<byte[]> seeds() throws IOException;

  /** Returns whether the input was accepted. Whatever it throws is a finding. */
  boolean run(byte[] input) throws IOException;
}
