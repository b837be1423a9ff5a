package tessera.verify.random;

import java.util.List;
import java.util.random.RandomGenerator;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns a search or an export into one that is half typed, misspelt or asks for too much. */
public record RandomLeniency(RandomGenerator random) {
  /** Changes {@code q}, if there is one, and adds members that make up for the change. */
  public void loosen(ObjectNode request) {
    String q = request.path("q").asString("");
    if (random.nextInt(3) == 0) {
      request.put("match", "most");
      q = words(random.nextInt(4)) + " " + q;
    }
    if (random.nextBoolean()) {
      request.put("typos", true);
      for (int i = random.nextInt(3); i > 0; i--) {
        q = misspell(q);
      }
    }
    if (random.nextBoolean()) {
      request.put("prefix", true);
      int length = q.codePointCount(0, q.length());
      q = q.substring(0, q.offsetByCodePoints(0, Math.max(0, length - random.nextInt(6))));
    }
    if (random.nextInt(10) == 0) {
      request.put("synonyms", false);
    }
    request.put("q", q);
  }

  /** One to four rules over the words that {@link RandomBatches} writes, as the API takes them. */
  public ArrayNode synonyms() {
    ArrayNode rules = Values.NODES.arrayNode();
    for (int i = 1 + random.nextInt(4); i > 0; i--) {
      ObjectNode rule = Json.object();
      for (String member : random.nextBoolean() ? List.of("words") : List.of("from", "to")) {
        ArrayNode phrases = rule.putArray(member);
        for (int n = member.equals("words") ? 2 : 1 + random.nextInt(2); n > 0; n--) {
          phrases.add(words(1 + random.nextInt(2)));
        }
      }
      rules.add(rule);
    }
    return rules;
  }

  /** Adds, drops or changes a letter, or swaps two. */
  public String misspell(String text) {
    StringBuilder slip = new StringBuilder(text);
    int at = random.nextInt(text.length() + 1);
    if (at + 2 > text.length() || text.codePoints().anyMatch(Character::isSupplementaryCodePoint)) {
      return text + "s";
    }
    char letter = "aeisyzfv".charAt(random.nextInt(8));
    switch (random.nextInt(4)) {
      case 0 -> slip.insert(at, letter);
      case 1 -> slip.deleteCharAt(at);
      case 2 -> slip.setCharAt(at, letter);
      default -> slip.deleteCharAt(at).insert(at + 1, text.charAt(at));
    }
    return slip.toString();
  }

  private String words(int count) {
    return new Values(random, 1).words(count);
  }
}
