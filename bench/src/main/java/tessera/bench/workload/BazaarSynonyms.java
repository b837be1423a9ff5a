package tessera.bench.workload;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** A shop's rules: everyday pairs, the tree's "A & B", and from a category to some below it. */
final class BazaarSynonyms {
  private static final String EVERYDAY =
      """
      sofa/couch, tv/television, kids/children, women/ladies, grey/gray, phone/cell phone, \
      laptop/notebook computer, sneakers/trainers/running shoes, pants/trousers, rug/carpet, \
      t-shirt/tee, fridge/refrigerator, bike/bicycle, earbuds/earphones, purse/handbag, \
      hoodie/hooded sweatshirt, trash can/garbage can/waste bin, flashlight/torch, cord/cable, \
      christmas/xmas, large/big, small/mini, wireless/cordless, baby/infant, car/auto/vehicle, \
      swimsuit/bathing suit, curtains/drapes, gift/present, mug/cup, cover/case, dog/puppy, \
      backpack/rucksack, faucet/tap, stroller/pushchair, sweater/pullover, wood/wooden\
      """;
  private static final Pattern PAIR = Pattern.compile("[A-Za-z]+s & [A-Za-z]+s");
  private static final Pattern SHORT_NAME = Pattern.compile("[A-Za-z]+( [A-Za-z]+)?");
  private static final int NARROWER_NAMES = 3;

  private BazaarSynonyms() {}

  static JsonNode of(List<List<String>> categories) {
    ArrayNode rules = Json.object().arrayNode();
    Stream.concat(
            Stream.of(EVERYDAY.split(", ", -1)),
            categories.stream().map(List::getLast).filter(PAIR.asMatchPredicate()).distinct())
        .forEach(rule -> rules.addObject().set("words", Json.tree(rule.split("/| & ", -1))));
    Map<String, List<String>> byParent =
        categories.stream()
            .filter(path -> path.size() > 2)
            .map(path -> path.subList(path.size() - 2, path.size()))
            .filter(pair -> pair.stream().allMatch(SHORT_NAME.asMatchPredicate()))
            .filter(pair -> !pair.getLast().contains(pair.getFirst()))
            .collect(groupingBy(List::getFirst, TreeMap::new, mapping(List::getLast, toList())));
    byParent.forEach(
        (parent, below) ->
            rules
                .addObject()
                .put("from", parent)
                .set("to", Json.tree(below.stream().distinct().limit(NARROWER_NAMES).toList())));
    return rules;
  }
}
