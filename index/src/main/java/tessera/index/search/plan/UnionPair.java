package tessera.index.search.plan;

import java.util.List;

/**
 * The two smallest clauses of a plan, where one is a union of several lists.
 *
 * <p>Each batch of candidates costs a visit to every one of those lists, and a union that leads has
 * to sort its docs. So this takes larger batches than a plan does, and sorts only what is in both.
 *
 * @param gain how many times the wanted candidates it takes, when many are wanted
 */
record UnionPair(UnionPostings lead, Clause second, int gain) implements Clause {
  /** A lead with fewer docs is read at one go anyway, and is quickly sorted. */
  private static final int MIN_LEAD_SIZE = 128;

  /** A smaller batch is meant as a sample. */
  private static final int MIN_WANT_FOR_GAIN = DocBatch.CAPACITY / 4;

  private static final int MAX_GAIN = UnionScratch.CAPACITY / DocBatch.CAPACITY;

  /** Takes the lead out of some clauses, smallest first, together with the next if that pays. */
  static Clause takeLead(List<Clause> clauses, int segmentSize, DocBatch batch) {
    Clause first = clauses.removeFirst();
    if (clauses.isEmpty() || first.size() < MIN_LEAD_SIZE) {
      return first;
    }
    Clause second = clauses.getFirst();
    UnionPostings lead;
    if (first instanceof UnionPostings union
        && (second instanceof UnionPostings || second instanceof Listed)) {
      lead = union;
    } else if (first instanceof Listed listed
        && first.size() > DocBatch.CAPACITY
        && second instanceof UnionPostings union
        && !union.isOneList()) {
      lead = new UnionPostings(segmentSize, batch);
      lead.add(listed.postings());
    } else {
      return first;
    }
    clauses.removeFirst();
    int gain = Math.clamp(segmentSize / (4L * second.size()), 1, MAX_GAIN);
    return new UnionPair(lead, second, gain);
  }

  @Override
  public int size() {
    return lead.size();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    return lead.read(from, to, want < MIN_WANT_FOR_GAIN ? want : gain * want, second, batch);
  }

  @Override
  public int keep(int[] docs, int count) {
    return second.keep(docs, lead.keep(docs, count));
  }

  @Override
  public int loadStart(int from, int link) {
    return lead.loadStart(from, link) + second.loadStart(from, link);
  }
}
