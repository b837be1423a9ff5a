package tessera.verify.history;

/** One try of a batch. */
public record Write(Call call, SentBatch batch, Answer answer) {
  @Override
  public String toString() {
    return "write of " + batch + " on " + call;
  }
}
