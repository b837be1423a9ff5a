package tessera.cli.demo;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Invents listings, and sellers' changes to them, as lines of a write request. */
final class DemoCatalogue {
  private record Department(
      String category, List<String> materials, List<String> products, int usualCents) {
    Department(String category, String materials, String products, int usualCents) {
      this(category, words(materials), words(products), usualCents);
    }
  }

  private static final List<Department> DEPARTMENTS =
      List.of(
          new Department(
              "kitchen",
              "steel, copper, ceramic, glass, enamel",
              "kettle, teapot, saucepan, mixing bowl, mug, coffee pot, casserole, pepper mill",
              3000),
          new Department(
              "furniture",
              "oak, walnut, pine, bamboo, rattan",
              "desk, bookcase, chair, stool, coffee table, bench, wardrobe",
              14_000),
          new Department(
              "clothing",
              "wool, cotton, linen, denim, silk",
              "jacket, shirt, scarf, dress, coat, cap, trousers",
              4500),
          new Department(
              "bags",
              "leather, canvas, nylon, felt",
              "backpack, wallet, tote bag, suitcase, laptop sleeve",
              5500),
          new Department(
              "lighting",
              "brass, steel, glass, paper",
              "desk lamp, floor lamp, lantern, pendant light",
              6000),
          new Department(
              "garden",
              "steel, cedar, copper, plastic",
              "planter, watering can, bird feeder, wheelbarrow, trowel",
              2500),
          new Department(
              "electronics",
              "aluminium, plastic, carbon",
              "headphones, speaker, keyboard, radio, phone stand",
              7000),
          new Department(
              "toys", "wooden, plush, tin", "train, robot, dinosaur, rocking horse, rocket", 2000));

  private static final List<String> COLOURS =
      words("red, blue, green, black, white, grey, yellow, orange, navy, cream");
  private static final List<String> STYLES =
      words("Classic, Compact, Vintage, Modern, Large, Handmade, Lightweight, Rustic");
  private static final List<String> BRANDS =
      words(
          "Alderwick, Brightmoor, Copperfen, Dunhollow, Eastmere, Foxglen, Harrowby, Juniper Lane, Kestrel Works, Larkfield, Northwold, Oakhaven");
  private static final List<String> PROMISES =
      words(
          "Built to last, Easy to clean, Makes a fine gift, Ships the next day, Comes with a two-year warranty, A customer favourite");
  private static final List<String> TAGS = words("sale, gift, eco, free-shipping, bestseller");
  private static final List<String> CONDITIONS = words("new, new, new, used, refurbished");
  private static final int SELLERS = 500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Instant today = Instant.now().truncatedTo(ChronoUnit.DAYS);
  private final int size;

  DemoCatalogue(int size) {
    this.size = size;
  }

  private static List<String> words(String list) {
    return List.of(list.split(", ", -1));
  }

  String put(int number) {
    Department department = departmentOf(number);
    String product =
        String.join(" ", pick(COLOURS), pick(department.materials), pick(department.products));
    String brand = pick(BRANDS);
    ObjectNode listing =
        listing(number)
            .put("title", pick(STYLES) + " " + product)
            .put("brand", brand)
            .put("description", "Our " + product + ", by " + brand + ". " + pick(PROMISES) + ".")
            .put("category", department.category)
            .put("seller", "seller-" + random.nextInt(SELLERS))
            .put("condition", pick(CONDITIONS))
            .put("price", price(number))
            .put("stock", stock())
            .put("created", today.minus(Duration.ofMinutes(random.nextInt(500_000))).toString())
            .put("popularity", Math.round(100 * random.nextExponential()));
    listing.putArray("tags").add(pick(TAGS));
    return line("put", listing);
  }

  /**
   * Mostly prices and stock. Listings are relisted faster than withdrawn, so the shop stays full.
   */
  String change() {
    int number = random.nextInt(size);
    int roll = random.nextInt(100);
    if (roll < 40) {
      return line("patch", listing(number).put("price", price(number)));
    }
    if (roll < 75) {
      return line("patch", listing(number).put("stock", stock()));
    }
    return roll < 99 ? put(number) : line("delete", listing(number));
  }

  private static Department departmentOf(int number) {
    return DEPARTMENTS.get(number % DEPARTMENTS.size());
  }

  private BigDecimal price(int number) {
    long cents = Math.round(departmentOf(number).usualCents * random.nextDouble(0.3, 2.5));
    return BigDecimal.valueOf(cents / 100 * 100 + 99, 2);
  }

  private int stock() {
    return Math.max(0, random.nextInt(-5, 50));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static ObjectNode listing(int number) {
    return JsonNodeFactory.instance.objectNode().put("id", "item-" + (number + 1));
  }

  private static String line(String verb, ObjectNode listing) {
    return JsonNodeFactory.instance.objectNode().set(verb, listing) + "\n";
  }
}
