package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A piece of 1-1/2 finds it, but after the size that was asked for. */
class MixedNumbersTest extends ShopFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          elbow 1/2"       | Brass elbow 1/2"          | Brass elbow 1-1/2"
          elbow 1/2"       | Elbow ½"                  | Elbow 1 1/2"
          elbow 1/2        | Elbow 1/2 in              | Elbow 2½ in
          1/2 inch hinge   | Hinge 1/2"                | Hinge 2½"
          1/2in hinge      | Hinge 1/2-inch            | Hinge 2-1/2 inch
          ¾" pipe          | Pipe 3/4"                 | Pipe 1-¾"
          bush 1/2"        | Bush 1-1/2" x 1/2"        | Bush 1-1/2" x 2"
          screw 1/2"       | Screw #8 1/2"             | Screw #8 1-1/2"
          elbow 1"         | Elbow 1"                  | Elbow 1 1/4"
          elbow 1"         | Elbow 1 in                | Elbow 1-1/4"
          1 inch elbow     | Elbow 1in                 | Elbow 1¼ inch
          6' ladder        | Ladder 6 feet             | Ladder 6 1/2 ft
          2 lb hammer      | Hammer 2 pounds           | Hammer 2-1/2 lb
          2 cup jug        | Jug 2 cups                | Jug 2 1/2 cups
          tee 1 1/2"       | Tee 1-1/2"                | Tee 1" x 1/2"
          tee 1-1/2"       | Tee 1½"                   | Tee 1/2" x 1"
          valve 1/2"       | Valve 1/2"                | Valve G1 1/2"
          vanne 1/2"       | Vanne 1/2"                | Vanne 1"1/2
          vanne 1"         | Vanne 1"                  | Vanne 1"1/2
          """)
  void theSizeThatWasAskedForIsFirst(String q, String meant, String other) {
    catalogue.apply(
        Stream.of(
            RandomChanges.operation("put", json("'id':'meant'").put("title", meant)),
            RandomChanges.operation(
                "put", json("'id':'other','popularity':9").put("title", other))));
    for (String members : List.of("", "'prefix':true", "'preset':'shopper'")) {
      assertThat(answer(json(members).put("q", q)).path("hits").findValuesAsString("id"))
          .as(members)
          .containsExactly("meant", "other");
    }
  }
}
