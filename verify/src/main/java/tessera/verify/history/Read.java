package tessera.verify.history;

/** One valid read. */
public sealed interface Read {
  Call call();

  /** A JSON object: the body, or for a get the query parameters. */
  String request();

  /** For an export, its refusal or its first line. */
  Answer answer();

  /** A get, whose {@code request} is like {@code {}} or <code>{"fresh":true}</code>. */
  record Get(Call call, String id, String request, Answer answer) implements Read {
    @Override
    public String toString() {
      return "get of " + id + " " + request + " on " + call;
    }
  }

  /** A get of many ids. */
  record Gets(Call call, String request, Answer answer) implements Read {
    @Override
    public String toString() {
      return "gets " + request + " on " + call;
    }
  }

  /** One page of a search. */
  record Search(Call call, String request, Answer answer) implements Read {
    @Override
    public String toString() {
      return "search " + request + " on " + call;
    }
  }

  /**
   * One response to an export without {@code part}. Its call ends with the first line.
   *
   * @param endedNanos when the client stopped reading
   */
  record Export(Call call, String request, ExportTrace trace, long endedNanos) implements Read {
    @Override
    public Answer answer() {
      return trace.opening();
    }

    @Override
    public String toString() {
      return "export " + request + " on " + call;
    }
  }
}
