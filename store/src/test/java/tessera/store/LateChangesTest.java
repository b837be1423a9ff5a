package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.delete;
import static tessera.store.Rig.patch;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.store.config.Limits;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.write.WriteOutcome;

/** What reaches a merge's inputs while its output is written and copied. */
class LateChangesTest {
  private static final int LISTINGS = 400;
  private static final long RECORD_BYTES = Rig.SMALL.lateChangesBytes();

  private final Map<String, Long> stock = new TreeMap<>();
  private Rig primary;
  private Rig replica;
  private int revision = 1;

  @BeforeEach
  void open(@TempDir Path home) {
    primary = new Rig(home.resolve("primary"));
    replica = new Rig(home.resolve("replica"));
  }

  @AfterEach
  void close() {
    primary.close();
    replica.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ahead", "backwards", "late", "restarted"})
  void theyTravelBesideTheOutputAndLeaveTheRecordSmall(String copied) {
    offerAMerge();
    change(0, 400);
    primary.logMerges();
    change(10, 100);
    primary.logMerges();
    List<Blob> files = primary.writer.offers();
    primary.write(patch("k399", 77), null);
    stock.put("k399", 77L);
    replica.follow(primary);
    if (!copied.equals("late")) {
      (copied.equals("backwards") ? files.reversed() : files)
          .forEach(file -> replica.fetch(file, primary));
    } else {
      replica.loop.holdUp(Lane.MERGE);
    }
    primary.logMerges();
    replica.follow(primary);
    if (copied.equals("restarted")) {
      replica.store.log().syncNow();
      replica.restart();
      replica.follow(primary);
    }

    assertThat(mergeRecords())
        .singleElement()
        .satisfies(
            record -> {
              assertThat((long) record.bytes().length).isLessThan(RECORD_BYTES);
              assertThat(record.needs()).hasSize(3).isEqualTo(files);
            });
    assertThat(primary.stock()).isEqualTo(stock);
    assertThat(replica.stock()).isEqualTo(stock);
    primary.rest();
    assertThat(primary.files("changes")).isEmpty();
    primary.restart();
    assertThat(primary.lead().stock()).isEqualTo(stock);
  }

  @Test
  void thoseThatComeWhileTheRecordIsGotReadyGoInARoundToo() {
    offerAMerge();
    change(0, 30);
    primary.commits = false;
    change(5, 400);
    primary.logMerges();
    assertThat(mergeRecords()).isEmpty();

    primary.commits = true;
    primary.commit();
    primary.loop.settle();
    primary.logMerges();
    replica.follow(primary);

    assertThat(mergeRecords()).singleElement().matches(record -> record.needs().size() == 2);
    assertThat(primary.stock()).isEqualTo(stock);
    assertThat(replica.stock()).isEqualTo(stock);
  }

  @Test
  void writesAreSlowedIfTheRoundsDoNotShrink() {
    offerAMerge();
    int refused = 0;
    for (int round = 0; mergeRecords().isEmpty(); round++) {
      assertThat(round).as("the rounds").isLessThan(8);
      String batch = lines(0, 100, this::noted);
      revision++;
      if (primary.write(batch, null) instanceof WriteOutcome.Refused refusal) {
        assertThat(refusal.code()).isEqualTo(Refusal.Code.OVERLOADED);
        refused++;
      }
      primary.loop.pass(Duration.ofMillis(100));
      primary.logMerges();
    }

    assertThat(refused).isPositive();
    assertThat(primary.write(patch("k1", 3), null)).isInstanceOf(WriteOutcome.Saved.class);
  }

  /** Leaves the merge of all listings on offer. */
  private void offerAMerge() {
    // Runs of changed ids would have merges of their own.
    primary.lead(Limits.DEFAULT.keepingChanges(0), false);
    for (int first = 0; first < LISTINGS; first += LISTINGS / Rig.SMALL.mergeWidth()) {
      primary.write(puts(first, LISTINGS / Rig.SMALL.mergeWidth(), 1), null);
    }
    IntStream.range(0, LISTINGS).forEach(n -> stock.put("k" + n, 1L));
    primary.loop.pass(Rig.SMALL.flushInterval());
    assertThat(primary.writer.offers()).hasSize(1);
  }

  /** Deletes the first listing of a range, and gives the others about 1 kB each. */
  private void change(int from, int to) {
    revision++;
    stock.remove("k" + from);
    primary.write(delete("k" + from) + lines(from + 1, to, this::noted), null);
    IntStream.range(from, to).forEach(n -> stock.replace("k" + n, (long) revision));
  }

  private String noted(int n) {
    String note =
        new Random(revision)
            .ints(900, 'a', 'z')
            .mapToObj(Character::toString)
            .collect(Collectors.joining());
    return "{\"patch\":{\"id\":\"k%d\",\"stock\":%d,\"note\":\"%s\"}}\n"
        .formatted(n, revision, note);
  }

  private static String lines(int from, int to, IntFunction<String> line) {
    return IntStream.range(from, to).mapToObj(line).collect(Collectors.joining());
  }

  private List<LogRecord> mergeRecords() {
    Store store = primary.store;
    return LongStream.rangeClosed(
            store.log().retainedAfter().value() + 1, store.log().last().position().value())
        .mapToObj(position -> store.log().read(new LogPosition(position)))
        .filter(record -> record.edit() instanceof Edit.Merge)
        .toList();
  }
}
