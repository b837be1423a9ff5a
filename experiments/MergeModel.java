import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A model of merging under the reference mix, for more settings and longer runs than real ones
 * allow: 4M listings, 60,000 updates a second, twenty minutes. Sizes and merge times are those of
 * docs/formats/segment.md. Run it with {@code java MergeModel.java WIDTH:DEAD_SHARE:FLUSH_MS...}.
 */
public final class MergeModel {
  private static final int CATALOGUE = 4_000_000;
  private static final int UPDATES_PER_MILLI = 60;
  private static final int MILLIS = 1_200_000;
  private static final long FLOOR_BYTES = 64 << 10;

  /** A segment. Once merged, it points to the output, which takes over its deletes. */
  private static final class Part {
    int size;
    int live;
    Part output;
    boolean busy;
    long readyMillis;
    int fromTier;

    double bytes() {
      return size * Math.max(476, 596 - 16 * Math.log(size / 500.0));
    }

    double liveBytes() {
      return bytes() * live / Math.max(1, size);
    }
  }

  private final int width;
  private final double deadShare;
  private final Part[] homes = new Part[CATALOGUE + MILLIS * UPDATES_PER_MILLI / 15];
  private final List<Part> parts = new ArrayList<>();
  private final List<Part> outputs = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int ids = CATALOGUE;
  private double shippedBytes;

  private MergeModel(int width, double deadShare) {
    this.width = width;
    this.deadShare = deadShare;
  }

  public static void main(String[] args) {
    for (String arg : args) {
      String[] setting = arg.split(":");
      var model = new MergeModel(Integer.parseInt(setting[0]), Double.parseDouble(setting[1]));
      System.out.println(arg + "  " + model.run(Integer.parseInt(setting[2])));
    }
  }

  private String run(int flushMillis) {
    for (int id = 0; id < CATALOGUE; id++) {
      if (id % 500_000 == 0) {
        parts.add(new Part());
      }
      put(id, parts.getLast());
    }
    double segments = 0;
    double listingBytes = 0;
    for (long now = 0; now < MILLIS; now += flushMillis) {
      flush(flushMillis * UPDATES_PER_MILLI);
      install(now);
      plan(now);
      segments += parts.size();
      listingBytes +=
          parts.stream().mapToDouble(Part::bytes).sum()
              / parts.stream().mapToInt(part -> part.live).sum();
    }
    int flushes = MILLIS / flushMillis;
    return "%.0f bytes an update, %.1f segments, %.0f bytes a listing"
        .formatted(
            shippedBytes / MILLIS / UPDATES_PER_MILLI, segments / flushes, listingBytes / flushes);
  }

  /** 20% edits, 5% new listings, 5% deletes, and 4% patches that must be indexed again. */
  private void flush(int updates) {
    Part flushed = new Part();
    for (int i = 0; i < updates; i++) {
      int kind = random.nextInt(100);
      if (kind < 5) {
        put(ids++, flushed);
      } else if (kind < 34) {
        double hot = Math.pow(1 + random.nextDouble() * (Math.pow(CATALOGUE, 0.01) - 1), 100);
        int id =
            random.nextBoolean()
                ? random.nextInt(CATALOGUE)
                : (int) ((long) hot * 2_654_435_761L % CATALOGUE);
        boolean existed = remove(id);
        if (kind < 25 || (kind < 29 && existed)) {
          put(id, flushed);
        }
      }
    }
    flushed.size = flushed.live;
    shippedBytes += flushed.bytes() + 5.0 * updates;
    parts.add(flushed);
  }

  private void put(int id, Part part) {
    homes[id] = part;
    part.size++;
    part.live++;
  }

  private boolean remove(int id) {
    Part part = homes[id];
    homes[id] = null;
    boolean existed = part != null;
    for (; part != null; part = part.output) {
      part.live--;
    }
    return existed;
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
    for (int tier = 0; tier < 12; tier++) {
      int wanted = tier;
      List<Part> free = parts.stream().filter(p -> !p.busy && tierOf(p) == wanted).toList();
      if (free.size() >= width && outputs.stream().filter(p -> p.fromTier == wanted).count() < 2) {
        merge(free, now);
      }
    }
    List<Part> free = parts.stream().filter(part -> !part.busy).toList();
    double deadBytes = free.stream().mapToDouble(part -> part.bytes() - part.liveBytes()).sum();
    if (deadBytes > deadShare * parts.stream().mapToDouble(Part::bytes).sum()) {
      free.stream()
          .filter(part -> part.live < (1 - deadShare) * part.size)
          .max(Comparator.comparingDouble(part -> part.bytes() - part.liveBytes()))
          .ifPresent(part -> merge(List.of(part), now));
    }
  }

  private void merge(List<Part> inputs, long now) {
    Part output = new Part();
    output.fromTier = tierOf(inputs.getLast());
    for (Part input : inputs) {
      input.busy = true;
      input.output = output;
      output.size = output.live += input.live;
    }
    output.readyMillis = now + 10 + output.size * 7L / 1000;
    shippedBytes += output.bytes();
    outputs.add(output);
  }

  private int tierOf(Part part) {
    int tier = 0;
    for (long rest = (long) part.liveBytes() / FLOOR_BYTES; rest > 0; rest /= width) {
      tier++;
    }
    return tier;
  }
}
