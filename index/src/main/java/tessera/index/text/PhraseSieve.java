package tessera.index.text;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.BytesRef;

/**
 * Rules out most listings that lack a phrase from the JSON of their texts, a vector of bytes at a
 * time. It rules out only ASCII and typographic marks, where the {@link PhraseOutline} would.
 * Immutable.
 *
 * <p>The outline needs a spelling of each word after one of the word before, among the letters and
 * the digits 1 to 9. So a word becomes <i>steps</i>: the chars that all its spellings start with,
 * which are needed, and then those of their endings, each of which may be left out. See
 * journal/phrase-sieve.md.
 */
public final class PhraseSieve {
  /** So many bytes after a text must be in its array. They may hold anything. */
  public static final int SLACK_BYTES = Long.SIZE;

  private static final VectorSpecies<Byte> SPECIES =
      ByteVector.SPECIES_PREFERRED.length() > SLACK_BYTES
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;

  /** A longer phrase is sought by its start. */
  private static final int MAX_STEPS = 24;

  private final byte[] steps;

  /** A bit for each step that may be left out. */
  private final long optional;

  /** Takes the letters and digits of each word's spellings. */
  PhraseSieve(List<List<String>> words) {
    byte[] all = new byte[MAX_STEPS];
    long mayLack = 0;
    int count = 0;
    int needed = 0;
    for (List<String> spellings : words) {
      boolean isShared = true;
      int longest = spellings.stream().mapToInt(String::length).max().orElse(0);
      for (int at = 0; at < longest; at++) {
        int place = at;
        int[] chars =
            spellings.stream()
                .mapToInt(spelling -> place < spelling.length() ? spelling.charAt(place) : -1)
                .distinct()
                .toArray();
        isShared &= chars.length == 1;
        for (int i = 0; i < chars.length && count < MAX_STEPS; i++) {
          if (chars[i] >= 0) {
            mayLack |= isShared ? 0 : 1L << count;
            all[count++] = (byte) Math.min(chars[i], Byte.MAX_VALUE); // DEL is no letter.
            needed = isShared ? count : needed;
          }
        }
      }
    }
    steps = Arrays.copyOf(all, (mayLack & 1) == 0 ? needed : 0);
    optional = mayLack;
  }

  /** False only if no string in some JSON has the phrase by more than a guess. */
  public boolean mayBeIn(BytesRef json) {
    if (steps.length == 0) {
      return true;
    }
    long carried = 0;
    for (int at = json.offset, end = at + json.length; at < end; at += SPECIES.length()) {
      ByteVector bytes = ByteVector.fromArray(SPECIES, json.bytes, at);
      ByteVector small = bytes.or((byte) 0x20);
      long inText = -1L >>> (Long.SIZE - Math.min(SPECIES.length(), end - at));
      // A tag, an entity, another script or an escape is left to the analysis. That of an inch
      // mark is common, and stands for a mark as its two bytes do.
      long special =
          bytes.eq((byte) '<').toLong()
              | (bytes.eq((byte) '\\').toLong() & ~(bytes.eq((byte) '"').toLong() >>> 1))
              | (bytes.eq((byte) '&').toLong() & ~(bytes.eq((byte) ' ').toLong() >>> 1));
      long wide = bytes.lt((byte) 0).toLong();
      if ((wide & inText) != 0) {
        // U+2010 to U+2026: dashes, curly quotes, bullets and dots, which fold to no letter.
        long marks =
            bytes.eq((byte) 0xE2).toLong()
                & (bytes.eq((byte) 0x80).toLong() >>> 1)
                & ((bytes.lt((byte) 0xA7).toLong() & ~bytes.lt((byte) 0x90).toLong()) >>> 2);
        special |= wide & ~(marks | (marks << 1) | (marks << 2));
      }
      if ((special & inText) != 0) {
        return true;
      }
      long letters = small.lt((byte) ('z' + 1)).toLong() & ~small.lt((byte) 'a').toLong();
      long digits = bytes.lt((byte) ('9' + 1)).toLong() & ~bytes.lt((byte) '1').toLong();
      long counted = (letters | digits) & inText;
      if (counted == 0) {
        continue;
      }
      int last = Long.SIZE - 1 - Long.numberOfLeadingZeros(counted);
      long ends = small.eq(steps[0]).toLong() & counted;
      long carries = 0;
      for (int step = 1; step < steps.length; step++) {
        carries |= ((ends >>> last) & 1) << step;
        // The addition carries each bit past any marks, to the next char that counts.
        long next = (((ends << 1) | ((carried >>> step) & 1)) + ~counted) & counted;
        ends = (next & small.eq(steps[step]).toLong()) | (ends & -((optional >>> step) & 1));
      }
      if (ends != 0) {
        return true;
      }
      carried = carries;
    }
    return false;
  }
}
