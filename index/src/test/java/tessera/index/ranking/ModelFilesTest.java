package tessera.index.ranking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;

/** Models that the real libraries trained, beside their own predictions. See train.py. */
class ModelFilesTest {
  /** XGBoost adds its leaves as floats. */
  @ParameterizedTest
  @CsvSource({
    "lightgbm-ranker.txt, 0",
    "lightgbm-regressor.txt, 0",
    "xgboost-ranker.json, 1e-6",
    "xgboost-regressor.json, 2e-6",
    "xgboost-classifier.json, 1e-6",
    "xgboost-dropout.json, 2e-6",
    "xgboost-monotone.json, 2e-6",
    "xgboost-stopped.json, 2e-6"
  })
  void predictsAsItsLibraryDoes(String file, double tolerance) throws IOException {
    JsonNode recorded = Json.read(resource("predictions.json"));
    JsonNode rows = recorded.path("rows");
    double[][] features = new double[rows.get(0).size()][];
    Arrays.setAll(
        features,
        i -> rows.valueStream().mapToDouble(row -> row.get(i).doubleValue(Double.NaN)).toArray());
    double[] expected =
        recorded
            .path("models")
            .path(file)
            .valueStream()
            .mapToDouble(JsonNode::doubleValue)
            .toArray();

    // As the configuration holds it.
    JsonNode stored = Json.read(ModelFiles.read(resource(file)).toString().getBytes(UTF_8));
    assertThat(TreeModel.of(stored).predict(features, rows.size()))
        .hasSize(150)
        .containsExactly(expected, within(tolerance));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "lightgbm-ranker.txt; decision_type=\\d+; decision_type=1; categorical splits",
        "lightgbm-ranker.txt; decision_type=\\d+; decision_type=6; zero_as_missing",
        "lightgbm-ranker.txt; is_linear=0; is_linear=1; linear trees",
        "lightgbm-ranker.txt; per_iteration=1; per_iteration=3; only a model with one output",
        "lightgbm-ranker.txt; left_child=-?\\d+; left_child=0; may have up to",
        "xgboost-ranker.json; split_type\":\\[0; split_type\":[1; categorical splits",
        "xgboost-ranker.json; num_class\":\"0; num_class\":\"3; only a model with one output",
        "lightgbm-ranker.txt; shrinkage=; scale=; the member \"scale\" is not understood",
        "lightgbm-ranker.txt; label_index=; offset=; the member \"offset\" is not understood",
        "lightgbm-ranker.txt; version=v4; version=v5; only the versions",
        "xgboost-ranker.json; tree_info; scales; the member \"learner.gradient_booster.model.scales",
        "xgboost-ranker.json; boost_from_average; shift; the member \"learner.learner_model_param.shift",
        "xgboost-ranker.json; parents; slopes; the member \"learner.gradient_booster.model.trees.slopes",
        "xgboost-dropout.json; weight_drop\":\\[; weight_drop\":[1,; must be a whole file",
        "xgboost-stopped.json; best_iteration\":\"; best_iteration\":\"9; must be a whole file",
        "xgboost-ranker.json; rank:ndcg; count:poisson; the objective"
      })
  void refusesWhatItWouldPredictOtherwise(String file, String from, String to, String message)
      throws IOException {
    byte[] changed = new String(resource(file), UTF_8).replaceAll(from, to).getBytes(UTF_8);
    assertThatThrownBy(() -> ModelFiles.read(changed))
        .isInstanceOf(Refusal.class)
        .hasMessageStartingWith(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lightgbm-ranker.txt", "xgboost-ranker.json"})
  void aDamagedFileIsReadOrRefused(String file) throws IOException {
    byte[] whole = resource(file);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 300; i++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(whole.length)] = (byte) "9-e ,x\n".charAt(random.nextInt(7));
      try {
        JsonNode model = ModelFiles.read(damaged);
        double[][] zeros = new double[model.path("features").intValue()][1];
        assertThat(TreeModel.of(model).predict(zeros, 1)).hasSize(1);
      } catch (Refusal _) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 299);
  }

  /** Each is a start, and a piece that fills the rest of the largest body. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "tree|; Tree=|",
        "tree|version=v4|num_tree_per_iteration=1|max_feature_idx=1|; Tree=0|leaf_value=1|",
        "tree|version=v4|num_tree_per_iteration=1|max_feature_idx=1|Tree=0|leaf_value=; 1 1",
        "tree|; x",
        "{\"learner\":{\"objective\":{\"more\":[; [],",
        "{\"learner\":{\"objective\":{\"name\":\"; x",
        "{\"learner\":{\"gradient_booster\":{\"model\":{\"trees\":[; {},",
        "{\"learner\":{\"gradient_booster\":{\"model\":{\"trees\":[{\"split_type\":[; 0,"
      })
  void aMalformedFileTakesLittleMemory(String start, String piece) {
    String text = start + piece.repeat((32 << 20) / piece.length()) + "|end of trees|";
    byte[] file = text.replace('|', '\n').getBytes(UTF_8);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThatThrownBy(() -> ModelFiles.read(file)).isInstanceOf(Refusal.class);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(file.length);
  }

  @Test
  void aTreeMustBeWhole() {
    for (String tree : new String[] {"[]", "[1,2]", "[[0,1,true],1]", "[[1,1,true],1,2]", "3"}) {
      JsonNode model =
          Json.read(("{\"features\":1,\"base\":0,\"trees\":[" + tree + "]}").getBytes(UTF_8));
      assertThatThrownBy(() -> TreeModel.of(model)).as(tree).isInstanceOf(Refusal.class);
    }
  }

  private static byte[] resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(ModelFilesTest.class.getResourceAsStream(name))) {
      return in.readAllBytes();
    }
  }
}
