package tessera.index.search.relevance;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import java.util.function.DoubleSupplier;
import org.apache.lucene.util.NumericUtils;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.search.request.Ramp;

class RampBoostTest {
  private final Random random = new Random(1);

  @Test
  void floatsEarnWhatTheirDecimalsDo() {
    Field field = fieldOf(FieldType.NUMBER);
    for (int i = 0; i < 100_000; i++) {
      double scale =
          Math.pow(10, random.nextBoolean() ? random.nextInt(-7, 14) : random.nextInt(-320, 306));
      boolean isRound = random.nextBoolean();
      DoubleSupplier any =
          () -> scale * (isRound ? random.nextInt(-20, 21) : random.nextDouble(-20, 20));
      check(
          field,
          BigDecimal.valueOf(any.getAsDouble()),
          BigDecimal.valueOf(any.getAsDouble()),
          NumericUtils.doubleToSortableLong(any.getAsDouble()));
    }
  }

  @Test
  void integersOfAnySizeEarnWhatTheirDecimalsDo() {
    Field field = fieldOf(FieldType.INTEGER);
    for (int i = 0; i < 100_000; i++) {
      long base = random.nextLong() >> random.nextInt(Long.SIZE);
      int shift = random.nextInt(Long.SIZE);
      check(
          field,
          BigDecimal.valueOf(base + (random.nextLong() >> shift)),
          BigDecimal.valueOf(base + (random.nextLong() >> shift)),
          base + (random.nextLong() >> shift));
    }
  }

  private static void check(Field field, BigDecimal from, BigDecimal to, long value) {
    if (from.compareTo(to) != 0) {
      Ramp ramp = new Ramp(field, null, from, to, -7);
      assertThat(new RampBoost(ramp).thousandthsFor(value))
          .as("%d from %s to %s", value, from, to)
          .isEqualTo(ramp.thousandthsFor(value));
    }
  }

  private static Field fieldOf(FieldType type) {
    return new Field(0, "value", type, false, false, 0, 0, null);
  }
}
