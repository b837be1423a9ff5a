package tessera.index.schema;

import java.util.List;
import java.util.Objects;
import tessera.index.text.Analysis;

/**
 * Some of a schema's searched fields, in its order.
 *
 * @param analysis the schema's, with the stop words and stems of only these fields
 */
public record SearchedFields(List<Field> fields, Lists lists, Analysis analysis) {
  /** What says who has a word in them. */
  public enum Lists {
    /** The word's list, since they are all the searched fields. */
    SHARED,
    /** That list's headline bits, since they are all the headline fields. */
    HEADLINE,
    /** Each field's own list: see {@link ExtraLists#byField}. */
    OWN,
    /** Only the stored text. */
    NONE
  }

  static SearchedFields of(List<Field> fields, Lists lists, int analysisVersion) {
    return new SearchedFields(
        fields,
        lists,
        new Analysis(
            analysisVersion,
            fields.stream().map(Field::language).filter(Objects::nonNull).distinct().toList()));
  }

  /** A field as it would be if only these were searched. */
  public Field seeing(Field field) {
    return fields.contains(field)
        ? field
        : new Field(
            field.ordinal(), field.name(), field.type(), false, false, field.places(), null);
  }

  public boolean areAll() {
    return lists == Lists.SHARED;
  }

  public boolean areTheHeadline() {
    return lists == Lists.HEADLINE;
  }

  public boolean haveOwnLists() {
    return lists == Lists.OWN;
  }

  public int listsPerWord() {
    return haveOwnLists() ? fields.size() : 1;
  }
}
