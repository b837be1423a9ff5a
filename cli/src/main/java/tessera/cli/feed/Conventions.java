package tessera.cli.feed;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.cli.feed.Dialect.DecimalMark;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;

/**
 * How one field's numbers or dates are written: as the user says, or else as the whole file proves.
 * {@code 19,99} proves a decimal comma, and {@code 31/01/2026} that the day comes first. The
 * field's own values count before those of other fields. Where they disagree, nothing is proved.
 *
 * @param mayHaveThreePlaces whether the mark is proof enough that {@code 12.990} is under 13. It is
 *     not in a field that holds fewer places, unless its own values are written with three.
 * @param currency the one that its numbers may bear, or empty
 */
record Conventions(
    Optional<DecimalMark> mark,
    boolean mayHaveThreePlaces,
    String currency,
    Optional<DateStyle> dates) {
  /** What a table's own form says of its numbers. */
  enum Form {
    /** They are as JSON writes them. */
    EXPORT,
    /** {@code "1,200"} is over a thousand, in a field that could not hold three places. */
    COMMA_SEPARATED,
    OTHER
  }

  static Conventions of(
      Field field, Evidence own, Collection<Evidence> all, Dialect dialect, Form form) {
    boolean holdsThreePlaces = field.type() == FieldType.NUMBER || field.places() >= 3;
    Optional<DecimalMark> given =
        Optional.ofNullable(dialect.decimalMark)
            .or(() -> Optional.of(DecimalMark.POINT).filter(_ -> form == Form.EXPORT));
    Set<DecimalMark> marks = proved(own, all, evidence -> evidence.marks);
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
        Optional.ofNullable(dialect.dateStyle)
            .or(() -> only(proved(own, all, evidence -> evidence.orders))));
  }

  private static <K> Set<K> proved(
      Evidence own, Collection<Evidence> all, Function<Evidence, Set<K>> proofs) {
    return proofs.apply(own).isEmpty()
        ? all.stream().map(proofs).flatMap(Set::stream).collect(toSet())
        : proofs.apply(own);
  }

  static <T> Optional<T> only(Set<T> choices) {
    return choices.size() == 1 ? choices.stream().findAny() : Optional.empty();
  }
}
