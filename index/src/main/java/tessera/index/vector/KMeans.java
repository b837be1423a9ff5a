package tessera.index.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.index.io.BackgroundWork;

/** Trains a codebook by spherical k-means: first the groups, and then the cells of each. */
public final class KMeans {
  private static final int ROUNDS = 10;
  private static final int CODES_PER_PAUSE = 256;

  private KMeans() {}

  /**
   * One with about so many cells. The same sample gives the same codebook.
   *
   * @param sample at least two codes
   */
  public static Codebook train(List<byte[]> sample, int cellCount) {
    int groupCount = Math.min(sample.size(), (int) Math.round(Math.sqrt(cellCount)));
    Centroids groups = cluster(sample, groupCount);
    List<List<byte[]>> members = membersOf(groups, sample);
    List<List<byte[]>> trained = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      List<byte[]> own = members.get(group);
      if (!own.isEmpty()) {
        long share = (long) cellCount * own.size() / sample.size();
        Centroids cells = cluster(own, (int) Math.min(own.size(), Math.max(share, 2)));
        trained.add(new ArrayList<>(List.of(groups.code(group))));
        IntStream.range(0, cells.size()).mapToObj(cells::code).forEach(trained.getLast()::add);
      }
    }
    return Codebook.of(trained);
  }

  private static Centroids cluster(List<byte[]> codes, int count) {
    List<byte[]> centres = new ArrayList<>();
    for (long i = 0; i < count; i++) {
      centres.add(codes.get((int) (i * codes.size() / count)));
    }
    for (int round = 0; round < ROUNDS; round++) {
      List<List<byte[]>> members = membersOf(new Centroids(centres), codes);
      for (int i = 0; i < count; i++) {
        // One that has nobody starts again elsewhere.
        byte[] other = codes.get(Math.floorMod((round * count + i + 1) * 0x9E3779B9, codes.size()));
        centres.set(i, meanOf(members.get(i), other));
      }
    }
    return new Centroids(centres);
  }

  private static List<List<byte[]>> membersOf(Centroids centroids, List<byte[]> codes) {
    List<List<byte[]>> members = new ArrayList<>();
    IntStream.range(0, centroids.size()).forEach(_ -> members.add(new ArrayList<>()));
    for (int i = 0; i < codes.size(); i++) {
      if (i % CODES_PER_PAUSE == 0) {
        BackgroundWork.giveWay();
      }
      members.get(centroids.nearest(new QueryVector(codes.get(i)))).add(codes.get(i));
    }
    return members;
  }

  private static byte[] meanOf(List<byte[]> codes, byte[] ifNone) {
    double[] sums = new double[ifNone.length];
    for (byte[] code : codes) {
      double scale = 1 / Math.sqrt(Vectors.squaresOf(code));
      for (int i = 0; i < sums.length; i++) {
        sums[i] += code[i] * scale;
      }
    }
    return Arrays.stream(sums).allMatch(sum -> sum == 0) ? ifNone : Vectors.codeOf(sums);
  }
}
