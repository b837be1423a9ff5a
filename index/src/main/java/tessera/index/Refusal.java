package tessera.index;

import java.util.Locale;

/** A request that will not be answered, for a reason that the client is told. Never a bug. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The closed set of reasons. */
  public enum Code {
    INVALID_REQUEST(false),
    NOT_FOUND(false),
    SNAPSHOT_EXPIRED(false),
    WRITE_LOST(false),
    TOO_LARGE(false),
    KEY_REUSED(false),
    OVERLOADED(true),
    TOO_STALE(true),
    LAGGING(true),
    UNAVAILABLE(true),
    OUTCOME_UNKNOWN(true);

    private final boolean retryable;

    Code(boolean retryable) {
      this.retryable = retryable;
    }

    public boolean retryable() {
      return retryable;
    }

    /** The name that clients see. */
    public String wireName() {
      return name().toLowerCase(Locale.ROOT);
    }

    public Refusal because(String detail) {
      return new Refusal(this, detail);
    }
  }

  private final Code code;
  private final String detail;

  private Refusal(Code code, String detail) {
    // No stack trace: refusals are commonest when the node can least afford them.
    super(detail, null, false, false);
    this.code = code;
    this.detail = detail;
  }

  public Code code() {
    return code;
  }

  public String detail() {
    return detail;
  }

  /** This refusal, with the place in the request that caused it put before its detail. */
  public Refusal at(String place) {
    return new Refusal(code, place + ": " + detail);
  }
}
