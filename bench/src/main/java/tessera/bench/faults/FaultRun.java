package tessera.bench.faults;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.soak.Audit;
import tessera.bench.traffic.Driver;
import tessera.bench.traffic.Measurements;
import tessera.bench.traffic.Plan;
import tessera.bench.traffic.Traffic;
import tessera.verify.check.Verdict;

/** Loads a cluster, plays faults on it one at a time under traffic, and checks all it answered. */
final class FaultRun {
  /** A new cluster's code is still being compiled, which would count against the first fault. */
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  /** Lets the retries of one fault end before the next begins. */
  private static final Duration CALM = Duration.ofSeconds(1);

  private static final int MAX_MISSES_IN_A_ROW = 10;

  private final Stage stage;
  private final Driver driver;
  private final Timing timing;
  private final Consumer<String> progress;
  private final List<Episode> episodes = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final List<Keepsake> keepsakes = new ArrayList<>();
  private int misses;

  FaultRun(Stage stage, Timing timing, Consumer<String> progress) {
    this.stage = stage;
    this.driver = stage.driver;
    this.timing = timing;
    this.progress = progress;
  }

  /** Each round plays every aim once, in an order that the plan's seed decides. */
  FaultReport run(List<Aim> aims, int rounds, Plan plan, ClusterLimits limits)
      throws InterruptedException {
    Optional<Measurements> measured = Optional.empty();
    try (Traffic traffic = new Traffic(driver, plan, driver.nodes())) {
      stage.health.awaitWhole(timing.healLimit());
      traffic.load();
      traffic.start();
      Thread.sleep(WARM_UP);
      playRounds(aims, rounds, new SplittableRandom(plan.seed()));
      measured = Optional.of(traffic.finish());
      Audit.readEverything(driver);
    } catch (IllegalStateException e) {
      fail("the run stopped: " + e.getMessage());
    } catch (IOException e) {
      fail("the run stopped: " + e);
    }
    // What was answered until then is still worth checking, once nothing more can be.
    stage.kill(stage.servers());
    progress.accept("checking the history");
    boolean filled = aims.stream().anyMatch(aim -> aim.kind() == Kind.FULL_DISK);
    Verdict verdict = Audit.check(driver, limits, filled);
    if (measured.filter(traffic -> traffic.status().merges() == 0).isPresent()) {
      fail("nothing merged");
    }
    List<FaultReport.Entry> entries =
        episodes.stream()
            .map(episode -> new FaultReport.Entry(episode, Impact.of(episode, driver.history())))
            .toList();
    return new FaultReport(aims, entries, misses, measured, verdict, failures);
  }

  private void playRounds(List<Aim> aims, int rounds, SplittableRandom random)
      throws IOException, InterruptedException {
    for (int round = 0; round < rounds; round++) {
      List<Aim> order = new ArrayList<>(aims);
      Collections.shuffle(order, random);
      for (Aim aim : order) {
        playUntilItLands(aim, round, random.split());
      }
    }
  }

  private void playUntilItLands(Aim aim, int round, SplittableRandom random)
      throws IOException, InterruptedException {
    for (int miss = 0; miss < MAX_MISSES_IN_A_ROW; miss++) {
      Scene scene = new Scene(stage, aim, round, timing, random);
      keepsakes.add(Keepsake.take(driver, keepsakes.size()));
      boolean landed = play(scene);
      bringBackKeepsakes();
      Thread.sleep(CALM);
      if (landed) {
        return;
      }
      misses++;
    }
    fail(aim + " missed its moment " + MAX_MISSES_IN_A_ROW + " times");
  }

  /** All of the newest, and the oldest key that holds with its token: they have met most faults. */
  private void bringBackKeepsakes() throws InterruptedException {
    keepsakes.getLast().bringBackKeyAndToken(driver);
    keepsakes.getLast().bringBackSnapshotAndCursor(driver);
    for (Keepsake keepsake : keepsakes) {
      if (keepsake.keyMustBeRemembered(driver)) {
        keepsake.bringBackKeyAndToken(driver);
        return;
      }
    }
  }

  private boolean play(Scene scene) throws IOException, InterruptedException {
    try {
      String evidence = scene.aim.kind().play(scene);
      Episode episode = scene.episode();
      episodes.add(episode);
      say(
          "%s: %s; %s; healed in %,d ms"
              .formatted(
                  describe(scene),
                  evidence,
                  Impact.of(episode, driver.history()),
                  episode.timeToHeal().toMillis()));
    } catch (Scene.Missed e) {
      say(describe(scene) + " missed: " + e.getMessage());
      return false;
    } catch (Scene.Failed e) {
      fail(describe(scene) + ": " + e.getMessage());
    } catch (IllegalStateException e) {
      throw new IllegalStateException(describe(scene) + ": " + e.getMessage(), e);
    }
    return true;
  }

  /** With the time that violations are given in. */
  private static String describe(Scene scene) {
    Episode episode = scene.episode();
    return "%s %s at %.3f s".formatted(scene.aim, episode.victims(), episode.struckNanos() / 1e9);
  }

  private void fail(String how) {
    failures.add(how);
    say("FAILED " + how);
  }

  /** With the time that the servers' logs are in. */
  private void say(String line) {
    progress.accept(
        LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS) + " " + line);
  }
}
