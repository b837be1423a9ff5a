package tessera.index.search.fuzzy;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.UnionPostings;

/** Which of a segment's lists a listing must be in to reach a {@link Grade}. */
record GradeCover(SegmentTerms terms) {
  /**
   * Some short lists that hold every near match that has a grade, or a better one and as many
   * words. For the worst grade of a level, they hold those with more words too.
   */
  UnionPostings of(int worst) {
    int held = terms.wordCount() - Grade.wordsMissing(worst);
    if (held == terms.wordCount()) {
      UnionPostings anyInexact = terms.anyInexact();
      UnionPostings rarest = rarest(terms::loose, held);
      return anyInexact.size() < rarest.size() ? anyInexact : rarest;
    }
    UnionPostings ofExact = rarest(terms::exact, held);
    UnionPostings any = Grade.hasTypo(worst) ? rarest(terms::loose, held) : ofExact;
    int[] needed = Grade.wordsOutside(worst) == 0 ? wordsThatAddLetters(worst) : null;
    if (needed == null) {
      return any;
    }
    UnionPostings longer = terms.emptyUnion();
    for (int word : needed) {
      longer.addAll(Grade.hasTypo(worst) ? terms.loose(word) : terms.exact(word));
    }
    if (Grade.hasTypo(worst)) {
      longer.addAll(ofExact);
    }
    return longer.size() < any.size() ? longer : any;
  }

  /**
   * A listing that lacks as many words as a grade says, and no more letters, has one of these. Null
   * if it is enough to have the commonest words.
   */
  int @Nullable [] wordsThatAddLetters(int grade) {
    int[] numbers = terms.presentPlaces();
    int firstCommon = Math.max(0, numbers.length - terms.wordCount() + Grade.wordsMissing(grade));
    int lacked = Grade.lettersMissing(terms.gradeOfNone());
    int shortest = Integer.MAX_VALUE;
    for (int i = firstCommon; i < numbers.length; i++) {
      lacked -= terms.letters(numbers[i]);
      shortest = Math.min(shortest, terms.letters(numbers[i]));
    }
    if (lacked <= Grade.lettersMissing(grade)) {
      return null;
    }
    int[] longer = new int[firstCommon];
    int count = 0;
    for (int i = 0; i < firstCommon; i++) {
      if (terms.letters(numbers[i]) > shortest) {
        longer[count++] = numbers[i];
      }
    }
    return Arrays.copyOf(longer, count);
  }

  /** The fewest words of which any listing with so many has one. */
  private UnionPostings rarest(IntFunction<UnionPostings> holders, int held) {
    int[] numbers = terms.inOrderOfSize(holders);
    if (numbers.length == held) {
      return holders.apply(numbers[0]);
    }
    UnionPostings all = terms.emptyUnion();
    for (int i = 0; i <= numbers.length - held; i++) {
      all.addAll(holders.apply(numbers[i]));
    }
    return all;
  }
}
