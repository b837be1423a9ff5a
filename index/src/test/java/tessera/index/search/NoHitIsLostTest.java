package tessera.index.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Neither a further listing nor a further rule takes away a match by a spelling. With {@code
 * -Dtexts=FILE} the properties are tried on the lines of a file, and not on invented titles.
 */
class NoHitIsLostTest {
  static final List<String> LANGUAGES = List.of("", "en", "de", "fr", "nl", "ru");

  private static final int ROUNDS = Integer.getInteger("rounds", 3);
  private static final String[][] FLAGS = {
    {}, {"prefix"}, {"typos"}, {"prefix", "typos"}, {"most"}, {"prefix", "typos", "most"}
  };
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\d]+(?:[-'.][\\p{L}\\d]+)?");
  private static final Pattern NEIGHBOURS =
      Pattern.compile("(?<![^ |])(L{3,14}) (L{3,14})(?![^ |])".replace("L", "[a-zA-Zäöüéа-я]"));
  private static final List<String> PHRASES =
      List.of(
          """
          toy box,toybox,toy,boxes,bunk beds,bunkbed,wood,wooden,air fryer,airfryer,wi-fi,sofa,couch,\
          cuoch,soft,lamp,1 litre,1l,55 inch,55in,Handy,Mobiltelefone,Kopfhörer,Kopfhoerer,rote Jacken,\
          roter Anorak,Garten Stühle,Gartenstuhl,chevaux,cheval,d'olive,tuin stoelen,tuinstoel,\
          фото рамки,фоторамка,スマホ,スマホケース,携帯ケース,携帯,手机壳,电话,新鲜土豆,马铃薯,革の財布,革財布,\
          무선이어폰,무선 이어폰,ข้าวหอม,ノイズキャンセリング\
          """
              .split(",", -1));

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          # q; text; whether it is found; a rule; the language; a flag
          handy; Zwei Mobiltelefone; true; handy=mobiltelefon; de;
          mobiltelefone; Neues Handy; true; handy=mobiltelefon; de;
          roten jacken; Warme Anoraks; true; rote Jacke=warmer Anorak; de;
          roten jacken; Warme Socken; false; rote Jacke=warmer Anorak; de;
          куртки; Зимние пуховики; true; куртка=зимний пуховик; ru;
          headphones; Kopfhoerer schwarz; true; kopfhörer=headphones;;
          kopfhoerer; Black headphones; true; kopfhörer=headphones;;
          kopfhörer; Black headphones; true; kopfhoerer=headphones;;
          kopfhoe; Black headphones; true; kopfhörer=headphones;; prefix
          1000ml; Jug 1 litre; true; 1l=1000ml;;
          1 litre; Jug 1000 millilitres; true; 1l=1000ml;;
          1000ml; Jug 2 litre; false; 1l=1000ml;;
          crisper; Air fryer; true; airfryer=crisper;;
          anorak; Rain Jacket; true; rainjacket=anorak;;
          chest; Pine toy box; true; pine toybox=chest;;
          haedph; Earphones; true; headphones=earphones;; prefix typos
          meida cabnet; Sideboard; true; media cabinet=sideboard;; typos
          meida cab; Sideboard; true; media cabinet=sideboard;; prefix typos
          sofa; Grey cuoch; true; sofa=couch;; typos
          sofa; Grey cuoch; false; sofa=couch;;
          スマホケース; 携帯ケース; true; スマホ=携帯;;
          スマホケース; 携帯スタンド; false; スマホ=携帯;;
          新鲜马铃薯; 新鲜土豆; true; 土豆=马铃薯;;
          手机壳; 电话保护壳; true; 手机=电话;;
          手机壳; 电话支架; false; 手机=电话;;
          犬用ベッド; ドッグ用ベッド; true; 犬=ドッグ;;
          무선이어폰; Earbuds; true; 무선 이어폰=earbuds;;
          earbuds; 无线蓝牙耳机; true; 无线耳机=earbuds;;
          เคสมือถือ; เคสโทรศัพท์; true; มือถือ=โทรศัพท์;;
          anc; ノイズキャンセリング; true; ノイズキャンセリング=anc;;
          ノイズキャンセリングイヤホン; ANC イヤホン; true; ノイズキャンセリング=anc;;
          ノイズキャン; ANC; true; ノイズキャンセリング=anc;; prefix
          toybox; Chest|A pine toy box; true;;;
          gartenstühle; Garten Stuhl; true;; de;
          tuin stoelen; Tuinstoel; true;; nl;
          kühlschrank; Kuehl Schrank; true;;;
          slip on shoes; Slipon shoes; true;;;
          popup tent; Pop up tent; true;;;
          ps5controller; PS5 controller; true;;;
          ps5 controller; PS5Controller; true;;;
          rainjack; Rain jacket; true;;; prefix
          rainjack; Rain jacket; false;;;
          rainjack; Coat|A rain jacket; true;;; prefix
          rainjac; Rain jacket; true;;; prefix
          rainjac; Rug|Jacquard, for rain; false;;; prefix
          bird bat; Birdbath; true;;; prefix
          pocket kniv; Pocketknives; true;;; prefix
          pocketkniv; Pocket knife; true;;; prefix
          ps5 cont; PS5Controller; true;;; prefix
          ps5cont; PS5 controller; true;;; prefix
          the nor; TheNorthFace; true;;; prefix
          the nor; Coat|By thenorthface; false;;; prefix
          cornersofa; Corner couch; true; sofa=couch;;
          cornersofa; Couch; false; sofa=couch;;
          sofabeds; Couch bed; true; sofa=couch;;
          cornersett; Corner love seat; true; settee=love seat;; prefix
          sofacush; Couch cushion; true; sofa=couch;; prefix
          outdoor; Out Door mat; true;;;
          outdoor; Cabinet|Pull out the door; false;;;
          table; Shirt|T shaped, and able to stretch; false;;;
          """)
  void spellingsCompose(
      String q,
      String text,
      boolean isFound,
      @Nullable String rule,
      @Nullable String language,
      @Nullable String flags) {
    Shelves shop =
        Shelves.of(language == null ? "" : language, List.of(text))
            .under(rule == null ? List.of() : List.of(List.of(rule.split("=", -1))));
    String[] asked = flags == null ? new String[0] : flags.split(" ", -1);

    assertThat(shop.find(q, asked)).hasSize(isFound ? 1 : 0);
    assertThat(shop.loaded().find(q, asked)).hasSize(isFound ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "grey settee, typos, Grey setter",
    "grey settee, most, Red settee",
    "grey setee, most typos, Grey mat"
  })
  void onlyPlentyOfMatchesByASynonymHideNearOnes(String q, String flags, String other) {
    String[] asked = flags.split(" ", -1);
    List<String> texts = new ArrayList<>(Collections.nCopies(9, "Grey couch"));
    texts.add(other);
    var rules = List.of(List.of("settee", "couch"));
    Shelves shop = Shelves.of("", texts);

    assertThat(shop.find(q, asked)).contains(other);
    assertThat(shop.under(rules).find(q, asked)).isEqualTo(texts);
    List<String> plenty = Stream.concat(Stream.of("Grey couch"), texts.stream()).toList();
    assertThat(Shelves.of("", plenty).under(rules).find(q, asked)).containsOnly("Grey couch");
  }

  @Test
  void bothPartsOfASplitMayBeSynonyms() {
    var rules = List.of(List.of("grey", "gray"), List.of("sofa", "couch"));

    assertThat(Shelves.of("", List.of("Gray couch", "Gray", "Couch")).under(rules).find("greysofa"))
        .containsExactly("Gray couch");
  }

  @ParameterizedTest
  @FieldSource("LANGUAGES")
  void byRelevanceASplitWordIsWorthLessThanTheWordItself(String language) throws IOException {
    for (String text : texts(15 * ROUNDS)) {
      for (MatchResult pair : NEIGHBOURS.matcher(text).results().limit(1).toList()) {
        String joined = pair.group(1) + pair.group(2) + " deluxe";
        List<String> texts = List.of(pair.group() + " deluxe", joined);
        Shelves shop = Shelves.of(language, texts);
        // A few compounds are the same word in either spelling.
        if (shop.find(joined).equals(texts.reversed())) {
          assertThat(shop.find(joined, "relevance")).isEqualTo(texts.reversed());
          assertThat(shop.find(joined, "relevance", "typos", "most")).isEqualTo(texts.reversed());
        }
      }
    }
  }

  @Test
  void twoRulesApplyWithinOneRun() {
    var rules = List.of(List.of("スマホ", "携帯"), List.of("ケース", "カバー"));

    assertThat(Shelves.of("", List.of("携帯カバー", "携帯", "カバー")).under(rules).find("スマホケース"))
        .containsExactly("携帯カバー");
  }

  @ParameterizedTest
  @FieldSource("LANGUAGES")
  void neighboursAreFoundJoinedAndJoinedWordsApartAfterTheExactMatches(String language)
      throws IOException {
    for (int round = 0; round < ROUNDS; round++) {
      List<String> texts = texts(300);
      List<MatchResult> pairs =
          texts.stream().flatMap(text -> NEIGHBOURS.matcher(text).results().limit(2)).toList();
      pairs.forEach(pair -> texts.add(pair.group(1) + pair.group(2)));
      Shelves shop = Shelves.of(language, texts).loaded();

      for (MatchResult pair : pairs) {
        String joined = pair.group(1) + pair.group(2);
        Pattern apart = Pattern.compile("(?<![^ |])" + pair.group() + "(?![^ |])");
        List<String> holders =
            texts.stream().filter(text -> apart.matcher(text.split("\\|", -1)[0]).find()).toList();
        assertThat(shop.find(joined)).as(joined).contains(joined).containsAll(holders);
        assertThat(shop.find(pair.group())).as(pair.group()).contains(joined);
        String start = pair.group(2).substring(0, random.nextInt(3, pair.group(2).length() + 1));
        String halfJoined = pair.group(1) + start;
        String halfApart = pair.group(1) + " " + start;
        assertThat(shop.find(halfJoined, "prefix")).as(halfJoined).containsAll(holders);
        assertThat(shop.find(halfApart, "prefix")).as(halfApart).contains(joined);
      }
    }
    assertThat(Shelves.of(language, List.of("Bunk bed", "Loft|A bunkbed")).find("bunkbed"))
        .containsExactly("Loft|A bunkbed", "Bunk bed");
  }

  @ParameterizedTest
  @FieldSource("LANGUAGES")
  void furtherListingsTakeNoMatchAway(String language) throws IOException {
    for (int round = 0; round < 5 * ROUNDS; round++) {
      List<String> texts = texts(300);
      List<String> few = List.copyOf(texts.subList(0, 1 + random.nextInt(20)));
      List<String> queries = Stream.generate(() -> respelt(phraseOf(few))).limit(100).toList();
      texts.addAll(queries);
      Shelves before = Shelves.of(language, few);
      Shelves after = Shelves.of(language, texts).loaded();

      for (String q : queries) {
        if (givesUpNoWord(q, before)) {
          assertThat(after.find(q)).as(q).containsAll(before.find(q));
          assertThat(after.find(q, "prefix")).as(q).containsAll(before.find(q, "prefix"));
        }
      }
    }
  }

  @ParameterizedTest
  @FieldSource("LANGUAGES")
  void aFurtherRuleTakesNoMatchAwayAndAddsAllThoseOfItsSynonym(String language) throws IOException {
    for (int round = 0; round < ROUNDS; round++) {
      List<String> texts = texts(10 << (round % 3 * 2));
      List<String> others = texts(50);
      Shelves before = Shelves.of(language, texts).loaded();
      List<List<String>> rules = new ArrayList<>();
      while (rules.size() < 60) {
        String word = phraseOf(others);
        String synonym = respelt(phraseOf(texts));
        rules.add(List.of(word, synonym));
        Shelves after = before.under(rules);

        if (givesUpNoWord(synonym, before)) {
          assertThat(after.find(word))
              .as("%s for %s", word, synonym)
              .containsAll(before.under(List.of()).find(synonym));
        }
        for (String q : List.of(word, synonym, respelt(word), word + " " + phraseOf(texts))) {
          for (String[] flags : FLAGS) {
            // Typos and given-up words stand in for too few matches, which a rule may supply.
            String[] exactly =
                List.of(flags).contains("prefix") ? new String[] {"prefix"} : new String[0];
            assertThat(after.find(q, flags))
                .as("%s %s under %s", q, List.of(flags), rules.getLast())
                .containsAll(givesUpNoWord(q, before) ? before.find(q, exactly) : List.of());
          }
          List<String> byMost = after.find(q, "most");
          if (byMost.size() < 10) {
            assertThat(byMost)
                .as("%s, with all but one word given up, under %s", q, rules.getLast())
                .containsAll(before.find(q, "most"));
          }
        }
        before = after;
      }
    }
  }

  /** Another language's stop word is given up only if nothing matches. That is no spelling. */
  private static boolean givesUpNoWord(String q, Shelves shop) {
    return shop.view().schema().analysis().parse(q, false).links().isEmpty();
  }

  private List<String> texts(int count) throws IOException {
    String file = System.getProperty("texts");
    List<String> all =
        new ArrayList<>(
            file == null
                ? Stream.generate(() -> phrases() + "|" + phrases()).limit(count).toList()
                : Files.readAllLines(Path.of(file)));
    all.removeIf(text -> !WORD.matcher(text).find());
    Collections.shuffle(all, random);
    return new ArrayList<>(all.subList(0, Math.min(count, all.size())));
  }

  private String phrases() {
    return random
        .ints(1 + random.nextInt(3), 0, PHRASES.size())
        .mapToObj(PHRASES::get)
        .collect(joining(" "));
  }

  /** One word of a text, or two neighbours. */
  private String phraseOf(List<String> texts) {
    List<String> words =
        WORD.matcher(texts.get(random.nextInt(texts.size())))
            .results()
            .map(MatchResult::group)
            .toList();
    int from = random.nextInt(words.size());
    return String.join(
        " ", words.subList(from, Math.min(words.size(), from + 1 + random.nextInt(2))));
  }

  /** The same, or run together, or cut in two, or cut short. */
  private String respelt(String phrase) {
    int cut = 1 + random.nextInt(phrase.length());
    return switch (random.nextInt(4)) {
      case 0 -> phrase.replace(" ", "");
      case 1 -> phrase.substring(0, cut) + " " + phrase.substring(cut);
      case 2 -> phrase.substring(0, Math.max(cut, phrase.length() - 2));
      default -> phrase;
    };
  }
}
