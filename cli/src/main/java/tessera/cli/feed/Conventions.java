package tessera.cli.feed;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.cli.feed.Dialect.DecimalMark;
import tessera.cli.feed.Dialect.PointOrder;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;

/**
 * How one field's numbers, dates or points are written: as the user says, or else as its own values
 * prove. {@code 19,99} proves a decimal comma, and {@code 31/01/2026} that the day comes first.
 * Where they disagree, nothing is proved. Other fields prove nothing, since they may come from
 * other programs.
 *
 * @param mayHaveThreePlaces whether the mark is proof enough that {@code 12.990} is under 13. It is
 *     not in a field that holds fewer places, unless its own values are written with three.
 * @param currency the one that its numbers may bear, or empty
 * @param likelyUnit the one that suits all its times that are bare numbers. It is only advised.
 * @param pointOrder empty if none was given, and a point speaks against the usual one
 * @param reversedPoint that point
 */
record Conventions(
    Optional<DecimalMark> mark,
    boolean mayHaveThreePlaces,
    String currency,
    Optional<DateStyle> dates,
    Optional<DateStyle> likelyUnit,
    Optional<PointOrder> pointOrder,
    String reversedPoint) {
  /** What a table's own form says of its numbers. */
  enum Form {
    /** They are as JSON writes them. */
    EXPORT,
    /** {@code "1,200"} is over a thousand, in a field that could not hold three places. */
    COMMA_SEPARATED,
    OTHER
  }

  static Conventions of(
      Field field, FormatEvidence own, FieldMapping names, Dialect dialect, Form form) {
    boolean holdsThreePlaces = field.type() == FieldType.NUMBER || field.places() >= 3;
    Optional<DecimalMark> given =
        names
            .decimalMarkOf(field)
            .or(() -> Optional.of(DecimalMark.POINT).filter(_ -> form == Form.EXPORT));
    Set<DecimalMark> marks = own.marks;
    if (marks.isEmpty() && form == Form.COMMA_SEPARATED && !holdsThreePlaces) {
      marks = Set.of(DecimalMark.POINT);
    }
    return new Conventions(
        given.isPresent() ? given : only(marks),
        given.isPresent() || holdsThreePlaces || own.hasThreePlaces,
        // A column of bare numbers with a few in pounds is not in pounds.
        dialect.currency != null
            ? dialect.currency.toUpperCase(Locale.ROOT)
            : only(own.currencies).orElse(""),
        names.dateStyleOf(field).or(() -> only(own.orders)),
        only(own.units).flatMap(unit -> unit),
        names
            .pointOrderOf(field)
            .or(() -> Optional.of(PointOrder.LATLON).filter(_ -> own.reversedPoint.isEmpty())),
        own.reversedPoint);
  }

  static <T> Optional<T> only(Set<T> choices) {
    return choices.size() == 1 ? choices.stream().findAny() : Optional.empty();
  }
}
