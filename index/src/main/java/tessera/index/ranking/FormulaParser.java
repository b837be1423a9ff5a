package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.ranking.Formula.Input;
import tessera.index.ranking.Formula.Term;

/**
 * Reads one formula, by precedence climbing.
 *
 * <pre>
 * formula = operand (infix operand)*
 * operand = number | name | ("-" | "!") operand | "(" formula ")"
 *         | (function | "models." word) "(" formula ("," formula)* ")" | "exists(" name ")"
 * name    = word | "params." word | "`" field "`"
 * </pre>
 */
final class FormulaParser {
  private static final int MAX_CHARS = 4_000;
  private static final int MAX_OPERANDS = 256;
  private static final int MAX_DEPTH = 32;
  private static final int MAX_MODELS = 2;

  private static final String PARAMETER = "params.";
  private static final String MODEL = "models.";
  private static final Pattern NUMBER = Pattern.compile("\\d++(\\.\\d++)?+([eE][+-]?+\\d++)?+");
  private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{M}\\p{N}_.]*+");
  private static final List<Operation> OPERATIONS = List.of(Operation.values());

  private final String text;
  private final List<Input> inputs = new ArrayList<>();
  private final List<Formula.Prediction> predictions = new ArrayList<>(0);
  private int at;
  private int depth;
  private int operands;

  FormulaParser(String text) {
    this.text = text;
  }

  Formula parse() {
    if (text.length() > MAX_CHARS) {
      throw TOO_LARGE.because("may hold up to " + MAX_CHARS + " characters");
    }
    Term root = formula(1);
    if (skipSpace() < text.length()) {
      throw expected("an operator");
    }
    return new Formula(root, inputs, predictions);
  }

  private Term formula(int leastPrecedence) {
    Term left = operand();
    for (Operation infix; (infix = takeInfix(leastPrecedence)) != null; ) {
      left = new Formula.Applied(infix, List.of(left, formula(infix.precedence + 1)));
    }
    return left;
  }

  private @Nullable Operation takeInfix(int leastPrecedence) {
    for (Operation operation : OPERATIONS) {
      if (operation.precedence >= leastPrecedence && take(operation.written)) {
        return operation;
      }
    }
    return null;
  }

  private Term operand() {
    if (++operands > MAX_OPERANDS || ++depth > MAX_DEPTH) {
      throw TOO_LARGE.because(
          "may have up to %d operands, nested %d deep".formatted(MAX_OPERANDS, MAX_DEPTH));
    }
    Term operand = bareOperand();
    depth--;
    return operand;
  }

  private Term bareOperand() {
    if (take("-")) {
      return new Formula.Applied(Operation.NEGATIVE, List.of(operand()));
    }
    if (take("!")) {
      return new Formula.Applied(Operation.NOT, List.of(operand()));
    }
    if (take("(")) {
      Term inner = formula(1);
      require(")");
      return inner;
    }
    if (take("`")) {
      int start = at;
      at = text.indexOf('`', start) < 0 ? text.length() : text.indexOf('`', start);
      String name = text.substring(start, at);
      require("`");
      return read(Input.Kind.FIELD, name);
    }
    String word = take(WORD);
    if (word == null) {
      return number();
    }
    if (take("(")) {
      return call(word, arguments());
    }
    return word.startsWith(PARAMETER)
        ? read(Input.Kind.PARAMETER, word.substring(PARAMETER.length()))
        : read(Input.Kind.BARE, word);
  }

  private Term number() {
    String digits = take(NUMBER);
    if (digits == null) {
      throw expected("a number, a name or \"(\"");
    }
    return new Formula.Constant(Double.parseDouble(digits));
  }

  private Term read(Input.Kind kind, String name) {
    Input input = new Input(kind, name);
    if (!inputs.contains(input)) {
      inputs.add(input);
    }
    return new Formula.Read(inputs.indexOf(input));
  }

  private List<Term> arguments() {
    List<Term> arguments = new ArrayList<>();
    do {
      arguments.add(formula(1));
    } while (take(","));
    require(")");
    return arguments;
  }

  private Term call(String name, List<Term> arguments) {
    if (name.startsWith(MODEL)) {
      if (predictions.size() == MAX_MODELS) {
        throw TOO_LARGE.because("may call up to " + MAX_MODELS + " models");
      }
      predictions.add(new Formula.Prediction(name.substring(MODEL.length()), arguments));
      return predictions.getLast();
    }
    if (name.equals("if")) {
      requireArity(name, 3, arguments);
      return new Formula.Choice(arguments.get(0), arguments.get(1), arguments.get(2));
    }
    if (name.equals("exists")) {
      if (arguments.size() == 1 && arguments.getFirst() instanceof Formula.Read(int input)) {
        return new Formula.Exists(input);
      }
      throw INVALID_REQUEST.because("exists takes one name");
    }
    for (Operation function : OPERATIONS) {
      if (function.written.equals(name)) {
        requireArity(name, function.arity, arguments);
        return new Formula.Applied(function, arguments);
      }
    }
    throw INVALID_REQUEST.because("unknown function " + Json.excerpt(name));
  }

  private static void requireArity(String name, int arity, List<Term> arguments) {
    if (arguments.size() != arity) {
      throw INVALID_REQUEST.because(
          "%s takes %d argument%s".formatted(name, arity, arity == 1 ? "" : "s"));
    }
  }

  private void require(String sign) {
    if (!take(sign)) {
      throw expected('"' + sign + '"');
    }
  }

  private boolean take(String sign) {
    boolean isThere = text.startsWith(sign, skipSpace());
    at += isThere ? sign.length() : 0;
    return isThere;
  }

  private @Nullable String take(Pattern token) {
    Matcher matcher = token.matcher(text).region(skipSpace(), text.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    at = matcher.end();
    return matcher.group();
  }

  private int skipSpace() {
    while (at < text.length() && Character.isWhitespace(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private Refusal expected(String what) {
    return INVALID_REQUEST.because("expected %s at character %d".formatted(what, at + 1));
  }
}
