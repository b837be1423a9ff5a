package tessera.verify.oracle;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Works out a valid {@code score} for one listing, as it reads the text. */
final class Formulas {
  private static final Pattern TOKEN =
      Pattern.compile(
          "`[^`]*`|\\d+(\\.\\d+)?([eE][+-]?\\d+)?|[\\p{L}_][\\p{L}\\p{M}\\p{N}_.]*|[<>=!]=|&&|\\|\\||\\S");

  /** The loosest first. */
  private static final List<List<String>> INFIXES =
      List.of(
          List.of("||"),
          List.of("&&"),
          List.of("==", "!="),
          List.of("<", "<=", ">", ">="),
          List.of("+", "-"),
          List.of("*", "/"));

  /** A name with no value is 0, unless a model or {@code exists} takes it as it is. */
  private record Value(double number, boolean isMissing) {
    Value(double number) {
      this(number, false);
    }

    Value(boolean holds) {
      this(holds ? 1 : 0);
    }
  }

  private final JsonNode request;
  private final JsonNode parts;
  private final ToDoubleFunction<String> fields;
  private final Deque<String> tokens = new ArrayDeque<>();

  private Formulas(JsonNode request, JsonNode parts, ToDoubleFunction<String> fields) {
    this.request = request;
    this.parts = parts;
    this.fields = fields;
    TOKEN
        .matcher(request.path("score").stringValue())
        .results()
        .map(MatchResult::group)
        .forEach(tokens::add);
    tokens.add("");
  }

  /**
   * The score, as an answer spells it.
   *
   * @param fields gives NaN for one that the listing lacks
   */
  static BigDecimal score(JsonNode request, JsonNode parts, ToDoubleFunction<String> fields) {
    double score = new Formulas(request, parts, fields).infix(0).number;
    return BigDecimal.valueOf(
        score >= -Double.MAX_VALUE ? Math.min(score, Double.MAX_VALUE) : -Double.MAX_VALUE);
  }

  private Value infix(int level) {
    if (level == INFIXES.size()) {
      return operand();
    }
    Value left = infix(level + 1);
    while (INFIXES.get(level).contains(tokens.getFirst())) {
      left = combine(left.number, tokens.pop(), infix(level + 1).number);
    }
    return left;
  }

  private static Value combine(double a, String sign, double b) {
    return switch (sign) {
      case "||" -> new Value(a != 0 || b != 0);
      case "&&" -> new Value(a != 0 && b != 0);
      case "==" -> new Value(a == b);
      case "!=" -> new Value(a != b);
      case "<" -> new Value(a < b);
      case "<=" -> new Value(a <= b);
      case ">" -> new Value(a > b);
      case ">=" -> new Value(a >= b);
      case "+" -> new Value(a + b);
      case "-" -> new Value(a - b);
      case "*" -> new Value(a * b);
      default -> new Value(a / b);
    };
  }

  private Value operand() {
    String token = tokens.pop();
    if (token.equals("-") || token.equals("!")) {
      double number = operand().number;
      return token.equals("-") ? new Value(-number) : new Value(number == 0);
    }
    if (token.equals("(")) {
      return arguments().getFirst();
    }
    if (Character.isDigit(token.charAt(0))) {
      return new Value(Double.parseDouble(token));
    }
    if (tokens.getFirst().equals("(")) {
      tokens.pop();
      return call(token, arguments());
    }
    if (token.startsWith("params.")) {
      return parameter(request.path("params").path(token.substring("params.".length())));
    }
    if (parts.has(token) || token.equals("similar")) {
      return new Value(parts.path(token).decimalValue(BigDecimal.ZERO).doubleValue());
    }
    double number = fields.applyAsDouble(token.replace("`", ""));
    return Double.isNaN(number) ? new Value(0, true) : new Value(number);
  }

  private static Value parameter(JsonNode given) {
    if (given.isString()) {
      Instant time = Instant.parse(given.stringValue());
      return new Value(
          BigDecimal.valueOf(time.getNano() / 1_000, 6)
              .add(BigDecimal.valueOf(time.getEpochSecond()))
              .doubleValue());
    }
    return given.isBoolean()
        ? new Value(given.booleanValue())
        : new Value(given.decimalValue().doubleValue());
  }

  private List<Value> arguments() {
    List<Value> all = new ArrayList<>();
    do {
      all.add(infix(0));
    } while (tokens.pop().equals(","));
    return all;
  }

  private Value call(String name, List<Value> arguments) {
    double a = arguments.getFirst().number;
    double b = arguments.getLast().number;
    return new Value(
        switch (name) {
          case "abs" -> Math.abs(a);
          case "floor" -> Math.floor(a);
          case "sqrt" -> Math.sqrt(a);
          case "log" -> StrictMath.log(a);
          case "log10" -> StrictMath.log10(a);
          case "exp" -> StrictMath.exp(a);
          case "pow" -> StrictMath.pow(a, b);
          case "min" -> Math.min(a, b);
          case "max" -> Math.max(a, b);
          case "if" -> a != 0 ? arguments.get(1).number : b;
          case "exists" -> arguments.getFirst().isMissing ? 0 : 1;
          default ->
              predict(
                  request.path(StoredRankings.MODELS).path(name.substring("models.".length())),
                  arguments);
        });
  }

  private static double predict(JsonNode model, List<Value> features) {
    double sum = model.path("base").doubleValue();
    for (JsonNode tree : model.path("trees")) {
      sum += leafOf(tree.iterator(), features);
    }
    return sum;
  }

  /** Reads a whole subtree. */
  private static double leafOf(Iterator<JsonNode> nodes, List<Value> features) {
    JsonNode node = nodes.next();
    if (node.isNumber()) {
      return node.doubleValue();
    }
    Value value = features.get(node.get(0).intValue());
    boolean goesLeft =
        (value.isMissing || Double.isNaN(value.number))
            ? node.get(2).booleanValue()
            : value.number <= node.get(1).doubleValue();
    double left = leafOf(nodes, features);
    double right = leafOf(nodes, features);
    return goesLeft ? left : right;
  }
}
