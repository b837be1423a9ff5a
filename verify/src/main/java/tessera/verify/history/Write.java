package tessera.verify.history;

/**
 * One try of a batch.
 *
 * @param settles whether it only settled the batch's key, which gets the same answers
 */
public record Write(Call call, SentBatch batch, Answer answer, boolean settles) {
  public Write(Call call, SentBatch batch, Answer answer) {
    this(call, batch, answer, false);
  }

  @Override
  public String toString() {
    return "write of " + batch + " on " + call;
  }
}
