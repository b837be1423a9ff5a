package tessera.verify.random;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.random.RandomGenerator;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Points and circles that gather around a town, the poles, the date line and the town's opposite.
 */
public record RandomPlaces(RandomGenerator random) {
  private static final double[][] CENTRES = {
    {52.52, 13.4}, {90, 0}, {-89.9, 77}, {-16.8, 180}, {0, 0}, {-52.52, -166.6}
  };

  public ArrayNode point() {
    double[] centre = CENTRES[random.nextInt(1 + random.nextInt(CENTRES.length))];
    double spread = random.nextInt(8) == 0 ? 0 : Math.pow(10, random.nextDouble(-4, 2));
    double latitude = Math.clamp(centre[0] + spread * random.nextGaussian(), -90, 90);
    double longitude =
        Math.IEEEremainder(
            centre[1]
                + 360 * random.nextInt(2)
                + spread * random.nextGaussian() * (Math.abs(latitude) > 89 ? 1_000 : 1),
            360);
    return Values.NODES.arrayNode().add(rounded(latitude, 7)).add(rounded(longitude, 7));
  }

  /** What a filter may ask of a point field. */
  public ObjectNode circle() {
    ObjectNode circle = Json.object().set("near", point());
    return random.nextInt(5) == 0
        ? circle
        : circle.put(
            "km",
            rounded(Math.pow(10, random.nextDouble(random.nextInt(4) == 0 ? -4 : 0, 4.4)), 3));
  }

  private static BigDecimal rounded(double value, int places) {
    return BigDecimal.valueOf(value).setScale(places, RoundingMode.HALF_UP);
  }
}
