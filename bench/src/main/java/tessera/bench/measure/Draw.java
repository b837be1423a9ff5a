package tessera.bench.measure;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.bench.engine.Update;

/**
 * What one search is made up from: a listing of the catalogue that it is to find, and chance.
 *
 * @param another gives further listings, at a few microseconds each
 * @param common the words that most listings have
 */
record Draw(
    Update listing, SplittableRandom random, Supplier<Update> another, List<String> common) {
  /** The value of one of the listing's keyword or text fields. */
  String text(String field) {
    return listing.text(field);
  }

  /** So many of the words in these fields of the listing. */
  String words(int count, String... fields) {
    String text = Stream.of(fields).map(this::text).collect(joining(" "));
    return someOf(count, List.of(text.strip().split(" ", -1)));
  }

  /**
   * Listings that have only a title, of those of their words that pass. This one's may be empty.
   */
  Draw keeping(Predicate<String> kept) {
    Supplier<Update> others =
        () ->
            Stream.generate(another)
                .map(other -> keeping(kept, other))
                .filter(other -> !other.text("title").isEmpty())
                .findFirst()
                .orElseThrow();
    return new Draw(keeping(kept, listing), random, others, common);
  }

  private static Update keeping(Predicate<String> kept, Update listing) {
    String text = listing.text("title") + " " + listing.text("description");
    String title = Stream.of(text.split(" ", -1)).filter(kept).collect(joining(" "));
    return new Update("{\"title\":\"" + title + "\"}");
  }

  String commonWords(int count) {
    return someOf(count, common);
  }

  /** A word that only one listing has. */
  String modelNumber() {
    String title = text("title");
    while (!title.endsWith("0")) {
      title = another.get().text("title");
    }
    return title.substring(title.lastIndexOf(' ') + 1);
  }

  /** A JSON list of the listing's value, such as {@code c17}, and others below the bound. */
  String numbered(String field, int count, int bound) {
    String own = text(field);
    return listOf(own, count, () -> own.substring(0, 1) + random.nextInt(bound));
  }

  /** A JSON list of the values that the listing and some others have. */
  String values(String field, int count) {
    return listOf(text(field), count, () -> another.get().text(field));
  }

  /** A price that few listings are below. It keeps a search from being answered by a cache. */
  String lowPrice() {
    return "0." + random.nextInt(10, 100) + random.nextInt(10_000);
  }

  private static String listOf(String first, int count, Supplier<String> others) {
    return Stream.concat(Stream.of(first), Stream.generate(others))
        .limit(count)
        .collect(joining("\",\"", "[\"", "\"]"));
  }

  private String someOf(int count, List<String> words) {
    List<String> rest = new ArrayList<>(words);
    return Stream.generate(() -> rest.remove(random.nextInt(rest.size())))
        .limit(Math.min(count, rest.size()))
        .collect(joining(" "));
  }
}
