package tessera.cli.feed;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.cli.feed.Dialect.DecimalMark;
import tessera.cli.feed.Dialect.PointOrder;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tools.jackson.databind.JsonNode;

/** What one field's values prove of how they are written. For one thread. */
final class FormatEvidence {
  /** The marks and orders that were the only way to read some value. */
  final Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);

  final Set<DateStyle> orders = EnumSet.noneOf(DateStyle.class);

  /** Up to two of those that its numbers bear, with an empty one for a bare number. */
  final Set<String> currencies = new HashSet<>();

  /** Whether a value that has only one reading has three decimal places. */
  boolean hasThreePlaces;

  /**
   * The likely units of its times that are bare numbers, with an empty one for any that has none.
   */
  final Set<Optional<DateStyle>> units = new HashSet<>();

  /** The first point that is on earth only with its longitude first, or empty. */
  String reversedPoint = "";

  void see(Field field, JsonNode value) {
    if (value.isMissingNode()) {
      return;
    }
    if (field.type() == FieldType.POINT) {
      see(ParsedPoint.parse(value));
    } else if (field.type() == FieldType.TIME) {
      String text = JsonValues.text(value);
      if (ParsedDate.isCount(text) && !text.equals("0")) {
        units.add(ParsedDate.likelyUnitOf(text));
      } else if (value.isString() && !ParsedDate.isRfc3339(value.asString())) {
        ParsedDate.parse(value.asString())
            .flatMap(moment -> Conventions.only(moment.readings().keySet()))
            .ifPresent(orders::add);
      }
    } else if (value.isString()) {
      ParsedNumber.parse(value.asString()).ifPresent(this::see);
    } else if (value.isPojo()) {
      seeCurrency("");
    }
  }

  void add(FormatEvidence other) {
    marks.addAll(other.marks);
    orders.addAll(other.orders);
    units.addAll(other.units);
    reversedPoint = reversedPoint.isEmpty() ? other.reversedPoint : reversedPoint;
    other.currencies.forEach(this::seeCurrency);
    hasThreePlaces |= other.hasThreePlaces;
  }

  private void see(ParsedNumber numeral) {
    seeCurrency(numeral.currency());
    if (numeral.readings().size() == 1) {
      marks.addAll(numeral.readings().keySet());
      hasThreePlaces |= ParsedNumber.hasThreePlaces(numeral.readings().values().iterator().next());
    }
  }

  private void see(ParsedPoint point) {
    if (!point.readings().isEmpty() && !point.mayBeOneNumber()) {
      marks.add(DecimalMark.POINT);
    }
    if (reversedPoint.isEmpty() && point.readings().keySet().equals(Set.of(PointOrder.LONLAT))) {
      reversedPoint = point.text();
    }
  }

  void seeCurrency(String currency) {
    if (currencies.size() < 2) {
      currencies.add(currency);
    }
  }
}
