import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Times searches for phrases of common words, each in three rounds, and prints a hash of each answer.
 * Arguments: a store, as for {@link InStep}, and a scratch folder. Each round spaces the phrase
 * differently, so that no verdict is remembered, and the last search is then sent again.
 */
public final class Phrases {
  public static void main(String[] args) throws Exception {
    Player player = new Player(Path.of(args[0]), Path.of(args[1]));
    String[] searches = {
      "\"q\":\"\\\"the%sand\\\"\"", "\"q\":\"\\\"table%swood\\\"\"", "\"q\":\"\\\"black%swomen\\\"\"", "\"q\":\"\\\"for%sthe\\\"\"",
      "\"q\":\"steel -\\\"stainless%ssteel\\\"\"", "\"filter\":{\"description\":{\"phrase\":\"with%sfor\"}}"
    };
    var cpu = ManagementFactory.getThreadMXBean();
    for (String search : searches) {
      StringBuilder line = new StringBuilder(search);
      byte[] answer = {};
      for (int spaces : new int[] {1, 2, 3, 3}) {
        String body = "{\"preset\":\"shopper\",\"facets\":[\"brand\"],\"limit\":24,\"fields\":[\"title\"]," + search.formatted(" ".repeat(spaces)) + "}";
        long start = cpu.getCurrentThreadCpuTime();
        answer = player.apply(body.getBytes(UTF_8), false);
        line.append(" %d".formatted((cpu.getCurrentThreadCpuTime() - start) / 1_000_000));
      }
      System.out.println(line + " ms, " + Arrays.hashCode(answer) + " " + new String(answer, 0, Math.min(90, answer.length), UTF_8));
    }
    System.exit(0);
  }
}
