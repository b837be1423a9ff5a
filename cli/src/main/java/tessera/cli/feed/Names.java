package tessera.cli.feed;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import tessera.index.schema.Schema;

/** Which field a column or a member is for. */
final class Names {
  static final String ID = "id";

  /** The field of a column that is not imported. */
  static final String DROPPED = "";

  private static final Pattern GAPS = Pattern.compile("[\\s_-]+");
  private static final int MAX_REMEMBERED = 1000;

  private final Schema schema;
  private final Map<String, String> fieldsByLooseName = new HashMap<>();
  private final Map<String, String> renamesByLooseName = new HashMap<>();
  private final Map<String, String> unmetByLooseName = new ConcurrentHashMap<>();
  private final Map<String, String> remembered = new ConcurrentHashMap<>();

  Names(Schema schema, Map<String, String> renames) {
    this.schema = schema;
    schema.fields().forEach(field -> fieldsByLooseName.put(loose(field.name()), field.name()));
    renames.forEach(
        (column, field) -> {
          renamesByLooseName.put(loose(column), field);
          unmetByLooseName.put(loose(column), column);
        });
  }

  /** Case, spaces, {@code _} and {@code -} do not count. An unknown name stands for itself. */
  String fieldOf(String column) {
    String field = remembered.get(column);
    if (field == null) {
      unmetByLooseName.remove(loose(column));
      String name = renamesByLooseName.getOrDefault(loose(column), column);
      field = isIndexed(name) ? name : fieldsByLooseName.getOrDefault(loose(name), name);
      if (remembered.size() < MAX_REMEMBERED) {
        remembered.put(column, field);
      }
    }
    return field;
  }

  boolean isRenamed(String column) {
    return renamesByLooseName.containsKey(loose(column));
  }

  boolean isIndexed(String field) {
    return schema.field(field).isPresent();
  }

  /** The columns that {@code --map} names, and that have not been met. */
  List<String> unmet() {
    return List.copyOf(unmetByLooseName.values());
  }

  private static String loose(String name) {
    String plain = Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return GAPS.matcher(plain).replaceAll("");
  }
}
