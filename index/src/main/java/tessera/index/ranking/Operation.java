package tessera.index.ranking;

import java.util.function.DoubleBinaryOperator;

/**
 * The operators and functions of a formula. Java's arithmetic and {@link StrictMath} are defined to
 * the bit, whereas {@link Math#log} may differ between processors, and before and after compiling.
 */
enum Operation {
  OR("||", 2, 1, (a, b) -> truth(a != 0 || b != 0)),
  AND("&&", 2, 2, (a, b) -> truth(a != 0 && b != 0)),
  EQUAL("==", 2, 3, (a, b) -> truth(a == b)),
  UNEQUAL("!=", 2, 3, (a, b) -> truth(a != b)),
  AT_MOST("<=", 2, 4, (a, b) -> truth(a <= b)),
  AT_LEAST(">=", 2, 4, (a, b) -> truth(a >= b)),
  LESS("<", 2, 4, (a, b) -> truth(a < b)),
  GREATER(">", 2, 4, (a, b) -> truth(a > b)),
  PLUS("+", 2, 5, (a, b) -> a + b),
  MINUS("-", 2, 5, (a, b) -> a - b),
  TIMES("*", 2, 6, (a, b) -> a * b),
  OVER("/", 2, 6, (a, b) -> a / b),
  NEGATIVE("-", 1, 0, (a, _) -> -a),
  NOT("!", 1, 0, (a, _) -> truth(a == 0)),
  ABS("abs", 1, 0, (a, _) -> Math.abs(a)),
  FLOOR("floor", 1, 0, (a, _) -> Math.floor(a)),
  SQRT("sqrt", 1, 0, (a, _) -> Math.sqrt(a)),
  LOG("log", 1, 0, (a, _) -> StrictMath.log(a)),
  LOG10("log10", 1, 0, (a, _) -> StrictMath.log10(a)),
  EXP("exp", 1, 0, (a, _) -> StrictMath.exp(a)),
  POW("pow", 2, 0, StrictMath::pow),
  MIN("min", 2, 0, Math::min),
  MAX("max", 2, 0, Math::max);

  final String written;
  final int arity;

  /** How tightly an infix operator binds; 0 for any other operation. */
  final int precedence;

  @SuppressWarnings("ImmutableEnumChecker") // It has no state.
  private final DoubleBinaryOperator function;

  Operation(String written, int arity, int precedence, DoubleBinaryOperator function) {
    this.written = written;
    this.arity = arity;
    this.precedence = precedence;
    this.function = function;
  }

  /** Overwrites the first column. One with a single operand ignores the second. */
  void apply(double[] first, double[] second) {
    for (int row = 0; row < first.length; row++) {
      first[row] = function.applyAsDouble(first[row], second[row]);
    }
  }

  static double truth(boolean holds) {
    return holds ? 1 : 0;
  }
}
