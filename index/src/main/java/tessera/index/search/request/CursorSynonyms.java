package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;
import tessera.index.text.Analysis;
import tessera.index.text.PartSynonym;
import tessera.index.text.Synonym;
import tessera.index.text.Synonyms;

/**
 * The synonyms that a search used. They decide a listing's place, so its cursor carries them, and
 * goes on by them in a snapshot that has other rules. Encoded, big-endian:
 *
 * <pre>
 * long   fingerprint of the rules
 * short  how many synonyms follow, or -1 if they were too many to keep
 *        for each:
 * short    {@link #AS_TYPED}, {@link #COMPLETED}, as {@link Synonyms#forEachDespiteTypos} gives,
 *          or -5 or -6 for one of a split word's first or second part
 * short    from, and
 * short    to, the places of the words that it stands for
 * short    the length of
 * bytes    its text as UTF-8, and then a NUL and any character beside it or the split's first part
 * </pre>
 */
public final class CursorSynonyms {
  /** Marks a synonym of the words as they were typed. */
  public static final int AS_TYPED = -1;

  /** The same, for one of a phrase that they are the start of. */
  public static final int COMPLETED = -2;

  static final String HAVE_CHANGED =
      "after: the synonyms have changed, and this cursor does not hold those that ordered its"
          + " hits; go on without newest, or start again from the first page";

  /**
   * Stands for those that count despite a typo, if they were too many and no page had used them.
   */
  private static final Kept TYPOS_LEFT_OUT = new Kept(-4, new Synonym(0, 1, "-", ""));

  private static final int OF_FIRST_PART = -5;
  private static final int OF_SECOND_PART = -6;

  /** A cursor must fit in a URL. */
  private static final int MAX_BYTES = 1_500;

  private static final int BYTES_OF_EACH = 4 * Short.BYTES;

  private record Kept(int kind, Synonym synonym) {
    byte[] text() {
      String beside = synonym.beside();
      return (beside.isEmpty() ? synonym.text() : synonym.text() + '\0' + beside).getBytes(UTF_8);
    }
  }

  private final long rules;
  private final Set<Kept> kept = new LinkedHashSet<>();
  private int bytes;

  /** None yet, of the rules with this fingerprint. */
  public CursorSynonyms(long rules) {
    this.rules = rules;
  }

  public boolean areOf(long otherRules) {
    return rules == otherRules;
  }

  /** False once there were too many. */
  public boolean areAll() {
    return bytes <= MAX_BYTES;
  }

  public void add(int kind, Synonym synonym) {
    Kept one = new Kept(kind, synonym);
    if (areAll() && !countsAnyway(one) && kept.add(one)) {
      bytes += synonym.to() > Short.MAX_VALUE ? MAX_BYTES + 1 : BYTES_OF_EACH + one.text().length;
    }
  }

  public void add(PartSynonym one) {
    add(
        one.isOfFirst() ? OF_FIRST_PART : OF_SECOND_PART,
        new Synonym(one.place(), one.place() + 1, one.text(), one.first()));
  }

  /** As {@link Synonyms#forEachOfParts}. */
  public void forEachOfParts(Consumer<PartSynonym> found) {
    for (Kept one : kept) {
      if (one.kind <= OF_FIRST_PART) {
        Synonym synonym = one.synonym;
        found.accept(
            new PartSynonym(
                synonym.from(), synonym.beside(), one.kind == OF_FIRST_PART, synonym.text()));
      }
    }
  }

  /** These and those that count despite a typo, which no page has needed yet, if they fit. */
  public CursorSynonyms withTypos(Consumer<ObjIntConsumer<Synonym>> despiteTypos) {
    CursorSynonyms all = copy();
    if (areAll()) {
      despiteTypos.accept((synonym, kind) -> all.add(kind, synonym));
    }
    if (all.areAll()) {
      return all;
    }
    CursorSynonyms some = copy();
    some.add(TYPOS_LEFT_OUT.kind, TYPOS_LEFT_OUT.synonym);
    return some;
  }

  public List<Synonym> of(int kind) {
    return kept.stream().filter(one -> one.kind == kind).map(Kept::synonym).toList();
  }

  /** As {@link Synonyms#forEachDespiteTypos}. It throws a refusal if they were left out. */
  public void forEachDespiteTypos(ObjIntConsumer<Synonym> found) {
    RequestBody.require(!kept.contains(TYPOS_LEFT_OUT), HAVE_CHANGED);
    kept.stream()
        .filter(one -> one.kind >= 0 || one.kind == Synonyms.ANY_CATALOGUE)
        .forEach(one -> found.accept(one.synonym, one.kind));
  }

  private boolean countsAnyway(Kept one) {
    return kept.contains(new Kept(AS_TYPED, one.synonym))
        || (one.kind != AS_TYPED && kept.contains(new Kept(COMPLETED, one.synonym)));
  }

  private CursorSynonyms copy() {
    CursorSynonyms copy = new CursorSynonyms(rules);
    copy.kept.addAll(kept);
    copy.bytes = bytes;
    return copy;
  }

  /** These, and then some other bytes. */
  public byte[] encodeBefore(byte[] rest) {
    int length = Long.BYTES + Short.BYTES + (areAll() ? bytes : 0) + rest.length;
    ByteBuffer out = ByteBuffer.allocate(length).putLong(rules);
    out.putShort((short) (areAll() ? kept.size() : -1));
    for (Kept one : areAll() ? kept : Set.<Kept>of()) {
      byte[] text = one.text();
      out.putShort((short) one.kind);
      out.putShort((short) one.synonym.from()).putShort((short) one.synonym.to());
      out.putShort((short) text.length).put(text);
    }
    return out.put(rest).array();
  }

  /** Reads those of a query with so many words, and leaves the buffer after them. */
  public static CursorSynonyms decode(ByteBuffer in, int wordCount) {
    try {
      CursorSynonyms all = new CursorSynonyms(in.getLong());
      int count = in.getShort();
      all.bytes = count < 0 ? MAX_BYTES + 1 : 0;
      for (int i = 0; i < count; i++) {
        int kind = in.getShort();
        int from = in.getShort();
        int to = in.getShort();
        byte[] utf8 = new byte[Short.toUnsignedInt(in.getShort())];
        in.get(utf8);
        String[] parts = new String(utf8, UTF_8).split("\0", 2);
        String beside = parts.length > 1 ? parts[1] : "";
        RequestBody.require(
            new BytesRef(beside).length <= Analysis.MAX_WORD_BYTES, SearchAfter.NO_CURSOR);
        RequestBody.require(
            0 <= from && from < to && to <= wordCount && OF_SECOND_PART <= kind && kind < wordCount,
            SearchAfter.NO_CURSOR);
        all.add(kind, new Synonym(from, to, parts[0], beside));
        RequestBody.require(all.areAll(), SearchAfter.NO_CURSOR);
      }
      return all;
    } catch (BufferUnderflowException cutShort) {
      throw INVALID_REQUEST.because(SearchAfter.NO_CURSOR);
    }
  }
}
