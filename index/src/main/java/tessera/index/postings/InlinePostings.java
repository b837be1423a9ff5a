package tessera.index.postings;

import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Varints;

/**
 * A list so short that it stands in its dictionary entry, as varints: each {@linkplain PostingList
 * posting}, with the doc before it subtracted from its own.
 */
public final class InlinePostings extends Postings {
  public static final int MAX_SIZE = 8;

  private final int[] postings;
  private final int size;

  private InlinePostings(int[] postings, int size) {
    this.postings = postings;
    this.size = size;
  }

  public static void append(BytesRefBuilder to, PostingList list) {
    int base = 0;
    for (int i = 0; i < list.size(); i++) {
      Varints.append(to, list.get(i) - base);
      base = PostingList.posting(list.doc(i), 0);
    }
  }

  public static InlinePostings single(int posting) {
    return new InlinePostings(new int[] {posting}, 1);
  }

  public static InlinePostings open(Varints.Reader reader, long endOffset) {
    int[] postings = new int[MAX_SIZE];
    return new InlinePostings(postings, read(reader, endOffset, postings, 0));
  }

  /** Writes the postings from one index of an array on, and returns the index after the last. */
  public static int read(Varints.Reader reader, long endOffset, int[] postings, int first) {
    int next = first;
    for (int base = 0; reader.offset() < endOffset; next++) {
      postings[next] = base + reader.nextInt();
      base = PostingList.posting(PostingList.docOf(postings[next]), 0);
    }
    return next;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int decode(int from, int to, int[] batch, int limit) {
    return decode(from, to, batch, limit, 1);
  }

  @Override
  public int decodeHeadline(int from, int to, int[] batch, int limit) {
    return decode(from, to, batch, limit, 0);
  }

  private int decode(int from, int to, int[] batch, int limit, int anywhere) {
    int count = 0;
    for (int i = 0; i < size && count < limit; i++) {
      int doc = PostingList.docOf(postings[i]);
      if (from <= doc && doc < to && PostingList.headlineBitOf(postings[i] | anywhere) != 0) {
        batch[count++] = doc;
      }
    }
    return count;
  }

  @Override
  public void orWords(
      int firstWord, int count, long @Nullable [] words, long @Nullable [] inHeadline) {
    for (int i = 0; i < size; i++) {
      PostingList.setBits(postings[i], firstWord, count, words, inHeadline);
    }
  }

  @Override
  public void mark(int[] batch, int count, int[] marks, int mark) {
    for (int j = 0; j < size; j++) {
      for (int i = 0; i < count; i++) {
        if (batch[i] == PostingList.docOf(postings[j])) {
          marks[i] |= mark | PostingList.headlineBitOf(postings[j]);
        }
      }
    }
  }

  @Override
  public boolean hasHeadline() {
    int any = 0;
    for (int i = 0; i < size; i++) {
      any |= PostingList.headlineBitOf(postings[i]);
    }
    return any != 0;
  }

  @Override
  public int keepHeadline(int[] batch, int count) {
    return filter(batch, count, 0, 0);
  }

  @Override
  int filter(int[] batch, int count, int invert) {
    return filter(batch, count, invert, 1);
  }

  @Override
  public int decodePostings(int from, int[] batch) {
    int count = 0;
    for (int i = 0; i < size && count < batch.length; i++) {
      if (PostingList.docOf(postings[i]) >= from) {
        batch[count++] = postings[i];
      }
    }
    return count;
  }

  /** Filters by the members that are in a headline, or by all of them if {@code anywhere} is 1. */
  private int filter(int[] batch, int count, int invert, int anywhere) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int wanted = PostingList.posting(batch[i], 1);
      int found = 0;
      for (int j = 0; j < size; j++) {
        found |= (postings[j] | anywhere) == wanted ? 1 : 0;
      }
      batch[kept] = batch[i];
      kept += found ^ invert;
    }
    return kept;
  }
}
