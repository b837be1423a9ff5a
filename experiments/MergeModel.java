import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A model of merging under the market workload, for more settings and longer runs than real ones
 * allow: 60,000 updates a second for twenty minutes. Run it with {@code java MergeModel.java LISTINGS
 * SETTING...}, where a setting is {@code POLICY:BOTTOM_WIDTH:TOP_WIDTH:SPAN:DEAD_SHARE} and the
 * policy is {@code tiers} or {@code ratio}.
 */
public final class MergeModel {
  private static final int FLUSH_MILLIS = 20;
  private static final int UPDATES_PER_FLUSH = 1_200;
  private static final int FLUSHES = 60_000;
  private static final double LISTING_BYTES = 650;
  private static final double FLOOR_BYTES = 16 << 10;
  private static final double INLINE_BYTES = 1 << 20;
  private static final double MAX_INPUT_BYTES = 6L << 30;

  /** A segment. Once merged, it points to the output, which takes over its deletes. */
  private static final class Part {
    int size;
    int live;
    Part output;
    boolean busy;
    long readyMillis;

    /** All but its stored listings and ids, which is what a recipe leaves to ship. */
    double indexBytes() {
      return size * Math.max(215, 365 * Math.pow(size / 350.0, -0.1));
    }

    /** What it adds to a search, as measured by {@code SegmentTax} up to 150,000 listings. */
    double searchMicros() {
      return Math.max(1, 1 + 0.62 * Math.log(size / 350.0));
    }
  }

  private final int catalogue;
  private final boolean byTiers;
  private final double bottomWidth;
  private final double topWidth;
  private final double span;
  private final double deadShare;
  private final Part[] homes;
  private final List<Part> parts = new ArrayList<>();
  private final List<Part> outputs = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private double flushed;
  private double rewritten;
  private double shippedBytes;

  private MergeModel(int catalogue, String[] setting) {
    this.catalogue = catalogue;
    homes = new Part[catalogue];
    byTiers = setting[0].equals("tiers");
    bottomWidth = Double.parseDouble(setting[1]);
    topWidth = Double.parseDouble(setting[2]);
    span = Double.parseDouble(setting[3]);
    deadShare = Double.parseDouble(setting[4]);
  }

  public static void main(String[] args) {
    int catalogue = Integer.parseInt(args[0]);
    List.of(args).subList(1, args.length).parallelStream()
        .map(arg -> "%-22s %s".formatted(arg, new MergeModel(catalogue, arg.split(":")).run()))
        .forEachOrdered(System.out::println);
  }

  private String run() {
    for (int id = 0; id < catalogue; id++) {
      if (id % 6_000_000 == 0) {
        parts.add(new Part());
      }
      put(id, parts.getLast());
    }
    double segments = 0;
    double micros = 0;
    double dead = 0;
    for (long flush = 0; flush < FLUSHES; flush++) {
      flush();
      install(flush * FLUSH_MILLIS);
      plan(flush * FLUSH_MILLIS);
      segments += parts.size();
      micros += parts.stream().mapToDouble(Part::searchMicros).sum();
      dead += 1 - live(parts) / size(parts);
    }
    return "%.1f rewrites, %.1f segments, %.1f us a search, %.0f%% dead, %.0f bytes an update"
        .formatted(
            rewritten / flushed,
            segments / FLUSHES,
            micros / FLUSHES,
            100 * dead / FLUSHES,
            shippedBytes / FLUSHES / UPDATES_PER_FLUSH);
  }

  /** Three updates in ten index a listing, and a third of those a hot one. */
  private void flush() {
    Part part = new Part();
    for (int i = 0; i < UPDATES_PER_FLUSH * 0.3; i++) {
      double hot = Math.pow(1 + random.nextDouble() * (Math.pow(catalogue, 0.01) - 1), 100);
      int id =
          random.nextInt(3) > 0
              ? random.nextInt(catalogue)
              : (int) ((long) hot * 2_654_435_761L % catalogue);
      for (Part home = homes[id]; home != null; home = home.output) {
        home.live--;
      }
      put(id, part);
    }
    flushed += part.size = part.live;
    shippedBytes += part.indexBytes() + 360 * part.size + 30 * UPDATES_PER_FLUSH;
    parts.add(part);
  }

  private void put(int id, Part part) {
    homes[id] = part;
    part.size++;
    part.live++;
  }

  private void install(long now) {
    for (Part output : List.copyOf(outputs)) {
      if (output.readyMillis <= now) {
        parts.removeIf(part -> part.output == output);
        outputs.remove(output);
        parts.add(output);
      }
    }
  }

  private void plan(long now) {
    if (byTiers) {
      for (int tier = 0; tier < 24; tier++) {
        int wanted = tier;
        List<Part> peers = mergeable().stream().filter(part -> tierOf(part) == wanted).toList();
        if (peers.size() >= bottomWidth) {
          merge(peers, now);
        }
      }
    } else {
      for (Part largest : mergeable().reversed()) {
        List<Part> inputs = withSmaller(largest);
        double likeLargest =
            inputs.stream()
                .mapToDouble(part -> (double) part.live / largest.live)
                .map(share -> share >= 0.5 ? 1 : share)
                .sum();
        if (!largest.busy && likeLargest >= widthAt(largest)) {
          merge(inputs, now);
        }
      }
    }
    List<Part> free = parts.stream().filter(part -> !part.busy).toList();
    if (size(free) - live(free) > deadShare * size(parts)) {
      free.stream()
          .filter(part -> part.live < (1 - deadShare) * part.size)
          .max(Comparator.comparingInt(part -> part.size - part.live))
          .ifPresent(part -> merge(byTiers ? List.of(part) : withSmaller(part), now));
    }
  }

  /** Smallest first. */
  private List<Part> mergeable() {
    return parts.stream()
        .filter(part -> !part.busy && part.size * LISTING_BYTES <= MAX_INPUT_BYTES / 2)
        .sorted(Comparator.comparingInt(part -> part.live))
        .toList();
  }

  private List<Part> withSmaller(Part largest) {
    List<Part> inputs = new ArrayList<>(List.of(largest));
    for (Part part : mergeable().reversed()) {
      if (part != largest
          && part.live <= largest.live
          && part.live * span >= largest.live
          && (size(inputs) + part.size) * LISTING_BYTES <= MAX_INPUT_BYTES) {
        inputs.add(part);
      }
    }
    return inputs;
  }

  /** It falls with the fourth root of the size, from 256 KiB on. */
  private double widthAt(Part part) {
    double narrowing = Math.pow(part.live * LISTING_BYTES / (256 << 10), 0.25);
    return Math.clamp(bottomWidth / narrowing, topWidth, bottomWidth);
  }

  /** A listing takes 6 µs to merge, and 1.5 more to copy if the output is a file. */
  private void merge(List<Part> inputs, long now) {
    Part output = new Part();
    for (Part input : inputs) {
      input.busy = true;
      input.output = output;
      output.size = output.live += input.live;
    }
    boolean file = size(inputs) * LISTING_BYTES > INLINE_BYTES;
    output.readyMillis = now + (long) (file ? 50 + output.size * 0.0075 : 10 + output.size * 0.006);
    rewritten += output.size;
    shippedBytes += output.indexBytes() + (file ? 20 : 360) * output.size;
    outputs.add(output);
  }

  private int tierOf(Part part) {
    int tier = 0;
    for (double rest = part.live * LISTING_BYTES / FLOOR_BYTES; rest >= 1; rest /= bottomWidth) {
      tier++;
    }
    return tier;
  }

  private static double live(List<Part> parts) {
    return parts.stream().mapToDouble(part -> part.live).sum();
  }

  private static double size(List<Part> parts) {
    return parts.stream().mapToDouble(part -> part.size).sum();
  }
}
