package tessera.verify.check;

/** A broken promise, with the request that shows it. */
public record Violation(Promise promise, String evidence) {
  @Override
  public String toString() {
    return promise + ": " + evidence;
  }
}
