package tessera.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

class LogSurveyTest {
  @Test
  void aNodeThatMayNotKnowEveryMemberIsNotTakenAtItsWord() {
    assertThatIOException()
        .isThrownBy(() -> LogSurvey.bestOf(Map.of("a:1", survey(5)), false))
        .withMessageContainingAll("nor n1 answer", "--nodes");
  }

  @Test
  void ofAllThatRunTheOneWithEveryBestLogIsTaken() throws IOException {
    var surveys = new TreeMap<>(Map.of("a:1", survey(5, 7), "b:1", survey(5, 9)));
    assertThat(LogSurvey.bestOf(surveys, true)).isEqualTo("b:1");

    surveys.put("c:1", survey(6, 8));
    assertThatIOException()
        .isThrownBy(() -> LogSurvey.bestOf(surveys, true))
        .withMessageContaining("none of [a:1, b:1, c:1]");
  }

  private static LogSurvey survey(long... positions) {
    return new LogSurvey(
        LongStream.of(positions)
            .mapToObj(position -> new LogId(new Epoch(1), new LogPosition(position)))
            .toList(),
        List.of("n1"));
  }
}
