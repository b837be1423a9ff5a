package tessera.index.ranking;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.Refusal;

/**
 * An arithmetic expression, worked out for a column of listings at a time. It has no loop, so its
 * length bounds its cost. See journal/own-ranking.md.
 */
public final class Formula {
  /** A name whose values the caller supplies. */
  public record Input(Kind kind, String name) {
    public enum Kind {
      /** A part of the score if there is one of that name, and otherwise a field. */
      BARE,
      FIELD,
      PARAMETER
    }
  }

  sealed interface Term {}

  record Constant(double value) implements Term {}

  /** Its index is into the formula's inputs. */
  record Read(int input) implements Term {}

  record Exists(int input) implements Term {}

  record Applied(Operation operation, List<Term> operands) implements Term {}

  record Choice(Term condition, Term then, Term otherwise) implements Term {}

  record Prediction(String model, List<Term> features) implements Term {}

  private final Term root;
  private final List<Input> inputs;
  private final List<Prediction> predictions;

  Formula(Term root, List<Input> inputs, List<Prediction> predictions) {
    this.root = root;
    this.inputs = inputs;
    this.predictions = predictions;
  }

  /**
   * Reads a formula, whatever its names stand for.
   *
   * @throws Refusal that says where it is wrong
   */
  public static Formula parse(String text) {
    return new FormulaParser(text).parse();
  }

  /** Each once. */
  public List<Input> inputs() {
    return inputs;
  }

  /** Whether it tells a missing value of one of its inputs from 0. */
  public boolean seesMissing(int input) {
    return seesMissing(root, input);
  }

  private static boolean seesMissing(Term term, int input) {
    Predicate<Term> sees = part -> seesMissing(part, input);
    return switch (term) {
      case Constant _, Read _ -> false;
      case Exists exists -> exists.input == input;
      case Applied applied -> applied.operands.stream().anyMatch(sees);
      case Choice choice ->
          Stream.of(choice.condition, choice.then, choice.otherwise).anyMatch(sees);
      case Prediction call ->
          call.features.contains(new Read(input)) || call.features.stream().anyMatch(sees);
    };
  }

  /**
   * The model of each of its calls.
   *
   * @throws Refusal if one is not stored, or takes another number of features
   */
  public List<TreeModel> modelsIn(Ranking ranking) {
    return predictions.stream()
        .map(call -> ranking.model(call.model).taking(call.features.size(), call.model))
        .toList();
  }

  /**
   * Each row's score, which is finite and never -0. What is no number becomes the lowest.
   *
   * @param columns gives an input's values in a new array, with NaN for a missing one
   */
  public double[] evaluate(
      int rows, IntFunction<double[]> columns, Function<String, TreeModel> models) {
    double[] scores = new Evaluation(rows, columns, models).of(root);
    for (int row = 0; row < rows; row++) {
      scores[row] =
          Double.isNaN(scores[row])
              ? -Double.MAX_VALUE
              : Math.clamp(scores[row], -Double.MAX_VALUE, Double.MAX_VALUE) + 0.0;
    }
    return scores;
  }

  private record Evaluation(
      int rows, IntFunction<double[]> columns, Function<String, TreeModel> models) {
    double[] of(Term term) {
      return switch (term) {
        case Constant(double value) -> filled(value);
        case Read(int input) -> orZero(columns.apply(input));
        case Exists(int input) -> presence(columns.apply(input));
        case Applied applied -> apply(applied);
        case Choice choice -> choose(of(choice.condition), of(choice.then), of(choice.otherwise));
        case Prediction(String model, List<Term> features) ->
            models
                .apply(model)
                .predict(features.stream().map(this::feature).toArray(double[][]::new), rows);
      };
    }

    /** A model has learnt what to make of a missing value. */
    private double[] feature(Term term) {
      return term instanceof Read(int input) ? columns.apply(input) : of(term);
    }

    private double[] apply(Applied applied) {
      double[] first = of(applied.operands.getFirst());
      applied.operation.apply(
          first, applied.operands.size() == 1 ? first : of(applied.operands.getLast()));
      return first;
    }

    private double[] filled(double value) {
      double[] column = new double[rows];
      Arrays.fill(column, value);
      return column;
    }

    private double[] orZero(double[] column) {
      for (int row = 0; row < rows; row++) {
        column[row] = Double.isNaN(column[row]) ? 0 : column[row];
      }
      return column;
    }

    private double[] presence(double[] column) {
      for (int row = 0; row < rows; row++) {
        column[row] = Operation.truth(!Double.isNaN(column[row]));
      }
      return column;
    }

    private double[] choose(double[] condition, double[] then, double[] otherwise) {
      for (int row = 0; row < rows; row++) {
        then[row] = condition[row] != 0 ? then[row] : otherwise[row];
      }
      return then;
    }
  }
}
