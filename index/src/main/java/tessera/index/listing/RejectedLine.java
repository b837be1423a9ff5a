package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import tessera.index.Refusal;

/**
 * An invalid line that its batch went on without.
 *
 * @param line where it stood in the request, from 1
 */
public record RejectedLine(int line, Refusal.Code code, String detail) {
  /** A batch's answer is kept under its key, and may have one of these for every line. */
  public static final int MAX_DETAIL_BYTES = 400;

  static RejectedLine of(int line, Refusal refusal) {
    String place = "line " + line + ": ";
    String detail = refusal.detail();
    byte[] text = detail.substring(detail.startsWith(place) ? place.length() : 0).getBytes(UTF_8);
    return new RejectedLine(
        line, refusal.code(), new String(text, 0, Math.min(text.length, MAX_DETAIL_BYTES), UTF_8));
  }
}
