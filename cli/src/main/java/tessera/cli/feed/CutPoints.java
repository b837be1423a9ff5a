package tessera.cli.feed;

import java.util.BitSet;

/** Where an export's text may be cut so that a reader notices. */
public enum CutPoints {
  /** A JSON array and gzip have an end of their own. */
  ANYWHERE,
  IN_A_LINE,
  IN_QUOTES;

  /** The lengths of such starts of a text that begins between two listings. */
  BitSet in(byte[] text) {
    var lengths = new BitSet(text.length + 1);
    switch (this) {
      case ANYWHERE -> lengths.set(1, text.length + 1);
      case IN_A_LINE -> {
        for (int start = 0; start < text.length; ) {
          int end = indexOf('\n', text, start);
          lengths.set(Math.min(start + 1, end), end);
          start = end + 1;
        }
      }
      case IN_QUOTES -> {
        for (int open = indexOf('"', text, 0); open < text.length; ) {
          int close = indexOf('"', text, open + 1);
          lengths.set(open + 1, close + 1);
          open = indexOf('"', text, close + 1);
        }
      }
    }
    return lengths;
  }

  private static int indexOf(char wanted, byte[] text, int from) {
    int at = from;
    while (at < text.length && text[at] != wanted) {
      at++;
    }
    return at;
  }
}
