package tessera.index.search.fuzzy;

import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import tessera.index.schema.Field;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.GroupCount;

/**
 * The census of a search with {@code distinct}, in which a product's variants count as one. See
 * journal/variants.md.
 */
public final class GroupCensus implements Census {
  /**
   * So many listings for each group that is wanted are enough too. Otherwise a field with few
   * values would have every match read, and every word given up.
   */
  public static final int LISTINGS_PER_GROUP = 100;

  private final Census census;
  private final Field field;
  private final DocBatch batch;
  private final Map<Question, Boolean> answers = new HashMap<>();

  /** Counts the groups of some listings, or the listings if even those are too few. */
  public final class Groups implements Counter {
    private final Listed listings;

    private Groups(Listed listings) {
      this.listings = listings;
    }

    @Override
    public long count(int enough) {
      long most = listings.count(enough);
      if (most < enough) {
        return most;
      }
      GroupCount count = tally(enough);
      return count.isEnough() ? enough : count.groups();
    }

    public GroupCount tally(int enough) {
      GroupCount count = new GroupCount(field, enough, (long) LISTINGS_PER_GROUP * enough, batch);
      var _ = listings.parts().get().anyMatch(count::add);
      return count;
    }
  }

  public GroupCensus(Census census, Field field, DocBatch batch) {
    this.census = census;
    this.field = field;
    this.batch = batch;
  }

  @Override
  public boolean hasAtLeast(Question question, Counter own) {
    return hasAtLeast(question, own, () -> 0);
  }

  @Override
  public boolean hasAtLeast(Question question, Counter own, DoubleSupplier byChance) {
    if (question.atLeast() == 1 || !(own instanceof Listed listings)) {
      return census.hasAtLeast(question, own, byChance);
    }
    Boolean answer = answers.get(question);
    if (answer == null) {
      answer = census.hasAtLeast(question, new Groups(listings), byChance);
      answers.put(question, answer);
    }
    return answer;
  }
}
