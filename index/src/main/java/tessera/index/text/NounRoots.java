package tessera.index.text;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The further stems of analysis 7, by which a regular noun and its plural meet where their stemmer
 * parts them. Words are folded, so Greek has no final sigma, and Cyrillic has и for й.
 */
final class NounRoots {
  /** A word that ends so has a root with another end. None is longer than its word. */
  private record Rule(Pattern end, String replacement) {
    static Rule of(String end, String replacement) {
      return new Rule(Pattern.compile(end + "$"), replacement);
    }

    /** The word is a root as it stands. */
    static Rule bare(String end) {
      return of(end, "$0");
    }
  }

  private static final Map<Language, List<Rule>> RULES =
      Map.of(
          Language.POLISH,
          List.of(
              Rule.bare("(?:[aiy]ch|[eioy]m|ow|ej)"), // zapach, system
              Rule.of("(?<=...)i?um", "")), // akwarium, muzeum
          Language.UKRAINIAN,
          List.of(
              Rule.bare("(?:[аяиі][хм]|[оеє]м|[іе]в)"), // шолом, горіх
              Rule.of("(?<=..[еі])и", ""), // дисплей, сценарій
              Rule.of("і([бвгджзклмпрстх])", "о$1"), // стіл, набір
              Rule.of("(?<=.)і(?:(н)ь|(ч))", "е$1$2"), // ремінь, піч
              Rule.of("лець", "льц"), // стілець
              Rule.of("(?<=...)е([лн])ь?", "$1")), // котел, човен
          Language.RUSSIAN,
          List.of(
              Rule.bare("[аеиоя][влмт]"), // альбом, журнал, магнит
              Rule.of("(?<=...)(?:[ое]([кл])|е([рц])|е(н)ь)", "$1$2$3"), // замок, ковёр, ремень
              Rule.of("лец", "льц")), // палец
          Language.CZECH,
          List.of(Rule.of("(?<=...)em", "m")), // systém
          Language.SERBIAN,
          List.of(
              Rule.bare("(?:[ei]m|[бвгджзклмнпрстфхцчш])"), // modem, сат
              Rule.of("(?<=...)(?:[oe]vi|[ое]ви|(?<=[еи]м)и)", "")), // satovi, модеми
          Language.BULGARIAN,
          List.of(Rule.of("(?<=...)(?:и|ове)", "")), // маси, ножове
          Language.LITHUANIAN,
          List.of(
              Rule.of("(?<=..d)ziai", ""), Rule.of("(?<=..)ciai", "t")), // laikrodžiai, dviračiai
          Language.CATALAN,
          List.of(Rule.of("(?<=....)(?:es|ons)", "")), // camises, pantalons
          Language.GREEK,
          List.of(
              Rule.bare("(?:μα|υ|αι|λοι)"), // φόρεμα, δίχτυ, τσάι, ρολόι
              Rule.of("(?<=..)ι(?:ο|ου|α|ασ|εσ|ων)", "ι"), // βιβλίο, μπαταρία
              Rule.of("(?<=.[αο])γι(?:α|ου|ων)", "ι"), // ρολόγια
              Rule.of("(?<=....)αδεσ", ""), // κουβάδες
              Rule.of("(?<=..ον)τα", "")), // προϊόντα
          Language.ROMANIAN,
          List.of(
              Rule.of("(?<=..)zi", "d"), // oglinzi
              Rule.of("(?<=..)sti", "sc"), // căști
              Rule.of("(?<=....)ei", "el"))); // cercei

  private static final Pattern ROMANIAN_ENDING =
      Pattern.compile("(?<=...)(?:i?uri(?:le|lor)?|i[eiu]|[aeiu])$");

  /** Only one of a noun's numbers has the diphthong: "covor" and "covoare", "geacă" and "geci". */
  private static final Pattern ROMANIAN_DIPHTHONG = Pattern.compile("(?<=[eo])a(?=[^aeiou]+$)");

  private NounRoots() {}

  static void of(String word, Language language, Consumer<String> roots) {
    for (Rule rule : RULES.getOrDefault(language, List.of())) {
      Matcher end = rule.end.matcher(word);
      if (end.find()) {
        roots.accept(end.replaceFirst(rule.replacement));
      }
    }
    if (language == Language.ROMANIAN) {
      String bare = ROMANIAN_ENDING.matcher(word).replaceFirst("");
      roots.accept(ROMANIAN_DIPHTHONG.matcher(bare).replaceFirst(""));
    }
  }
}
