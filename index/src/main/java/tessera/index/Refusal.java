package tessera.index;

import java.util.Locale;

/** A request that will not be answered, for a reason that the client is told. Never a bug. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The closed set of reasons. */
  public enum Code {
    INVALID_REQUEST(400, false),
    NOT_FOUND(404, false),
    SETTLED(409, false),
    SNAPSHOT_EXPIRED(410, false),
    WRITE_LOST(410, false),
    PRECONDITION_FAILED(412, false),
    TOO_LARGE(413, false),
    KEY_REUSED(422, false),
    OVERLOADED(429, true),
    TOO_STALE(503, true),
    LAGGING(503, true),
    UNAVAILABLE(503, true),
    OUTCOME_UNKNOWN(504, true);

    private final int httpStatus;
    private final boolean retryable;

    Code(int httpStatus, boolean retryable) {
      this.httpStatus = httpStatus;
      this.retryable = retryable;
    }

    public int httpStatus() {
      return httpStatus;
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
