package tessera.index.write;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.BytesRef;
import tessera.index.ByteSearch;
import tessera.index.listing.Listing;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * Bounds the part of a listing's analysis that is not linear. At a tag that does not close, the
 * reader of HTML goes back, and so may read the rest of a text once for each tag.
 */
public final class RescanLimit {
  /** The only ways in which its grammar lets a tag run on past the start of another. */
  private static final Pattern RUNS_ON =
      Pattern.compile(
          "<\\?|<!--#|on[a-z]{1,24}+\\s*+=\\s*+(?:\"(?:\\\\\"|[^\"<])*+|'(?:\\\\'|[^'<])*+)(?=<)",
          Pattern.CASE_INSENSITIVE);

  /** The first reads no HTML, and later ones read it once. */
  private static final int RESCANNING_ANALYSIS = 2;

  /** Real pages have a few such tags, which cost little. */
  private static final int FREE_PASSES = 16;

  private RescanLimit() {}

  /** At most how many characters analysis reads again, beyond a few passes. Nearly always 0. */
  public static long of(Listing listing, Schema schema) {
    if (schema.analysis().version() != RESCANNING_ANALYSIS || !mayHaveTags(listing.stored())) {
      return 0;
    }
    var sum =
        new Listing.Visitor() {
          long chars;

          @Override
          public void string(Field field, BytesRef value) {
            int end = value.offset + value.length;
            if (field.searched() && ByteSearch.indexOf(value.bytes, value.offset, end, '<') < end) {
              chars += of(value.utf8ToString());
            }
          }

          @Override
          public void number(Field field, long sortable) {}
        };
    listing.visit(sum);
    return sum.chars;
  }

  private static long of(String text) {
    long chars = 0;
    int close = -1;
    for (Matcher tag = RUNS_ON.matcher(text); tag.find(); ) {
      if (close < tag.start()) {
        int next = text.indexOf('>', tag.start());
        close = next < 0 ? text.length() : next;
      }
      chars += (text.startsWith("<?", tag.start()) ? close : text.length()) - tag.start();
    }
    return Math.max(0, chars - (long) FREE_PASSES * text.length());
  }

  /** JSON may have escaped them, as a backslash and u003c. */
  private static boolean mayHaveTags(byte[] stored) {
    int end = stored.length;
    for (int at = 0; (at = ByteSearch.indexOf(stored, at, end, '\\') + 1) + 4 < end; ) {
      if (stored[at] == 'u' && stored[at + 3] == '3') {
        return true;
      }
    }
    return ByteSearch.indexOf(stored, 0, end, '<') < end;
  }
}
