import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Times several builds on one thread, which gives each the same searches in turns of 100, and
 * compares their answers. So a crowded machine slows all alike.
 *
 * <p>Arguments: a store that {@code tessera-bench aged --keep} left, the lines of {@code workload
 * queries}, a scratch folder, how many searches warm up, how many are timed, and each build's class
 * path, which has {@link Player}. Properties: {@code profile} names a file for async-profiler's
 * stacks and {@code sampling} its options, {@code times} one for each search's times, and {@code least} and {@code most}
 * hide the segments of other sizes. With {@code tape}, each turn starts with a flush: see {@link Player}.
 */
public final class InStep {
  private static final int TURN = 100;
  private static final ThreadMXBean CPU = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    int warm = Integer.parseInt(args[3]);
    int end = warm + Integer.parseInt(args[4]);
    List<String> lines = Files.lines(Path.of(args[1])).limit(end).toList();
    List<BiFunction<byte[], Boolean, byte[]>> builds = new ArrayList<>();
    for (int i = 5; i < args.length; i++) {
      List<URL> urls = new ArrayList<>();
      for (String entry : args[i].split(":")) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
      builds.add((BiFunction<byte[], Boolean, byte[]>) loader.loadClass(System.getProperty("player", "Player"))
          .getConstructor(Path.class, Path.class).newInstance(Path.of(args[0]), Path.of(args[2], "copy-" + i)));
    }
    int[][] nanos = new int[builds.size()][end];
    long[] allocated = new long[builds.size()];
    int[] differing = new int[builds.size()];
    String[] kinds = new String[end];
    boolean[] gaveUp = new boolean[end];
    byte[][][] answers = new byte[builds.size()][TURN][];
    for (int from = 0; from < end; from += TURN) {
      if (from == warm) {
        Arrays.fill(allocated, 0);
        profiler("start," + System.getProperty("sampling", "event=ctimer,interval=1ms"));
      }
      for (int turn = 0; turn < builds.size(); turn++) {
        int build = (turn + from / TURN) % builds.size();
        if (System.getProperty("tape") != null) {
          ((Runnable) builds.get(build)).run();
        }
        for (int n = from; n < from + TURN; n++) {
          String line = lines.get(n);
          kinds[n] = line.substring(10, line.indexOf('"', 10));
          byte[] body = line.substring(line.indexOf("\"search\":") + 9, line.length() - 1).getBytes(UTF_8);
          boolean goesOn = kinds[n].equals("paged") && n % 2 == 0;
          if (goesOn) {
            builds.get(build).apply(body, false);
          }
          long bytes = CPU.getCurrentThreadAllocatedBytes();
          long start = CPU.getCurrentThreadCpuTime();
          answers[build][n - from] = build == builds.size() - 1 ? ofLast(builds.get(build), body, goesOn) : builds.get(build).apply(body, goesOn);
          nanos[build][n] = (int) (CPU.getCurrentThreadCpuTime() - start);
          allocated[build] += CPU.getCurrentThreadAllocatedBytes() - bytes;
        }
      }
      if (from % 2_000 == 0 && from > 0) {
        int start = from - 2_000;
        System.out.println(from + ": " + Arrays.stream(nanos).map(all -> Arrays.stream(all, start, start + 2_000).asLongStream().sum() / 2_000_000).toList());
      }
      for (int i = 0; i < TURN; i++) {
        gaveUp[from + i] = new String(answers[0][i], UTF_8).contains("\"fallback\":true");
        for (int build = 1; build < builds.size(); build++) {
          int at = Arrays.mismatch(answers[0][i], answers[build][i]);
          if (at >= 0 && ++differing[build] <= 3) {
            System.out.printf("DIFFERS at %d: %s%n  %s%n  %s%n", at, lines.get(from + i), around(answers[0][i], at), around(answers[build][i], at));
          }
        }
      }
    }
    profiler("stop,collapsed,file=" + System.getProperty("profile"));
    Map<String, List<Integer>> classes = new TreeMap<>();
    for (int n = warm; n < end; n++) {
      for (String kind : List.of(kinds[n], "~mix", gaveUp[n] ? "~gave up words" : lines.get(n).contains("\"q\":") ? "~all words" : "~no words")) {
        classes.computeIfAbsent(kind, _ -> new ArrayList<>()).add(n);
      }
    }
    System.out.println("class            share | for each build: mean, p50 and p99 in us, and times the first's speed");
    classes.forEach((kind, members) -> {
      System.out.printf("%-15s %5.1f%%", kind, 100.0 * members.size() / (end - warm));
      double first = members.stream().mapToLong(n -> nanos[0][n]).average().orElseThrow();
      for (int[] all : nanos) {
        int[] sorted = members.stream().mapToInt(n -> all[n]).sorted().toArray();
        double mean = Arrays.stream(sorted).average().orElseThrow();
        System.out.printf(" | %6.0f %6d %6d %4.2f", mean / 1e3, sorted[sorted.length / 2] / 1000, sorted[sorted.length * 99 / 100] / 1000, first / mean);
      }
      System.out.println();
    });
    for (int build = 0; build < builds.size(); build++) {
      long[] sorted = Arrays.stream(nanos[build], warm, end).asLongStream().sorted().toArray();
      System.out.printf("build %d: %d of %d answers differ, %d KB allocated, the costliest quarter takes %d%%%n", build, differing[build], end,
          allocated[build] / (end - warm) / 1000, 100 * Arrays.stream(sorted, sorted.length * 3 / 4, sorted.length).sum() / Arrays.stream(sorted).sum());
    }
    if (System.getProperty("times") != null) {
      try (var out = new PrintWriter(System.getProperty("times"))) {
        for (int n = warm; n < end; n++) {
          for (int[] all : nanos) {
            out.print(all[n] / 1000 + "\t");
          }
          out.println(gaveUp[n] + "\t" + lines.get(n));
        }
      }
    }
    System.exit(0);
  }

  /** This frame tells the last build's stacks from the others'. */
  private static byte[] ofLast(BiFunction<byte[], Boolean, byte[]> build, byte[] body, boolean goesOn) {
    return build.apply(body, goesOn);
  }

  private static String around(byte[] answer, int at) {
    int from = Math.max(0, at - 80);
    return new String(answer, from, Math.min(answer.length - from, 200), UTF_8);
  }

  private static void profiler(String command) throws ReflectiveOperationException {
    if (System.getProperty("profile") != null) {
      Class<?> profiler = Class.forName("one.profiler.AsyncProfiler");
      profiler.getMethod("execute", String.class).invoke(profiler.getMethod("getInstance").invoke(null), command);
    }
  }
}
