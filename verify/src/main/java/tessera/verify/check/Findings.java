package tessera.verify.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts every violation and keeps the first few of each kind. Thread-safe. */
final class Findings {
  private static final int EXAMPLES_PER_PROMISE = 5;
  private static final int MAX_EVIDENCE_CHARS = 6000;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<Violation> examples = new ArrayList<>();

  synchronized void add(Promise promise, Object subject, String fault) {
    if (counts.merge(promise, 1L, Long::sum) <= EXAMPLES_PER_PROMISE) {
      String evidence = subject + ": " + fault;
      examples.add(
          new Violation(
              promise, evidence.substring(0, Math.min(evidence.length(), MAX_EVIDENCE_CHARS))));
    }
  }

  synchronized Map<Promise, Long> counts() {
    return new EnumMap<>(counts);
  }

  synchronized List<Violation> examples() {
    return List.copyOf(examples);
  }
}
