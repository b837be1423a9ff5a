package tessera.index.search.gather;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.index.search.fuzzy.Census;

/** The answers of a search's {@link Census} that the gatherer has settled. */
public final class Decisions implements Census {
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final Comparator<Question> ORDER =
      Comparator.comparing(Question::kind)
          .thenComparing(Question::subject)
          .thenComparingInt(Question::atLeast);

  private final Map<Question, Boolean> answers = new TreeMap<>(ORDER);

  /** Takes what {@link Gather#decisions} gave, which answers every question. */
  public static Census decode(byte[] encoded) {
    MessageReader in = new MessageReader(encoded);
    Decisions decisions = read(in);
    in.end();
    return decisions;
  }

  @Override
  public boolean hasAtLeast(Question question, Counter own) {
    Boolean answer = answers.get(question);
    MalformedMessageException.unless(answer != null, "has the decisions of another read");
    return Objects.requireNonNull(answer);
  }

  @Nullable Boolean get(Question question) {
    return answers.get(question);
  }

  void put(Question question, boolean answer) {
    answers.put(question, answer);
  }

  void write(MessageWriter out) {
    out.list(answers.entrySet(), entry -> write(entry.getKey(), out).flag(entry.getValue()));
  }

  static Decisions read(MessageReader in) {
    Decisions decisions = new Decisions();
    for (int left = in.length(); left > 0; left--) {
      decisions.put(readQuestion(in), in.flag());
    }
    return decisions;
  }

  static MessageWriter write(Question question, MessageWriter out) {
    return out.count(KINDS.indexOf(question.kind()))
        .text(question.subject())
        .count(question.atLeast());
  }

  static Question readQuestion(MessageReader in) {
    return new Question(
        KINDS.get(in.smallCount(KINDS.size() - 1)), in.text(), in.smallCount(Integer.MAX_VALUE));
  }
}
