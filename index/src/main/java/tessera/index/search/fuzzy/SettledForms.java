package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.Segment;

/**
 * A word's {@linkplain Form forms}, as few lists as they come to in each segment. Most are guesses
 * with next to no holders, or stems whose holders mostly have the word too. Such a form is
 * <i>settled</i>: the few postings that it adds go into one sorted <i>rest</i>, which later
 * searches get from the {@link MatchCache}. See journal/matching-speed.md.
 *
 * <pre>
 * entry  the rest; 64 bits for the forms that are not settled; 1 if long forms have been tried
 * </pre>
 */
final class SettledForms {
  private static final int TRAILER_INTS = 3;

  /** Reading so many postings costs about as much as the visits of one search to their list. */
  private static final int MAX_SHORT = 192;

  /** A word's longest list stays where it is, unless it fits in a cache line. */
  private static final int MAX_COPIED = 16;

  /** While no more postings stay, even a first search leaves those out of the rest. */
  private static final int MAX_COMPARED = 2 * MAX_SHORT;

  /** Trying a long form costs about what so many searches gain by it. */
  private static final double CHANCE_OF_LONG = 0.2;

  /** One word of one search stops after so many postings, which take about a millisecond. */
  private static final int MAX_TRIED = 1 << 17;

  /** Every search copies the rest, so it has at most one posting for so many docs. */
  private static final int DOCS_PER_POSTING = 1_024;

  private final SoughtTerms terms;
  private final WordForms word;
  private final List<Form> forms;

  /** What these forms need not repeat. */
  private final @Nullable SettledForms base;

  /** Null unless there is something to settle, and it can be kept. */
  private final @Nullable MatchKey key;

  /** See {@link SoughtTerms.Sought#segments}. */
  final long segments;

  private final @Nullable UnionPostings[] bySegment;

  private MatchCache.@Nullable Shelf shelf;

  /** How many more postings of long forms it may try. */
  private int allowance;

  SettledForms(SoughtTerms terms, WordForms word, @Nullable SettledForms base) {
    this.terms = terms;
    this.word = word;
    this.base = base;
    forms = withoutRepeats(word.forms(), base == null ? List.of() : base.forms);
    long inAny = word.hasUnlisted() ? -1 : 0;
    for (int i = 0; i < forms.size(); i++) {
      inAny |= forms.get(i).segments;
    }
    segments = inAny;
    bySegment = new UnionPostings[terms.view.segments().size()];
    key =
        forms.size() > (base == null ? 1 : 0) && forms.size() <= Long.SIZE && terms.areAnyKept()
            ? MatchKey.of(MatchKey.Kind.SETTLED_FORMS)
                .add(word.key())
                .add(base == null ? word.key() : base.word.key())
                .add(base == null)
                .build()
            : null;
  }

  /** Adds the listings of the segment at an index that have any, or enough to add to the base. */
  void addTo(UnionPostings holders, int index, DocBatch batch) {
    if (!SoughtTerms.includes(segments, index)) {
      return;
    }
    Segment segment = terms.view.segments().get(index).segment();
    if (key == null || !MatchCache.serves(segment)) {
      for (int i = 0; i < forms.size(); i++) {
        forms.get(i).addTo(holders, index, batch);
      }
    } else {
      int[] entry = entry(key, index, batch);
      int restLength = entry.length - TRAILER_INTS;
      long left = Integer.toUnsignedLong(entry[restLength]) | ((long) entry[restLength + 1] << 32);
      for (; left != 0; left &= left - 1) {
        forms.get(Long.numberOfTrailingZeros(left)).addTo(holders, index, batch);
      }
      holders.addSortedPool(new IntsRef(entry, 0, restLength));
    }
    word.addUnlisted(holders, index, batch);
  }

  /** The same, in a union of their own. */
  UnionPostings holdersIn(int index, DocBatch batch) {
    UnionPostings holders = bySegment[index];
    if (holders == null) {
      holders = emptyUnion(index, batch);
      addTo(holders, index, batch);
      bySegment[index] = holders;
    }
    return holders;
  }

  private int[] entry(MatchKey own, int index, DocBatch batch) {
    if (shelf == null) {
      shelf = MatchCache.ofWords(terms.view).shelf(own, terms.view.segments());
      allowance = !shelf.isNew() && batch.aside().draw() < CHANCE_OF_LONG ? MAX_TRIED : 0;
    }
    Segment segment = terms.view.segments().get(index).segment();
    int[] entry = shelf.get(segment);
    if (entry == null || (entry[entry.length - 1] == 0 && allowance > 0)) {
      entry = settle(index, allowance > 0, batch);
      shelf.put(segment, entry, entry.length);
    }
    return entry;
  }

  /** The longest forms go first, since those that stay are what the others need not repeat. */
  private int[] settle(int index, boolean triesLong, DocBatch batch) {
    UnionPostings[] each = new UnionPostings[forms.size()];
    long[] bySize = new long[each.length];
    for (int i = 0; i < each.length; i++) {
      each[i] = emptyUnion(index, batch);
      forms.get(i).addTo(each[i], index, batch);
      bySize[i] = ((long) each[i].size() << Byte.SIZE) | i;
    }
    Arrays.sort(bySize);
    UnionPostings staying = emptyUnion(index, batch);
    if (base != null) {
      staying.addGauged(base.holdersIn(index, batch));
    }
    int room = MAX_SHORT + terms.view.segments().get(index).segment().size() / DOCS_PER_POSTING;
    IntsRefBuilder rest = new IntsRefBuilder();
    long left = 0;
    boolean hasTriedAll = true;
    for (int i = each.length - 1; i >= 0; i--) {
      int form = (byte) bySize[i];
      UnionPostings holders = each[form];
      boolean isSettled = false;
      if (forms.get(form).isSpeltOut && holders.size() <= MAX_SHORT) {
        boolean compares = triesLong || staying.size() <= MAX_COMPARED;
        isSettled =
            !(base == null && i == each.length - 1 && isWorthLeaving(holders))
                && holders.appendRest(compares ? staying : null, MAX_SHORT, rest);
      } else if (forms.get(form).isSpeltOut && holders.mayShrinkBeside(staying, MAX_TRIED)) {
        hasTriedAll &= triesLong;
        if (allowance > 0) {
          allowance = Math.max(0, allowance - holders.size());
          isSettled = holders.appendRest(staying, room - rest.length(), rest);
        }
      }
      if (!isSettled) {
        left |= 1L << form;
        staying.addGauged(holders);
      }
    }
    int[] entry = Arrays.copyOf(rest.ints(), rest.length() + TRAILER_INTS);
    Arrays.sort(entry, 0, rest.length());
    entry[rest.length()] = (int) left;
    entry[rest.length() + 1] = (int) (left >>> Integer.SIZE);
    entry[rest.length() + 2] = triesLong || (hasTriedAll && rest.length() == 0) ? 1 : 0;
    return entry;
  }

  /** A rare word's stem has much the same list, and copies of both would fill the cache. */
  private static boolean isWorthLeaving(UnionPostings longest) {
    return longest.size() > MAX_COPIED && longest.asWord() != null;
  }

  private UnionPostings emptyUnion(int index, DocBatch batch) {
    return new UnionPostings(terms.view.segments().get(index).segment().size(), batch);
  }

  private static List<Form> withoutRepeats(List<Form> forms, List<Form> others) {
    if (forms.size() + others.size() < 2 || forms.isEmpty()) {
      return forms;
    }
    Set<MatchKey> seen = new HashSet<>();
    others.forEach(form -> seen.add(form.key));
    List<Form> distinct = new ArrayList<>(forms.size());
    for (Form form : forms) {
      if (form.key == null || seen.add(form.key)) {
        distinct.add(form);
      }
    }
    return distinct;
  }
}
