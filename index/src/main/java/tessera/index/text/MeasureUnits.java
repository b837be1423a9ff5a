package tessera.index.text;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The names of units of measure, folded. No unit is converted to another. */
final class MeasureUnits {
  private static final Map<String, List<String>> NAMES =
      byName(
          """
          inch in zoll pouce pulgada pollici
          ft foot
          yd yds yard
          mm millimeter millimetre
          cm cms centimeter centimetre
          m meter metre mtr metro
          km kms kilometer kilometre
          l liter litre ltr lt litro
          ml milliliter millilitre
          cl centiliter centilitre
          gal gallon
          qt qts quart
          oz ounce
          lb pound
          kg kgs kilo kilogram kilogramm kilogramme
          g gr gram gramm gramme gms
          mg milligram
          w watt
          kw kilowatt
          v volt
          a amp ampere
          hz hertz
          hp horsepower
          lm lumen
          mb megabyte
          gb gig gigabyte
          tb terabyte
          mp megapixel
          h hr hrs hour
          pc piece stk stuck
          pk pack
          ct count\
          """);

  /** These widen only queries, from analysis 6 on. The others also decide the stored words. */
  private static final Map<String, List<String>> LATER_NAMES =
      byName(
          """
          um micron micrometer micrometre
          ug mcg microgram
          ul microliter microlitre
          uf mfd microfarad
          kohm kiloohm kilohm\
          """);

  private static final Set<String> LENGTHS = Set.of("inch", "ft", "yd", "mm", "cm", "m");

  private MeasureUnits() {}

  static boolean isUnit(String word) {
    return !namesOf(word).isEmpty();
  }

  static boolean isLength(String word) {
    return !namesOf(word).isEmpty() && LENGTHS.contains(namesOf(word).getFirst());
  }

  /** All the names of the unit that a word names, if it names one. */
  static List<String> namesOf(String word) {
    return NAMES.getOrDefault(Plurals.fold(word), List.of());
  }

  /** The same, for the other spellings of a query. */
  static List<String> namesOf(String word, Analysis analysis) {
    List<String> later = analysis.hasSixthRules() ? LATER_NAMES.get(Plurals.fold(word)) : null;
    return later == null ? namesOf(word) : later;
  }

  private static Map<String, List<String>> byName(String table) {
    Map<String, List<String>> units = new HashMap<>();
    for (String line : table.lines().toList()) {
      List<String> names = List.of(line.split(" ", -1));
      names.forEach(name -> units.put(name, names));
    }
    return units;
  }
}
