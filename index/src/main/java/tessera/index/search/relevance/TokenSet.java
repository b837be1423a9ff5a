package tessera.index.search.relevance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import tessera.index.io.ShortBytes;
import tessera.index.text.HeadlineTokens;

/** Some of a query's tokens, numbered in their order, among which a headline's are looked up. */
final class TokenSet {
  static final int ABSENT = -1;

  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  /** Most tokens that are looked up are absent, and find their slot empty. */
  private static final int SLOTS_PER_MEMBER = 16;

  /**
   * A token as UTF-8.
   *
   * @param head as {@link HeadlineTokens#head}
   */
  record Member(byte[] text, long head) {
    static Member of(String token) {
      byte[] text = token.getBytes(UTF_8);
      return new Member(text, ShortBytes.word(Arrays.copyOf(text, Long.BYTES), 0));
    }

    boolean isStartOf(HeadlineTokens token) {
      int at = token.offset();
      return text.length <= token.length()
          && ShortBytes.word(token.bytes(), at, text.length) == head
          && (text.length <= Long.BYTES
              || Arrays.equals(text, 0, text.length, token.bytes(), at, at + text.length));
    }
  }

  private final Member[] members;

  /** One more than a token's number. Its head says where it goes. */
  private final int[] slots;

  private final int shift;

  /** Of two that are equal, the later is found. */
  TokenSet(List<String> tokens) {
    members = new Member[tokens.size()];
    shift = Long.numberOfLeadingZeros(SLOTS_PER_MEMBER * (members.length + 1L));
    slots = new int[1 << -shift];
    for (int number = members.length - 1; number >= 0; number--) {
      members[number] = Member.of(tokens.get(number));
      int slot = firstSlot(members[number].head);
      while (slots[slot] != 0) {
        slot = nextSlot(slot);
      }
      slots[slot] = number + 1;
    }
  }

  /** 0 if no member has this head, and otherwise 1. */
  int mayHave(long head) {
    return Integer.signum(slots[firstSlot(head)]);
  }

  /** The number of the present token. */
  int find(HeadlineTokens token) {
    for (int slot = firstSlot(token.head()); slots[slot] != 0; slot = nextSlot(slot)) {
      Member member = members[slots[slot] - 1];
      if (member.text.length == token.length() && member.isStartOf(token)) {
        return slots[slot] - 1;
      }
    }
    return ABSENT;
  }

  private int firstSlot(long head) {
    return (int) ((head * MULTIPLIER) >>> shift);
  }

  private int nextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
