package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.Set;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Turns what LightGBM or XGBoost saved into the form of a {@link TreeModel}, which gives their raw
 * scores. A model that it would not predict as its library does is refused, and so is a member that
 * is neither understood nor known to be harmless. Whatever a file holds, reading it takes no more
 * memory than the largest model does.
 */
public final class ModelFiles {
  static final String ONE_OUTPUT = "only a model with one output is supported";
  static final String NO_CATEGORIES = "categorical splits are not supported";
  static final String NO_MODEL =
      "must be a whole file of save_model: LightGBM's text, or XGBoost's JSON for gbtree or dart";

  private ModelFiles() {}

  /**
   * Takes what the library's {@code save_model} wrote: LightGBM's text, or XGBoost's JSON.
   *
   * @throws Refusal if it is neither
   */
  public static JsonNode read(byte[] file) {
    try {
      return file.length > 0 && file[0] == '{' ? XgBoostFile.read(file) : LightGbmFile.read(file);
    } catch (NumberFormatException | IndexOutOfBoundsException | JacksonException malformed) {
      throw INVALID_REQUEST.because(NO_MODEL);
    }
  }

  static Refusal notUnderstood(String member) {
    return INVALID_REQUEST.because(
        "the member %s is not understood, and may change the model's scores"
            .formatted(Json.excerpt(member)));
  }

  static Set<String> names(String spaced) {
    return Set.of(spaced.split(" ", -1));
  }
}
