package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.HexFormat;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.store.changes.ChangeHistory;
import tessera.store.id.Token;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ObjectNode;

/**
 * The token of an export, which also says what that selected. The changes since it complete only a
 * copy with the same selection. Wherever else a token goes, it stands for its snapshot.
 *
 * @param selection a hash in hex, or empty for whole listings of the whole catalogue
 */
record ExportToken(Token snapshot, String selection) {
  private static final int SELECTION_CHARS = 2 * Long.BYTES;

  /** Any token. Throws as {@link Token#parse} does. */
  static ExportToken parse(String text) {
    int end = text.length() == Token.CHARS + SELECTION_CHARS ? Token.CHARS : text.length();
    return new ExportToken(Token.parse(text.substring(0, end)), text.substring(end));
  }

  /**
   * The parts of one export have the same, so that their number may change. Clients differ in which
   * options for words they send, and those select nothing by themselves.
   */
  static String selectionOf(ObjectNode members, @Nullable String misfits) {
    ObjectNode selecting = Json.MAPPER.createObjectNode().setAll(members);
    selecting.remove(List.of("part", "in", "prefix", "typos", "match", "synonyms"));
    selecting.put("misfits", misfits).removeIf(ExportToken::asksNothing);
    if (selecting.isEmpty()) {
      return "";
    }
    String text =
        Json.MAPPER
            .writer()
            .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .writeValueAsString(selecting);
    var bytes = new BytesRef(text.getBytes(UTF_8));
    return HexFormat.of().toHexDigits(StringHelper.murmurhash3_x64_128(bytes)[0]);
  }

  private static boolean asksNothing(JsonNode member) {
    return member.isNull()
        || (member.isObject() && member.isEmpty())
        || (member.isString() && member.stringValue().isEmpty());
  }

  /** No token from before the sixth log has a selection, so such a one is only too old. */
  void requireSelection(String wanted, ChangeHistory history) {
    if (selection.isEmpty() && !wanted.isEmpty()) {
      history.requireKnownSince(snapshot.seq());
    }
    if (!selection.equals(wanted)) {
      throw INVALID_REQUEST.because(
          "since: must be the token of an export with the same filter, exclude, scope and fields;"
              + " to change them, start again from a whole export");
    }
  }

  String encode() {
    return snapshot.encode() + selection;
  }
}
