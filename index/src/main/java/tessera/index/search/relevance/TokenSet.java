package tessera.index.search.relevance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import tessera.index.io.ShortBytes;
import tessera.index.text.HeadlineTokens;

/**
 * Some of a query's tokens, numbered from 1 in their order, among which a headline's are sought.
 */
final class TokenSet {
  static final int ABSENT = 0;

  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  /** Most tokens that are looked up are absent, and find their slot empty. */
  private static final int SLOTS_PER_MEMBER = 32;

  // By number: its UTF-8, and its first and second eight bytes.
  private final byte[][] texts;
  private final long[] heads;
  private final long[] necks;

  /** A token's head and length say where its number goes. */
  private final int[] slots;

  private final int shift;

  /** Of two that are equal, the later is found. */
  TokenSet(List<String> tokens) {
    texts = new byte[tokens.size() + 1][];
    heads = new long[texts.length];
    necks = new long[texts.length];
    shift = Long.numberOfLeadingZeros((long) SLOTS_PER_MEMBER * texts.length);
    slots = new int[1 << -shift];
    for (int number = tokens.size(); number > 0; number--) {
      texts[number] = tokens.get(number - 1).getBytes(UTF_8);
      byte[] padded = Arrays.copyOf(texts[number], 2 * Long.BYTES);
      heads[number] = ShortBytes.word(padded, 0);
      necks[number] = ShortBytes.word(padded, Long.BYTES);
      int slot = firstSlot(heads[number], texts[number].length);
      while (slots[slot] != ABSENT) {
        slot = nextSlot(slot);
      }
      slots[slot] = number;
    }
  }

  /** 0 if no member has this {@linkplain HeadlineTokens#head head} and length, and otherwise 1. */
  int mayHave(long head, int length) {
    return -slots[firstSlot(head, length)] >>> (Integer.SIZE - 1);
  }

  /** The number of the token in a range of an array, which has slack. */
  int find(byte[] bytes, int at, int length) {
    long head = ShortBytes.word(bytes, at, length);
    long neck = ShortBytes.word(bytes, at + Long.BYTES, length - Long.BYTES);
    for (int slot = firstSlot(head, length); slots[slot] != ABSENT; slot = nextSlot(slot)) {
      int number = slots[slot];
      byte[] text = texts[number];
      if (((head ^ heads[number]) | (neck ^ necks[number]) | (length ^ text.length)) == 0
          && (length <= 2 * Long.BYTES || Arrays.equals(text, 0, length, bytes, at, at + length))) {
        return number;
      }
    }
    return ABSENT;
  }

  private int firstSlot(long head, int length) {
    return (int) (((head + length) * MULTIPLIER) >>> shift);
  }

  private int nextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
