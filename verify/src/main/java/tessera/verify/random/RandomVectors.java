package tessera.verify.random;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.vector.Codebook;
import tessera.index.vector.KMeans;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Values, codebooks and searches for a vector field. Its vectors lie in clumps, and many tie. */
public record RandomVectors(RandomGenerator random, Field field) {
  private static final int CLUMPS = 40;

  /** In any of the forms that a client may send. */
  public JsonNode value() {
    byte[] code = code();
    float scale = (float) Math.pow(10, random.nextInt(-4, 2));
    ByteBuffer floats = ByteBuffer.allocate(4 * code.length).order(ByteOrder.LITTLE_ENDIAN);
    ArrayNode list = Json.object().arrayNode();
    for (byte part : code) {
      floats.putFloat(part * scale);
      list.add(Json.parse(Float.toString(part * scale)));
    }
    return switch (random.nextInt(4)) {
      case 0 -> StringNode.valueOf(Base64.getEncoder().encodeToString(floats.array()));
      case 1 -> StringNode.valueOf(Base64.getEncoder().encodeToString(code));
      default -> list;
    };
  }

  /** One that suits such values, with about so many cells. */
  public Codebook codebook(int cellCount) {
    return KMeans.train(Stream.generate(this::code).limit(2L * cellCount).toList(), cellCount);
  }

  /** Gives a search a {@code similar}. */
  public ObjectNode addTo(ObjectNode search, Supplier<JsonNode> ids) {
    ObjectNode similar = search.putObject("similar").put("field", field.name());
    if (random.nextInt(3) == 0) {
      similar.set("id", ids.get());
    } else {
      similar.set("vector", value());
    }
    if (random.nextInt(4) > 0) {
      similar.put("limit", pick(List.of(0, 1, 2, 5, 10, 30, 1_000)));
    }
    if (random.nextBoolean()) {
      similar.put("points", random.nextInt(-200, 1_001));
    }
    if (random.nextInt(6) == 0) {
      similar.set("least", Json.parse(pick(List.of("-0.25", "0", "0.6", "1"))));
    }
    if (random.nextInt(5) > 0) {
      similar.set("effort", Json.parse(pick(List.of("1", "1", "150", "700", "\"all\""))));
    }
    return search;
  }

  private byte[] code() {
    SplittableRandom clump = new SplittableRandom(random.nextInt(CLUMPS));
    int spread = pick(List.of(0, 20, 60, 60));
    byte[] code = new byte[field.dimensions()];
    for (int i = 0; i < code.length; i++) {
      code[i] = (byte) (clump.nextInt(-67, 68) + random.nextInt(-spread, spread + 1));
    }
    code[clump.nextInt(code.length)] = (byte) (clump.nextBoolean() ? 127 : -127);
    return code;
  }

  private <T> T pick(List<T> pool) {
    return pool.get(random.nextInt(pool.size()));
  }
}
