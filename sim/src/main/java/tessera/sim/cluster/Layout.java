package tessera.sim.cluster;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.sim.world.Dice;
import tessera.sim.world.Tunings;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomVectors;
import tools.jackson.databind.JsonNode;

/**
 * What a simulated cluster is made of. The nodes are dealt out over the zones in turn.
 *
 * @param nodes in each group
 */
public record Layout(
    int nodes, int zones, Limits limits, Tuning tuning, Schema schema, int partitions) {
  public Layout(int nodes, int zones, Limits limits, Tuning tuning, Schema schema) {
    this(nodes, zones, limits, tuning, schema, 1);
  }

  private static final Limits SHORT =
      new Limits(Duration.ofSeconds(5), Duration.ofSeconds(3), Duration.ofSeconds(20), 0, 1);

  /** So many nodes in one zone, with short pins and tiny files. */
  public static Layout of(int nodes) {
    return new Layout(nodes, 1, SHORT, Tunings.SMALL, Schema.listings());
  }

  public static Layout draw(Dice dice) {
    Limits limits = drawLimits(dice);
    int nodes = dice.pick(List.of(2, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8));
    return new Layout(
        nodes,
        dice.between(1, 3),
        limits,
        Tunings.draw(dice, List.of(2, 3, 4, 8)).withStandbys(dice.chance(0.2) ? 2 : 3),
        drawVectors(dice.chance(0.7) ? Schema.listings() : drawSchema(dice), dice));
  }

  public static Limits drawLimits(Dice dice) {
    return new Limits(
        dice.millis(2_000, 5_000),
        dice.millis(1_000, 4_000),
        dice.millis(4_000, 12_000),
        dice.chance(0.5) ? 0 : dice.spread(128 << 10, 1 << 20),
        1);
  }

  public Layout withNodes(int count) {
    return new Layout(count, zones, limits, tuning, schema, partitions);
  }

  public Layout with(Limits other) {
    return new Layout(nodes, zones, other, tuning, schema, partitions);
  }

  public Layout with(Tuning other) {
    return new Layout(nodes, zones, limits, other, schema, partitions);
  }

  /** With a group of {@code nodes} for each partition, and one more for the primary. */
  public Layout withPartitions(int count) {
    return new Layout(nodes, zones, limits, tuning, schema, count);
  }

  /** With the group that a cluster of any size has until its formats have risen. */
  public Layout withTwoStandbys() {
    return with(tuning.withStandbys(2));
  }

  /** Some get a vector field, and half of those a codebook from the start. */
  private static Schema drawVectors(Schema schema, Dice dice) {
    if (!dice.chance(0.2)) {
      return schema;
    }
    Schema wider = schema.with("{\"look\": {\"type\": \"vector\", \"dimensions\": 5}}");
    Field look = wider.vectorFields().getFirst();
    var vectors = new RandomVectors(new SplittableRandom(dice.nextLong()), look);
    return dice.chance(0.5) ? wider : wider.withCodebook(look, vectors.codebook(12));
  }

  /** The usual schema without some fields, which clients write all the same. */
  private static Schema drawSchema(Dice dice) {
    List<String> fields =
        Stream.of("brand", "description", "tags", "stock", "created")
            .filter(_ -> dice.chance(0.5))
            .toList();
    JsonNode file = Json.parse(Schema.listings().toJson());
    file.withObjectProperty("fields").remove(fields);
    return Schema.parse(file.toString());
  }
}
