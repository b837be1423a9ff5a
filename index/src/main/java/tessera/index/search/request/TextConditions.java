package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import java.util.Objects;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.index.text.Presence;
import tessera.index.text.TextPattern;
import tools.jackson.databind.JsonNode;

/** Makes the conditions on words of one member of a request, and holds them to the limits. */
final class TextConditions {
  static final int MAX_COUNT = 16;
  static final int MAX_CHARS = 200;

  private final Schema schema;
  private int count;

  TextConditions(Schema schema) {
    this.schema = schema;
  }

  /** The schema's analysis, with the stop words and stems of only some fields. */
  static Analysis analysisOf(List<Field> fields, Schema schema) {
    return schema
        .analysis()
        .withLanguages(
            fields.stream().map(Field::language).filter(Objects::nonNull).distinct().toList());
  }

  /** Reads the operand of {@code words} or {@code phrase}. */
  Condition read(Field field, String operator, JsonNode text, Effect effect) {
    if (!field.searched()) {
      throw RequestBody.badField(
          field.name(), "is not searched, so it has no words; give its whole value");
    }
    if (!text.isString()) {
      throw RequestBody.badField(field.name(), operator + " must be a string");
    }
    boolean isPhrase = operator.equals("phrase");
    Condition.Text listed = of(List.of(field), text.stringValue(), isPhrase, effect);
    Analysis own = analysisOf(listed.fields(), schema);
    if (effect != Effect.SPARES) {
      return listed;
    }
    Analysis newest = new Analysis(Analysis.VERSION, own.languages());
    TextPattern misread =
        TextPattern.ofMisread(
            text.stringValue(), each -> patternOf(each, isPhrase, effect, newest), own);
    return new Condition.Any(
        List.of(listed, conditionOf(listed.fields(), misread, '&' + listed.meaning())));
  }

  /** The fields are searched ones, in the schema's order. */
  Condition.Text of(List<Field> fields, String text, boolean isPhrase, Effect effect) {
    if (++count > MAX_COUNT || text.codePointCount(0, text.length()) > MAX_CHARS) {
      throw TOO_LARGE.because(
          "may hold up to %d entries of words or phrase, of up to %d characters each"
              .formatted(MAX_COUNT, MAX_CHARS));
    }
    TextPattern pattern = patternOf(text, isPhrase, effect, analysisOf(fields, schema));
    StringBuilder meaning = new StringBuilder().append(schema.analysis().version());
    fields.forEach(field -> meaning.append(',').append(field.ordinal()).append(field.language()));
    meaning.append(effect);
    meaning.append(isPhrase ? '"' : ' ').append(text);
    return conditionOf(fields, pattern, meaning.toString());
  }

  /**
   * What a minus sign rules out. A {@code q} may be a pasted title, such as "Galaxy S24 -puhelin",
   * so a listing with just that text is spared.
   */
  Condition.Text ofMinus(List<Field> fields, String text, String q) {
    Condition.Text phrase = of(fields, text, true, Effect.HIDES);
    return conditionOf(
        fields, phrase.pattern().unlessOneIs(q), q.length() + ":" + q + phrase.meaning());
  }

  private Condition.Text conditionOf(List<Field> fields, TextPattern pattern, String meaning) {
    boolean needsHeadline = fields.stream().allMatch(Field::headline);
    long alike =
        schema.fields().stream().filter(needsHeadline ? Field::headline : Field::searched).count();
    return new Condition.Text(
        fields, pattern, needsHeadline, alike == fields.size(), meaning, LocalDigest.of(meaning));
  }

  private TextPattern patternOf(String text, boolean isPhrase, Effect effect, Analysis analysis) {
    return switch (effect) {
      case SHOWS ->
          isPhrase
              ? TextPattern.ofPhrase(text, Presence.LIKELY, analysis.version())
              : TextPattern.ofWords(text, analysis);
      case SPARES ->
          isPhrase
              ? TextPattern.ofGuessedPhrase(text, analysis)
              : TextPattern.ofGuessedWords(text, analysis);
      case CHANGES -> TextPattern.ofTyped(text, isPhrase, analysis);
      case HIDES ->
          isPhrase
              ? TextPattern.ofPhrase(text, Presence.CERTAIN, analysis.version())
              : TextPattern.ofCertainWords(text, analysis);
    };
  }
}
