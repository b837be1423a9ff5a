package tessera.index.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Names of goods that are written both as one word and as two, so often that a catalogue has both.
 * Other words are joined or split only for a query that finds nothing.
 */
public final class Compounds {
  private static final Map<String, List<String>> PARTS = new HashMap<>();
  private static final Set<String> FIRST_PARTS = new HashSet<>();

  static {
    String pairs =
        """
        air-fryer air-pod arm-chair back-pack base-ball basket-ball bath-robe bath-tub bean-bag
        bed-frame bed-sheet bed-side bed-spread bird-house black-out blu-ray body-suit book-case
        book-shelf car-seat chain-saw coffee-maker cook-book cook-top counter-top cross-body
        cup-cake dash-cam dish-washer door-bell door-knob door-mat e-bike e-book e-reader e-scooter
        ear-bud ear-muff ear-phone ear-plug eye-brow eye-glass eye-lash eye-liner eye-shadow
        face-mask fire-pit fire-place fire-stick flash-drive flash-light flip-flop flood-light
        foot-ball foot-rest foot-stool game-pad hair-band hair-brush hair-dryer hair-spray hand-bag
        hand-held head-band head-board head-lamp head-light head-phone head-set high-chair
        hover-board ice-maker jump-suit key-board key-chain key-ring lamp-shade lawn-mower
        light-bulb lip-gloss lip-stick love-seat lunch-box mac-book mail-box make-up motor-bike
        mouse-pad mouth-wash multi-tool night-light night-stand non-slip non-stick note-book
        note-pad paint-brush pillow-case play-mat play-pen play-station power-bank push-chair
        rain-coat sand-paper sauce-pan screw-driver shower-head skate-board skin-care smart-phone
        smart-watch snow-blower snow-board sound-bar spider-man spot-light sub-woofer suit-case
        sun-glass sun-screen sweat-pant sweat-shirt swim-suit t-shirt table-cloth table-top
        tea-light tea-pot tool-box tool-kit tooth-brush tooth-paste touch-screen track-suit
        trash-can v-neck video-game wall-paper wash-cloth water-proof web-cam wet-suit wheel-barrow
        wheel-chair white-board wi-fi work-bench work-out wrist-band wrist-watch x-box\
        """;
    for (String pair : pairs.split("\\s+", -1)) {
      List<String> parts = List.of(pair.split("-", -1));
      PARTS.put(String.join("", parts), parts);
      FIRST_PARTS.add(parts.getFirst());
    }
  }

  private Compounds() {}

  /** The two words of a listed compound, or none. */
  public static List<String> partsOf(String word) {
    return PARTS.getOrDefault(word, List.of());
  }

  /** Each compound, and each word that starts one. */
  static List<String> words() {
    List<String> words = new ArrayList<>(PARTS.keySet());
    words.addAll(FIRST_PARTS);
    return words;
  }

  static boolean areParts(String first, String second) {
    return FIRST_PARTS.contains(first) && partsOf(first + second).equals(List.of(first, second));
  }
}
