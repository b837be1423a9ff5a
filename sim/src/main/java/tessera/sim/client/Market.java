package tessera.sim.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.sim.world.World;
import tessera.store.id.Token;
import tessera.verify.history.History;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRequests;
import tessera.verify.random.RandomVectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What all clients share: the listings that they draw on, and the tokens that they were given. */
final class Market {
  private static final Duration READ_PATIENCE = Duration.ofMillis(250);

  private static final int BULKY_BYTES = 250_000;

  final Cluster cluster;
  final World world;
  final Dice dice;
  final History history = new History();
  final WriteOrder order;
  final RandomBatches batches;
  final RandomRequests requests;

  /** One for each vector field. */
  final List<RandomVectors> vectors;

  final List<Token> acknowledged = new ArrayList<>();
  final List<Token> snapshotsRead = new ArrayList<>();
  final List<Visit> visits = new ArrayList<>();

  /** How often a batch has a bulky listing, so that files take several chunks to copy. */
  private final double bulkyShare;

  /** Whether clients start new work. */
  boolean open = true;

  Market(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    dice = world.dice().fork();
    order = new WriteOrder(world);
    bulkyShare = dice.chance(0.02) ? 0.1 : 0;
    int idCount = (int) dice.spread(4, 60);
    batches =
        new RandomBatches(dice.nextLong(), idCount)
            .withVersions(dice.pick(List.of(0.0, 0.5, 0.9)))
            .withRepeatedPuts(dice.pick(List.of(0.0, 0.6)));
    requests = new RandomRequests(dice.nextLong(), idCount);
    vectors =
        cluster.layout().schema().vectorFields().stream()
            .map(field -> new RandomVectors(new SplittableRandom(dice.nextLong()), field))
            .toList();
  }

  byte[] drawBatch() {
    if (!vectors.isEmpty() && dice.chance(0.4)) {
      return drawVectors(dice.pick(vectors));
    }
    if (!dice.chance(bulkyShare)) {
      return batches.batch(4);
    }
    byte[] noise = new byte[BULKY_BYTES];
    dice.nextBytes(noise);
    ObjectNode line = Json.object();
    line.putObject("put").put("id", "bulky-" + dice.nextInt(4)).put("note", noise);
    return Json.bytes(line);
  }

  private byte[] drawVectors(RandomVectors values) {
    StringBuilder lines = new StringBuilder();
    for (int i = dice.between(1, 12); i > 0; i--) {
      ObjectNode line = Json.object();
      line.putObject(dice.chance(0.2) ? "put" : "patch")
          .put("id", requests.id())
          .set(values.field().name(), values.value());
      lines.append(line).append('\n');
    }
    return lines.toString().getBytes(UTF_8);
  }

  /** One that even the first schema refuses. */
  byte[] drawInvalidBatch() {
    while (true) {
      byte[] batch = batches.invalidBatch();
      try {
        OperationReader.parse(batch, cluster.layout().schema());
      } catch (Refusal invalid) {
        return batch;
      }
    }
  }

  /**
   * Lets some batches have filters, amounts and preconditions, or replace a product, from now on.
   */
  void allowDependentLines() {
    double share = dice.pick(List.of(0.0, 0.15, 0.5));
    Predicate<JsonNode> suitsSchema = part -> suits(part, cluster.layout().schema());
    batches
        .withDependentLines(share, true, suitsSchema)
        .withProducts(suitsSchema.test(Json.object().put("seller", "")) ? share / 2 : 0);
  }

  /** Takes out of a query what names a field that the schema lacks. */
  static ObjectNode suit(ObjectNode query, Schema schema) {
    for (String member : List.copyOf(query.propertyNames())) {
      if (!Set.of("q", "fields").contains(member) && !suits(query.get(member), schema)) {
        query.remove(member);
      }
    }
    return query.has("distinct") ? query : query.without(List.of("count_distinct", "members"));
  }

  private static boolean suits(JsonNode part, Schema schema) {
    return Stream.of(part.toString().split("[^a-z]+"))
        .noneMatch(
            name -> schema.field(name).isEmpty() && Schema.listings().field(name).isPresent());
  }

  /** Clients use a follower as they do its source. */
  List<Machine> machines() {
    return cluster.withPartner().stream().flatMap(each -> each.machines().stream()).toList();
  }

  /** Connects to any machine that has a process, even a paused or deposed one. */
  Optional<Visit> visitAny() {
    List<Machine> up = machines().stream().filter(Machine::isUp).toList();
    return up.isEmpty() ? Optional.empty() : Optional.of(visit(dice.pick(up)));
  }

  Visit visit(Machine machine) {
    visits.add(new Visit(world, machine));
    return visits.getLast();
  }

  /** Chooses which snapshot to ask for, and says so in the request too. */
  ReadConsistency drawTerms(ObjectNode request) {
    return switch (dice.nextInt(5)) {
      case 0 -> fresh(request);
      case 1 ->
          recent(acknowledged, 3)
              .map(token -> after(token, request))
              .orElse(ReadConsistency.NEWEST);
      case 2 ->
          recent(snapshotsRead, 200)
              .map(token -> at(token, request))
              .orElse(ReadConsistency.NEWEST);
      default -> ReadConsistency.NEWEST;
    };
  }

  static ReadConsistency fresh(ObjectNode request) {
    request.put("fresh", true);
    return new ReadConsistency(List.of(), OptionalLong.empty(), true, READ_PATIENCE);
  }

  /** The terms of a cursor into this snapshot. */
  static ReadConsistency within(Token snapshot) {
    return new ReadConsistency(
        List.of(snapshot), OptionalLong.of(snapshot.seq()), false, READ_PATIENCE);
  }

  private static ReadConsistency after(Token token, ObjectNode request) {
    request.put("token", token.encode());
    return new ReadConsistency(List.of(token), OptionalLong.empty(), false, READ_PATIENCE);
  }

  private static ReadConsistency at(Token snapshot, ObjectNode request) {
    request.put("at", snapshot.seq());
    return new ReadConsistency(List.of(), OptionalLong.of(snapshot.seq()), false, READ_PATIENCE);
  }

  private Optional<Token> recent(List<Token> tokens, int most) {
    int back = (int) dice.spread(1, most);
    return back > tokens.size() ? Optional.empty() : Optional.of(tokens.get(tokens.size() - back));
  }
}
