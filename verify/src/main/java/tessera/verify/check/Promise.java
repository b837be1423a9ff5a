package tessera.verify.check;

/** What a history can be shown to break. */
public enum Promise {
  /** Seqs run from 1 without gaps, and each names one acknowledged batch. */
  ONE_ORDER,
  /** No answer names a seq before a try that could have committed its batch was sent. */
  REAL_TIME,
  /** A key names one batch, and every repeat gets the first answer. */
  IDEMPOTENCY,
  /** {@code missing} names just the absent listings, in line order. */
  MISSING,
  /** {@code stale} names just the operations that were newer in no field, in line order. */
  STALE,
  /** {@code matched} and {@code spared} count just what each filter selected, and nearly did. */
  MATCHED,
  /** A batch is refused for an {@code if} or a sum just when the state at its turn refuses it. */
  PRECONDITION,
  /** A get or search is the oracle's answer at the snapshot that it names. */
  ONE_PREFIX,
  /** An export is the oracle's, or a prefix of it that nobody could take for whole. */
  EXACT_EXPORT,
  /** A read with a token sees at least that much. */
  TOKEN,
  /** A read with {@code at} or a cursor is answered from that snapshot. */
  AT,
  /** A fresh read sees every write acknowledged before it. */
  FRESH,
  /** Any read of the newest snapshot sees every write acknowledged over the lag limit before it. */
  BOUNDED_LAG,
  /** One node's snapshots never go back while it runs. */
  MONOTONIC,
  /** A snapshot stays readable for as long as its pin allows. */
  PIN,
  /** An answer has the documented form, and a refusal is one that the request can get. */
  WELL_FORMED,
  /** Not the cluster's promise but the client's: to learn the outcome of every batch. */
  RESOLVED
}
