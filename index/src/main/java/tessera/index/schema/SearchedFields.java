package tessera.index.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tessera.index.text.Analysis;
import tessera.index.text.FieldWords;
import tessera.index.text.Language;

/**
 * The fields in which a query's words are sought: all the searched ones, or those that its {@code
 * in} names. Immutable. See journal/chosen-fields.md.
 */
public final class SearchedFields {
  /** What says who has a word in them. */
  public enum Lists {
    /** The word's list, since they are all the searched fields. */
    SHARED,
    /** That list's headline bits, since they are just the headline fields. */
    HEADLINE,
    /** The lists of each one's {@link FieldWords}. */
    OWN
  }

  /** In the schema's order. */
  public final List<Field> fields;

  public final Lists lists;

  /** The schema's, with the stop words and stems of only these fields. */
  public final Analysis analysis;

  public final boolean hasHeadline;

  SearchedFields(List<Field> fields, Lists lists, int analysisVersion) {
    this.fields = fields;
    this.lists = lists;
    hasHeadline = fields.stream().anyMatch(Field::headline);
    analysis =
        new Analysis(
            analysisVersion,
            fields.stream().map(Field::language).filter(Objects::nonNull).distinct().toList(),
            fields.stream()
                .anyMatch(field -> field.type() == FieldType.TEXT && field.language() == null));
  }

  public boolean areAll() {
    return lists == Lists.SHARED;
  }

  /** The words of the index that stand for a word, or for a start. There is at least one. */
  public List<String> indexed(String word) {
    if (lists != Lists.OWN && !isMarkedCode(word)) {
      return List.of(word);
    }
    List<String> marked = new ArrayList<>(fields.size());
    for (Field field : fields) {
      Language language = field.language();
      String code = language == null ? null : language.codeIn(word);
      if (code != null) {
        marked.add(FieldWords.markOf(field.ordinal()) + code);
      } else if (!Language.isStem(word)
          || (language != null && word.startsWith(language.stemMark()))) {
        marked.add(FieldWords.markOf(field.ordinal()) + word);
      }
    }
    return marked.isEmpty() ? List.of(FieldWords.markOf(0) + word) : marked;
  }

  private boolean isMarkedCode(String word) {
    return Language.isStem(word)
        && analysis.languages().stream().anyMatch(language -> language.codeIn(word) != null);
  }
}
