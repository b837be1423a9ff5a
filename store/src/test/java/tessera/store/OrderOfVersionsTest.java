package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Json;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.store.manifest.Manifest;
import tessera.store.read.Snapshot;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;
import tessera.store.write.ListingId;
import tessera.store.write.version.Versioning;
import tools.jackson.databind.JsonNode;

/**
 * Every order of every small set of messages for one id ends as the order of their versions does,
 * or is one of the exceptions that journal/order-of-versions.md proves. {@code -Dmessages=5} takes
 * some minutes.
 */
class OrderOfVersionsTest {
  private static final int MOST_MESSAGES = Integer.getInteger("messages", 4);
  private static final ListingId ID = new ListingId("a".getBytes(UTF_8));
  private static final Message FORGET = new Message(Kind.FORGET, 0);

  private enum Kind {
    PUT_DRAFT("{'put':{'id':'a','brand':'draft','stock':%d},'version':%<d}"),
    PUT_NEW("{'put':{'id':'a','brand':'new','stock':%d},'version':%<d}"),
    TO_DRAFT("{'patch':{'id':'a','brand':'draft'},'version':%d}"),
    TO_NEW("{'patch':{'id':'a','brand':'new'},'version':%d}"),
    RESTOCK("{'patch':{'id':'a','stock':%d},'version':%<d}"),
    DELETE("{'delete':{'id':'a'},'version':%d}"),
    DELETE_DRAFTS("{'delete_where':{'brand':'draft'},'version':%d}"),
    TO_NEW_BY_FILTER("{'patch_where':{'id':'a'},'set':{'brand':'new'},'version':%d}"),
    FORGET("{'delete_where':{'brand':'draft'},'forget':true}");

    final String line;

    Kind(String line) {
      this.line = line;
    }

    boolean isPut() {
      return this == PUT_DRAFT || this == PUT_NEW;
    }

    boolean patchesBrand() {
      return this == TO_DRAFT || this == TO_NEW || this == TO_NEW_BY_FILTER;
    }
  }

  private record Message(Kind kind, int version) {}

  private record OnSale(String brand, int stock) {}

  /** What a client has seen of one message. */
  private record Seen(
      Message message, boolean wasOnSale, boolean isOnSale, boolean matched, boolean isReported) {}

  private enum Verdict {
    AS_IN_ORDER,
    /** The delete found the listing and freed it, and an older line came afterwards. */
    FOUND,
    /** A newer patch had replaced the value of a listing on sale before the filter was known. */
    OVERWRITTEN,
    /** A patch by filter came before an older line, and matched nothing. */
    TOO_EARLY,
    /** The filter was forgotten on request. */
    FORGOTTEN
  }

  @TempDir Path directory;
  private Rig rig;
  private Snapshot empty;
  private Manifest base;
  private final Map<Message, Batch> batches = new HashMap<>();
  private final Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);

  @BeforeEach
  void lead() {
    rig = new Rig(directory);
    rig.lead();
    empty = rig.store.snapshots().newest();
    base = empty.manifest().orElseThrow();
  }

  @AfterEach
  void close() {
    empty.close();
    rig.close();
  }

  @Test
  void everyOrderEndsAsThatOfTheVersions() {
    forEachSet(new ArrayList<>(), set -> forEachOrder(new ArrayList<>(), set, this::judge));

    System.out.println(counts);
    assertThat(counts).containsOnlyKeys(EnumSet.allOf(Verdict.class));
  }

  /** The definition. */
  private static Optional<OnSale> inOrder(List<Message> messages) {
    Optional<OnSale> listing = Optional.empty();
    for (Message each : messages.stream().sorted(comparingInt(Message::version)).toList()) {
      listing =
          switch (each.kind) {
            case PUT_DRAFT -> Optional.of(new OnSale("draft", each.version));
            case PUT_NEW -> Optional.of(new OnSale("new", each.version));
            case TO_DRAFT -> listing.map(it -> new OnSale("draft", it.stock));
            case TO_NEW, TO_NEW_BY_FILTER -> listing.map(it -> new OnSale("new", it.stock));
            case RESTOCK -> listing.map(it -> new OnSale(it.brand, each.version));
            case DELETE -> Optional.empty();
            case DELETE_DRAFTS -> listing.filter(it -> !it.brand.equals("draft"));
            case FORGET -> listing;
          };
    }
    return listing;
  }

  private void judge(List<Message> order) {
    Run run = new Run();
    List<Seen> seen = order.stream().map(run::apply).toList();
    Optional<OnSale> result = run.onSale();
    // A patch by filter is not remembered, and its answer says that it matched nothing.
    List<Message> effective =
        seen.stream()
            .filter(it -> it.message.kind != Kind.TO_NEW_BY_FILTER || it.matched)
            .map(Seen::message)
            .toList();
    Verdict verdict;
    if (result.equals(inOrder(order))) {
      verdict = Verdict.AS_IN_ORDER;
    } else if (result.equals(inOrder(effective)) && cameTooEarly(seen)) {
      verdict = Verdict.TOO_EARLY;
    } else if (wasForgotten(seen, result.isPresent())) {
      verdict = Verdict.FORGOTTEN;
    } else if (wasOverwritten(seen)) {
      verdict = Verdict.OVERWRITTEN;
    } else {
      assertThat(result.isEmpty() && wasFound(seen)).as("%s after %s", result, order).isTrue();
      verdict = Verdict.FOUND;
    }
    counts.merge(verdict, 1, Integer::sum);
  }

  private static boolean cameTooEarly(List<Seen> seen) {
    return IntStream.range(0, seen.size())
        .filter(i -> seen.get(i).message.kind == Kind.TO_NEW_BY_FILTER && !seen.get(i).matched)
        .anyMatch(
            i ->
                seen.stream()
                    .skip(i)
                    .anyMatch(it -> it.message.version < seen.get(i).message.version));
  }

  /** Each older line that came afterwards must have been told that it had no effect. */
  private static boolean wasFound(List<Seen> seen) {
    for (int i = 0; i < seen.size(); i++) {
      Seen delete = seen.get(i);
      List<Seen> late =
          seen.stream().skip(i).filter(it -> it.message.version < delete.message.version).toList();
      if (delete.message.kind == Kind.DELETE_DRAFTS
          && delete.wasOnSale
          && !delete.isOnSale
          && !late.isEmpty()
          && late.stream().allMatch(Seen::isReported)) {
        return true;
      }
    }
    return false;
  }

  private static boolean wasOverwritten(List<Seen> seen) {
    int newestPatch = 0;
    int newestOnSale = 0;
    for (Seen each : seen) {
      if (each.message.kind == Kind.DELETE_DRAFTS && each.message.version < newestOnSale) {
        return true;
      }
      newestPatch =
          Math.max(newestPatch, each.message.kind.patchesBrand() ? each.message.version : 0);
      newestOnSale = each.isOnSale ? newestPatch : newestOnSale;
    }
    return false;
  }

  /** It deletes what it finds, and lets later lines in. But no patch undoes what a filter did. */
  private static boolean wasForgotten(List<Seen> seen, boolean endsOnSale) {
    List<Seen> since = seen.stream().dropWhile(it -> it.message.kind != Kind.FORGET).toList();
    return endsOnSale
        ? since.stream().skip(1).anyMatch(it -> it.message.kind.isPut() || it.wasOnSale)
        : !since.isEmpty();
  }

  /** Each set has the versions 10, 20 and so on, and perhaps a {@code forget} of its filter. */
  private static void forEachSet(List<Message> begun, Consumer<List<Message>> visitor) {
    visitor.accept(begun);
    if (begun.size() < MOST_MESSAGES) {
      if (begun.stream().anyMatch(message -> message.kind == Kind.DELETE_DRAFTS)) {
        visitor.accept(with(begun, FORGET));
      }
      for (Kind kind : EnumSet.complementOf(EnumSet.of(Kind.FORGET))) {
        forEachSet(with(begun, new Message(kind, 10 * (begun.size() + 1))), visitor);
      }
    }
  }

  private static void forEachOrder(
      List<Message> begun, List<Message> set, Consumer<List<Message>> visitor) {
    if (begun.size() == set.size()) {
      visitor.accept(begun);
    }
    Set<Message> taken = Set.copyOf(begun);
    set.stream()
        .filter(message -> !taken.contains(message))
        .forEach(message -> forEachOrder(with(begun, message), set, visitor));
  }

  private static List<Message> with(List<Message> some, Message next) {
    List<Message> more = new ArrayList<>(some);
    more.add(next);
    return more;
  }

  /**
   * The product's versions, with a variable for the index. A store would take an hour for so many
   * orders, and LatePatchesTest gives one random ones.
   */
  private final class Run {
    private final Versioning versioning = new Versioning(base, DiskState.BOUNDLESS);
    private @Nullable Listing listing;

    Seen apply(Message message) {
      Batch batch = batches.computeIfAbsent(message, this::parse);
      Batch.Line line = batch.lines.getFirst().of(ID);
      Versioning.Pending pending = versioning.new Pending(versioning.filtersFor(batch));
      pending.keepFilters();
      Listing before = listing;
      boolean matched =
          line.where() == null
              || (before == null ? pending.selectsHeldPut(line) : line.where().holdsFor(before));
      Operation admitted =
          matched ? pending.admit(line, before == null ? null : () -> before) : null;
      pending.accept();
      boolean isMissing = before == null && pending.neededListing(line.operation());
      if (!isMissing) {
        listing =
            switch (admitted) {
              case null -> before;
              case Operation.Put put -> put.listing();
              case Operation.Patch patch -> Objects.requireNonNull(before).patched(patch);
              case Operation.Delete _ -> null;
              case Operation.Dependent _ -> throw new IllegalStateException();
            };
      }
      boolean isReported = isMissing || Versioning.isStale(line.operation(), admitted);
      return new Seen(message, before != null, listing != null, matched, isReported);
    }

    private Batch parse(Message message) {
      String line = message.kind.line.formatted(message.version).replace('\'', '"');
      return Batch.parse(line.getBytes(UTF_8), null, base.schema());
    }

    Optional<OnSale> onSale() {
      return Optional.ofNullable(listing)
          .<JsonNode>map(it -> Json.MAPPER.readTree(it.toString()))
          .map(json -> new OnSale(json.path("brand").asString(), json.path("stock").asInt()));
    }
  }
}
