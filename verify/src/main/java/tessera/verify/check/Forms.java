package tessera.verify.check;

import static java.util.Map.entry;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.verify.history.Answer;
import tessera.verify.history.Read;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;

/** Checks that answers have the documented form, and that each refusal fits its request. */
record Forms(Findings findings, Releases releases) {
  private static final Map<String, Integer> STATUS_BY_CODE =
      Map.ofEntries(
          entry("invalid_request", 400),
          entry("not_found", 404),
          entry("settled", 409),
          entry("snapshot_expired", 410),
          entry("precondition_failed", 412),
          entry("too_large", 413),
          entry("key_reused", 422),
          entry("overloaded", 429),
          entry("too_stale", 503),
          entry("lagging", 503),
          entry("unavailable", 503),
          entry("outcome_unknown", 504));
  private static final Set<String> ANY_WRITE_MAY_GET =
      Set.of("overloaded", "unavailable", "outcome_unknown");
  private static final Set<String> ANY_READ_MAY_GET =
      Set.of("overloaded", "lagging", "snapshot_expired");
  private static final Pattern URL_SAFE = Pattern.compile("[A-Za-z0-9._~-]+");

  /**
   * A try that is {@code outgrown} has a value that a schema refuses which may have been in force
   * while it was in flight. The refusals of one that is {@code dependent} are left to {@link
   * Refusals}.
   */
  void checkWrites(List<Write> writes, Predicate<Write> outgrown, Predicate<SentBatch> dependent) {
    Map<String, SentBatch> committedByKey = new HashMap<>();
    Set<@Nullable String> sharedKeys = new HashSet<>();
    Set<@Nullable String> settledKeys = new HashSet<>();
    Map<String, SentBatch> firstByKey = new HashMap<>();
    for (Write write : writes) {
      SentBatch batch = write.batch();
      String key = batch.key();
      if (key == null) {
        continue;
      }
      if (write.settles()) {
        settledKeys.add(key);
      }
      if (!firstByKey.computeIfAbsent(key, _ -> batch).equals(batch)) {
        sharedKeys.add(key);
      }
      if (write.answer().isOk() && !committedByKey.computeIfAbsent(key, _ -> batch).equals(batch)) {
        findings.add(Promise.IDEMPOTENCY, write, "two bodies were committed under one key");
      }
    }
    for (Write write : writes) {
      String code = write.answer().code();
      boolean valid = write.batch().isValid();
      boolean fits =
          switch (code) {
            case "" -> valid;
            case "invalid_request" ->
                !valid || outgrown.test(write) || dependent.test(write.batch());
            case "too_large" -> !valid || outgrown.test(write);
            case "precondition_failed" -> valid && dependent.test(write.batch());
            case "settled" ->
                settledKeys.contains(write.batch().key()) && write.answer().isRemembered();
            case "key_reused" -> sharedKeys.contains(write.batch().key());
            default -> ANY_WRITE_MAY_GET.contains(code);
          };
      check(write, write.answer(), fits);
    }
  }

  void checkRead(Read read, Terms terms) {
    check(read, read.answer(), fits(read, terms, read.answer().code()));
    if (read instanceof Read.Export export) {
      export
          .trace()
          .error()
          .ifPresent(error -> check(read, error, error.retryable() || isExpiry(error)));
    }
  }

  static boolean isExpiry(Answer answer) {
    return answer.code().equals("snapshot_expired");
  }

  private boolean fits(Read read, Terms terms, String code) {
    return switch (code) {
      case "" -> true;
      case "not_found" -> read instanceof Read.Get;
      case "too_stale" -> terms.mayWait();
      case "invalid_request" -> terms.atUnnamedSeq() || releases.refusedCursorOfTheOther(read);
      default -> ANY_READ_MAY_GET.contains(code);
    };
  }

  private void check(Object subject, Answer answer, boolean fits) {
    if (answer.status() == 0) {
      return;
    }
    if (!fits) {
      findings.add(Promise.WELL_FORMED, subject, "cannot rightly get " + answer);
    } else if (!isWellFormed(answer)) {
      findings.add(Promise.WELL_FORMED, subject, "got the malformed " + answer);
    }
  }

  private static boolean isWellFormed(Answer answer) {
    String token = answer.token();
    if (answer.isOk()) {
      return answer.seq() >= 0 && token != null && URL_SAFE.matcher(token).matches();
    }
    return answer.status() == STATUS_BY_CODE.getOrDefault(answer.code(), 0)
        && answer.retryable() == (answer.status() >= 429)
        && (!answer.isServed() || answer.seq() >= 0);
  }
}
