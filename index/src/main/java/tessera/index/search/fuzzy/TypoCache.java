package tessera.index.search.fuzzy;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.SearchCaches;
import tessera.index.terms.Term;
import tessera.index.text.QueryWord;

/**
 * The typos of recently typed words among some {@link KnownWords}. Words recur far more often than
 * queries do. An entry holds until a word is learnt that is near its own. Any thread.
 */
final class TypoCache {
  static final int MAX_ENTRY_BYTES = 768;

  /** Ends each word of an entry. No word has it. */
  private static final byte END = 0;

  private static final class Entry {
    final String typed;
    final int edits;
    final byte[] words;

    /** It allows for so many of the new spellings. Threads race for it, and each is right. */
    volatile long checked;

    Entry(String typed, int edits, byte[] words, long checked) {
      this.typed = typed;
      this.edits = edits;
      this.words = words;
      this.checked = checked;
    }
  }

  private final NewSpellings news;
  private final AtomicReferenceArray<@Nullable Entry> entries;

  /** The number of slots is a power of two. */
  TypoCache(int slotCount, NewSpellings news) {
    this.news = news;
    entries = new AtomicReferenceArray<>(slotCount);
  }

  /** As {@link Typos#find}, for the set whose news it has. */
  void find(QueryWord word, KnownWords known, Set<Term> found) {
    int slot = word.typed().hashCode() & (entries.length() - 1);
    int edits = Math.max(1, word.maxTypos());
    long count = news.count();
    Entry entry = entries.getAcquire(slot);
    if (entry != null
        && entry.edits == edits
        && entry.typed.equals(word.typed())
        && !news.mayBeNear(entry.typed, edits, entry.checked, count)) {
      if (entry.checked < count) {
        entry.checked = count;
      }
      unpack(entry.words, found);
      return;
    }
    Set<Term> own = new LinkedHashSet<>();
    Typos.find(word, known, own);
    found.addAll(own);
    byte[] words = pack(own);
    if (SearchCaches.ARE_ON && words.length <= MAX_ENTRY_BYTES) {
      entries.setRelease(slot, new Entry(word.typed(), edits, words, count));
    }
  }

  private static byte[] pack(Collection<Term> terms) {
    BytesRefBuilder words = new BytesRefBuilder();
    for (Term term : terms) {
      words.append(term.key(), Term.KIND_BYTES, term.key().length - Term.KIND_BYTES);
      words.append(END);
    }
    return words.toBytesRef().bytes;
  }

  private static void unpack(byte[] words, Set<Term> into) {
    for (int start = 0, end = 0; end < words.length; end++) {
      if (words[end] == END) {
        into.add(Term.word(new BytesRef(words, start, end - start)));
        start = end + 1;
      }
    }
  }
}
