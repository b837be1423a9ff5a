package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import tessera.index.text.Alternative;
import tessera.index.text.Analysis;

/**
 * The synonyms that a search used. They decide a listing's place, so its cursor carries them, and
 * goes on by them in a snapshot that has other rules. Encoded, big-endian:
 *
 * <pre>
 * long   fingerprint of the rules
 * short  how many synonyms follow, or -1 if they were too many to keep
 *        for each:
 * short    the place of the word that had a typo, or {@link #AS_TYPED} or {@link #COMPLETED}
 * short    from, and
 * short    to, the places of the words that it stands for
 * short    the length of
 * bytes    its words, as UTF-8 with spaces between
 * </pre>
 */
public final class KeptSynonyms {
  /** In place of the word with a typo, for a synonym of the words as they were typed. */
  public static final int AS_TYPED = -1;

  /** The same, for one of a phrase that they are the start of. */
  public static final int COMPLETED = -2;

  /** A cursor must fit in a URL. */
  private static final int MAX_BYTES = 1_500;

  private static final int BYTES_OF_EACH = 4 * Short.BYTES;

  private record Kept(int typo, Alternative synonym) {
    byte[] words() {
      return String.join(" ", synonym.words()).getBytes(UTF_8);
    }
  }

  private final long rules;
  private final Set<Kept> kept = new LinkedHashSet<>();
  private int bytes;

  /** None yet, of the rules with this fingerprint. */
  public KeptSynonyms(long rules) {
    this.rules = rules;
  }

  public boolean areOf(long otherRules) {
    return rules == otherRules;
  }

  /** False once there were too many. */
  public boolean areAll() {
    return bytes <= MAX_BYTES;
  }

  public void add(int typo, Alternative synonym) {
    Kept one = new Kept(typo, synonym);
    if (areAll() && !kept.contains(new Kept(AS_TYPED, synonym)) && kept.add(one)) {
      bytes += synonym.to() > Short.MAX_VALUE ? MAX_BYTES + 1 : BYTES_OF_EACH + one.words().length;
    }
  }

  public List<Alternative> of(int typo) {
    return kept.stream().filter(one -> one.typo == typo).map(Kept::synonym).toList();
  }

  /** These, and then some other bytes. */
  byte[] encodeBefore(byte[] rest) {
    int length = Long.BYTES + Short.BYTES + (areAll() ? bytes : 0) + rest.length;
    ByteBuffer out = ByteBuffer.allocate(length).putLong(rules);
    out.putShort((short) (areAll() ? kept.size() : -1));
    for (Kept one : areAll() ? kept : Set.<Kept>of()) {
      byte[] words = one.words();
      out.putShort((short) one.typo);
      out.putShort((short) one.synonym.from()).putShort((short) one.synonym.to());
      out.putShort((short) words.length).put(words);
    }
    return out.put(rest).array();
  }

  /** Reads those of a query with so many words, and leaves the buffer after them. */
  static KeptSynonyms decode(ByteBuffer in, int wordCount) {
    try {
      KeptSynonyms all = new KeptSynonyms(in.getLong());
      int count = in.getShort();
      all.bytes = count < 0 ? MAX_BYTES + 1 : 0;
      for (int i = 0; i < count; i++) {
        int typo = in.getShort();
        int from = in.getShort();
        int to = in.getShort();
        List<String> words = readWords(in);
        RequestBody.require(0 <= from && from < to && to <= wordCount, SearchAfter.NO_CURSOR);
        all.add(typo, new Alternative(from, to, words));
        RequestBody.require(all.areAll(), SearchAfter.NO_CURSOR);
      }
      return all;
    } catch (BufferUnderflowException cutShort) {
      throw INVALID_REQUEST.because(SearchAfter.NO_CURSOR);
    }
  }

  private static List<String> readWords(ByteBuffer in) {
    byte[] utf8 = new byte[Short.toUnsignedInt(in.getShort())];
    in.get(utf8);
    List<String> words = List.of(new String(utf8, UTF_8).split(" ", -1));
    for (String word : words) {
      RequestBody.require(
          !word.isEmpty() && new BytesRef(word).length <= Analysis.MAX_WORD_BYTES,
          SearchAfter.NO_CURSOR);
    }
    return words;
  }
}
