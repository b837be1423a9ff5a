package tessera.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What Jazzer calls. With several targets, an input's last byte chooses among them. */
public final class Entry {
  private static final List<Target> TARGETS = new ArrayList<>();

  private Entry() {}

  /** The arguments name the parsers. The seeds are made here, where checksums are already off. */
  public static void fuzzerInitialize(String[] parsers) throws IOException {
    Path corpus = Path.of("corpus");
    for (String parser : parsers) {
      Target target = Parser.valueOf(parser).open(Files.createDirectories(Path.of("scratch")));
      List<byte[]> seeds = target.seeds();
      for (int i = 0; i < seeds.size(); i++) {
        byte[] seed = seeds.get(i);
        if (!target.run(seed.clone())) {
          throw new AssertionError(parser + " refuses its own seed " + i);
        }
        if (parsers.length > 1) {
          seed = Arrays.copyOf(seed, seed.length + 1);
          seed[seed.length - 1] = (byte) TARGETS.size();
        }
        Files.write(corpus.resolve("seed-" + parser + "-" + i), seed);
      }
      TARGETS.add(target);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    if (TARGETS.size() == 1) {
      TARGETS.getFirst().run(input);
    } else if (input.length > 0) {
      int choice = Byte.toUnsignedInt(input[input.length - 1]) % TARGETS.size();
      TARGETS.get(choice).run(Arrays.copyOf(input, input.length - 1));
    }
  }
}
