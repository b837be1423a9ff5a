package tessera.verify.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Answers any read at any seq. Requests are the JSON bodies that a client sends; the members that
 * choose a snapshot ({@code token}, {@code at}, {@code after} and the like) are ignored.
 */
public final class Oracle {

  /** A batch that has been parsed and analysed, which is most of the cost of applying it. */
  public static final class Prepared {
    private final List<Line> lines;

    private Prepared(List<Line> lines) {
      this.lines = lines;
    }

    /** Whether what the listings hold can have it refused. */
    public boolean isDependent() {
      return lines.stream().anyMatch(line -> line.dependent != null || line.restore != null);
    }

    private boolean hasVersionBelow(long floor) {
      return lines.stream().anyMatch(line -> line.isBelow(floor));
    }
  }

  /**
   * What a batch is answered.
   *
   * @param stale null unless an operation had a version
   * @param matched null unless one had a filter
   * @param spared null unless a filter had words
   */
  public record Outcome(
      List<String> missing,
      @Nullable List<String> stale,
      @Nullable List<Integer> matched,
      @Nullable List<Integer> spared) {}

  /**
   * If it is {@code dependent}, the other components are those of its plain form.
   *
   * @param forgets whether it is a delete that drops the id's versions
   * @param steps the plain lines that a {@code restore} stands for
   */
  record Line(
      String verb,
      List<String> names,
      Item members,
      OptionalLong version,
      boolean orEqual,
      boolean forgets,
      @Nullable DependentLine dependent,
      @Nullable RestoreLine restore,
      List<Line> steps) {
    Line with(DependentLine rule) {
      return new Line(verb, names, members, version, orEqual, forgets, rule, restore, steps);
    }

    boolean isBelow(long floor) {
      return version.orElse(floor) < floor || steps.stream().anyMatch(step -> step.isBelow(floor));
    }

    /** A patch with an {@code if} is not held for an absent listing. */
    boolean mayBeHeld() {
      return dependent == null || (dependent.where().isPresent() && !dependent.json().has("if"));
    }
  }

  private record Holder(int number, Item written) {}

  /** The last schema, for which every listing is analysed when it is written. */
  private final Schema last;

  /** Those that are not just the last less some fields. Listings are analysed again for these. */
  private final Set<Schema> unlike = new HashSet<>();

  private final NavigableMap<Long, Schema> schemas = new TreeMap<>();

  /** The same with their codebooks, which bear on nothing but the nearest. */
  private final NavigableMap<Long, Schema> trained = new TreeMap<>();

  private final Similarity similarity = new Similarity();
  private final Vocabulary vocabulary = new Vocabulary();
  private final Map<String, Versions> byId = new HashMap<>();
  private final Map<String, Stamps> stampsById = new HashMap<>();
  private final List<Versions> byNumber = new ArrayList<>();
  private final NavigableMap<Long, JsonNode> synonymsBySeq = new TreeMap<>();
  private final NavigableMap<Long, JsonNode> rankingsBySeq =
      new TreeMap<>(Map.of(Long.MIN_VALUE, Json.object()));
  private final Set<Long> seqsThatHoldNoPatch = new HashSet<>();
  private final NavigableMap<Long, Long> floorsBySeq = new TreeMap<>(Map.of(0L, 0L));
  private RememberedFilters filters = new RememberedFilters();
  private long firstSeqThatRemembersFilters;
  private long firstSeqThatKeepsPast;
  private boolean isFromFirstRelease;
  private long seq;

  /** During a {@link #load}, those that their terms do not yet know of. */
  private @Nullable List<Holder> unlisted;

  public Oracle(Schema schema) {
    this(schema, Map.of());
  }

  /** {@code later} has each later schema under the seq at which it came into force. */
  public Oracle(Schema first, Map<Long, Schema> later) {
    trained.put(0L, first);
    trained.putAll(later);
    trained.forEach((since, schema) -> schemas.put(since, schema.withoutCodebooks()));
    last = schemas.lastEntry().getValue();
    for (Schema schema : schemas.values()) {
      if (schema.analysis().version() != last.analysis().version()
          || !last.fields().containsAll(schema.fields())
          || !last.vectorFields().equals(schema.vectorFields())) {
        unlike.add(schema);
      }
    }
  }

  /** Puts one of its later schemas in force at a seq that was not known when it was made. */
  public void changeSchema(Schema schema, long since) {
    if (!schemas.containsValue(schema.withoutCodebooks())) {
      throw new IllegalArgumentException("the listings have not been analysed for " + schema);
    }
    trained.put(since, schema);
    schemas.put(since, schema.withoutCodebooks());
    skipTo(since);
  }

  /** These batches forget a versioned patch of an absent listing, as earlier releases did. */
  public void holdNoPatchesAt(Set<Long> seqs) {
    seqsThatHoldNoPatch.addAll(seqs);
  }

  /** Before the formats rose past those of 0.5.0, a delete by filter left only tombstones. */
  public void rememberNoFiltersBefore(long rise) {
    firstSeqThatRemembersFilters = rise;
  }

  /**
   * Before they rose past those of 0.6.0, a filter and a field each had only their last version.
   */
  public void keepNoPastBefore(long rise) {
    firstSeqThatKeepsPast = rise;
  }

  /** Until a re-index, such a cluster counts the matches of {@code most} within the filters. */
  public void setFromFirstRelease(boolean is) {
    isFromFirstRelease = is;
  }

  public Schema schemaAt(long snapshot) {
    return Objects.requireNonNull(schemas.floorEntry(snapshot)).getValue();
  }

  /** Whether the schema of this snapshot takes every value in the batch. */
  public boolean fits(Prepared batch, long snapshot) {
    return fits(batch, schemaAt(snapshot));
  }

  /** Whether the schema of every snapshot in a range does, both ends included. */
  public boolean fitsThroughout(Prepared batch, long first, long last) {
    return fits(batch, first)
        && schemas.subMap(first, false, Math.max(first, last), true).values().stream()
            .allMatch(schema -> fits(batch, schema));
  }

  /** Whether every schema that there has been does. */
  public boolean alwaysFits(Prepared batch) {
    return schemas.values().stream().allMatch(schema -> fits(batch, schema));
  }

  private boolean fits(Prepared batch, Schema schema) {
    return batch.lines.stream().noneMatch(line -> under(schema, line.members()).hasMisfit(schema));
  }

  private Item under(Schema schema, Item item) {
    return unlike.contains(schema) ? item.under(schema, vocabulary) : item;
  }

  /** Passes over seqs that went to changes of the configuration. */
  public void skipTo(long laterSeq) {
    seq = Math.max(seq, laterSeq);
  }

  /** Frees what only earlier snapshots have. None of them may be read afterwards. */
  public void forgetEarlierSnapshots() {
    byNumber.forEach(Versions::keepNewest);
  }

  /** The seq of the last batch applied; 0 before the first. */
  public long seq() {
    return seq;
  }

  /** Any thread may call this at any time. */
  public Prepared prepare(byte[] ndjson) {
    Stream<String> lines = new String(ndjson, UTF_8).lines().filter(line -> !line.isBlank());
    return new Prepared(lines.map(text -> line(Json.parse(text).asObject())).toList());
  }

  /** Applies a valid batch as the next seq. */
  public Outcome apply(byte[] ndjson) {
    return apply(prepare(ndjson), seq + 1);
  }

  /** Applies a valid batch as a later seq. */
  public Outcome apply(Prepared batch, long batchSeq) {
    if (batchSeq <= seq) {
      throw new IllegalArgumentException("seq " + batchSeq + " is not after " + seq);
    }
    seq = batchSeq;
    return new Application(batch, floorAt(seq), _ -> {}).outcome();
  }

  /**
   * Applies batches of plain lines, each as the next seq. Most of that work is to note who holds
   * each term, and here all cores share it.
   */
  public void load(Stream<Prepared> batches) {
    List<Holder> holders = new ArrayList<>();
    unlisted = holders;
    batches.forEachOrdered(batch -> apply(batch, seq + 1));
    unlisted = null;
    holders.parallelStream()
        .forEach(holder -> forEachTerm(holder.written, term -> term.addShared(holder.number)));
  }

  /** Gives the version floor that holds from a seq on, which need not have been reached. */
  public void setVersionFloor(long floor, long since) {
    floorsBySeq.put(since, floor);
  }

  /** Whether some state could refuse a valid batch. */
  public boolean mayRefuse(Prepared batch) {
    return batch.isDependent() || batch.hasVersionBelow(floorsBySeq.lastEntry().getValue());
  }

  /**
   * Whether a valid batch would be refused now, for an {@code if}, a sum or the version floor. It
   * changes nothing.
   */
  public boolean refuses(Prepared batch) {
    if (!mayRefuse(batch)) {
      return false;
    }
    Map<String, Stamps> before = new HashMap<>();
    RememberedFilters filtersBefore = filters.copy();
    long floor = floorAt(seq++);
    Application trial =
        new Application(
            batch,
            floor,
            id -> before.putIfAbsent(id, stampsById.getOrDefault(id, new Stamps()).copy()));
    before.keySet().stream()
        .map(byId::get)
        .filter(Objects::nonNull)
        .forEach(versions -> versions.dropFrom(seq));
    stampsById.putAll(before);
    filters = filtersBefore;
    seq--;
    return trial.isRefused;
  }

  private long floorAt(long snapshot) {
    return Objects.requireNonNull(floorsBySeq.floorEntry(snapshot)).getValue();
  }

  /** One batch, applied at the present seq as if nothing could refuse it. */
  private final class Application {
    private final Prepared batch;
    private final long floor;
    private final Consumer<String> beforeChanging;
    private final List<String> missing = new ArrayList<>();
    private final List<String> stale = new ArrayList<>();
    private final List<Integer> matched = new ArrayList<>();
    private final List<Integer> spared = new ArrayList<>();
    private boolean selectsByWords;
    boolean isRefused;

    Application(Prepared batch, long floor, Consumer<String> beforeChanging) {
      this.floor = floor;
      this.batch = batch;
      this.beforeChanging = beforeChanging;
      filters.forgetBelow(floor);
      batch.lines.forEach(this::noteFieldsOfFilter);
      batch.lines.forEach(this::run);
    }

    /** A whole batch knows which fields its filters name. */
    private void noteFieldsOfFilter(Line line) {
      DependentLine dependent = line.dependent;
      if (keepsPast() && dependent != null && line.version.isPresent() && !line.isBelow(floor)) {
        JsonNode restored = dependent.json().get("restore_filter");
        if (restored != null || (dependent.where().isPresent() && line.verb.equals("delete"))) {
          JsonNode filter = restored != null ? restored : dependent.whereAndIf();
          filters.noteFieldsOf(filter, line.version.getAsLong(), schemaAt(seq));
        }
      }
    }

    Outcome outcome() {
      boolean versioned =
          batch.lines.stream().anyMatch(line -> line.version().isPresent() || line.restore != null);
      return new Outcome(
          missing,
          versioned ? stale : null,
          matched.isEmpty() ? null : matched,
          selectsByWords ? spared : null);
    }

    private void run(Line line) {
      DependentLine dependent = line.dependent();
      String id = line.members().id();
      if (line.restore != null) {
        restore(line, line.restore);
        return;
      }
      if (dependent != null && dependent.json().has("restore_filter")) {
        if (!line.isBelow(floor)) {
          JsonNode filter = dependent.json().get("restore_filter");
          filters.remember(filter, line.version().orElseThrow(), true, keepsPast(), schemaAt(seq));
        }
        return;
      }
      if (dependent == null || dependent.where().isEmpty()) {
        isRefused |= !canBeJudged(line);
        noteIfMissing(line);
        boolean existed = find(seq, id) != null;
        if (!runAmongFilters(dependent == null ? line : resolve(dependent, id))) {
          stale.add(id);
        } else if (line.verb.equals("patch") && !existed && find(seq, id) != null) {
          missing.removeLast();
        }
        return;
      }
      isRefused |= line.isBelow(floor);
      JsonNode request = Json.object().set("filter", dependent.where().orElseThrow());
      List<Match> selected =
          selection(new Snapshot(seq), seq, request, Filters.ofWrite(schemaAt(seq))).matches();
      spared.add(countNearMatches(request, selected));
      List<String> ids = new ArrayList<>(heldPutsSelectedBy(line, dependent));
      selected.forEach(match -> ids.add(match.item().id()));
      ids.forEach(each -> runAmongFilters(resolve(dependent, each)));
      matched.add(ids.size());
      isRefused |= ids.size() > dependent.json().path("at_most").asLong(Long.MAX_VALUE);
      if (line.forgets) {
        filters.forget(dependent.whereAndIf(), schemaAt(seq));
      } else if (line.verb.equals("delete") && seq >= firstSeqThatRemembersFilters) {
        line.version.ifPresent(
            version ->
                filters.remember(
                    dependent.whereAndIf(), version, false, keepsPast(), schemaAt(seq)));
      }
    }

    /** Those that a search finds, and the write has not selected. */
    private int countNearMatches(JsonNode request, List<Match> selected) {
      if (!Filters.hasWords(request.path("filter"))) {
        return 0;
      }
      selectsByWords = true;
      Set<String> ids = new HashSet<>();
      selection(new Snapshot(seq), seq, request, new Filters(schemaAt(seq)))
          .matches()
          .forEach(match -> ids.add(match.item().id()));
      selected.forEach(match -> ids.remove(match.item().id()));
      return ids.size();
    }

    private List<String> heldPutsSelectedBy(Line line, DependentLine dependent) {
      if (!keepsPast() || !line.verb.equals("patch") || !line.mayBeHeld()) {
        return List.of();
      }
      var selects = Filters.ofWrite(schemaAt(seq)).of(dependent.where().orElseThrow());
      return stampsById.entrySet().stream()
          .filter(each -> each.getValue().keptOutBy >= floor)
          .filter(each -> each.getValue().precedesFilter(line.version.orElse(-1)))
          .filter(
              each ->
                  selects.test(under(schemaAt(seq), Objects.requireNonNull(each.getValue().held))))
          .map(Map.Entry::getKey)
          .sorted()
          .toList();
    }

    /** Runs a line for one listing, and then the newer filters. Returns false if it is stale. */
    private boolean runAmongFilters(Line line) {
      String id = line.members.id();
      beforeChanging.accept(id);
      Item old = find(seq, id);
      if (line.version.isEmpty()) {
        return runPlain(line);
      }
      long version = line.version.getAsLong();
      Stamps stamps = stampsById.computeIfAbsent(id, _ -> new Stamps());
      Stamps before = stamps.copy();
      boolean isPatch = line.verb.equals("patch");
      boolean addsToPast = isPatch && keepsPast() && past().addPatch(line, stamps, old);
      boolean isNewer = runPlain(line);
      past().dropNeedless(stamps);
      if (line.verb.equals("put") && isNewer && keepsPast()) {
        past().addPut(line, stamps, old != null, Objects.requireNonNull(find(seq, id)));
      }
      stamps.past.trim(stamps.ofEveryField(), filters::newestOn);
      if (!isPatch) {
        if (!isNewer || before.tiesWith(line.version)) {
          return isNewer;
        }
        boolean stays = !deleteIfFiltered(line, /* isRestore= */ false);
        isRefused |=
            stays && line.verb.equals("put") && version < Math.min(floor, filters.newestEver);
        return stays;
      } else if (old == null) {
        isRefused |=
            line.mayBeHeld()
                && before.ofEveryField() < version
                && version < before.keptOutBy
                && before.keptOutBy < floor;
        return (line.mayBeHeld()
                && before.precedesFilter(version)
                && mayComeBack(before, before.held)
                && bringBack(stamps, line))
            || isNewer;
      } else if (!addsToPast) {
        return isNewer;
      }
      Item listing = Objects.requireNonNull(find(seq, id));
      List<Long> earlier = selecting(before, old, old);
      if (selecting(stamps, listing, old).stream()
          .anyMatch(filter -> filter > version && !earlier.contains(filter))) {
        var _ = isKeptOut(listing, old);
        apply("delete", List.of(), listing, listing);
        return false;
      }
      return isNewer;
    }

    private PastKeeper past() {
      return new PastKeeper(attributes(), filters);
    }

    private boolean keepsPast() {
      return seq >= firstSeqThatKeepsPast;
    }

    /** After a put that was newer, deletes its listing if a still newer filter selected it. */
    private boolean deleteIfFiltered(Line put, boolean isRestore) {
      if (!put.verb.equals("put") || put.version.isEmpty()) {
        return false;
      }
      Item listing = Objects.requireNonNull(find(seq, put.members.id()));
      boolean isSelected =
          isKeptOut(listing, isRestore ? null : attributes().gathered(put.members, put.names));
      if (isSelected) {
        apply("delete", List.of(), listing, listing);
      }
      return isSelected;
    }

    /** Not if a filter that kept its put out is no longer known. */
    private boolean mayComeBack(Stamps stamps, @Nullable Item held) {
      if (held == null || stamps.keptOutBy < floor) {
        return false;
      }
      List<Long> selecting = selecting(stamps, held, held);
      return !selecting.isEmpty() && selecting.containsAll(stamps.allKeptOutBy);
    }

    /** After a patch from before the filter that kept a put out, judges that put again. */
    private boolean bringBack(Stamps stamps, @Nullable Line patch) {
      Item listing = Objects.requireNonNull(stamps.held);
      Item then =
          patch == null ? listing : attributes().patched(listing, patch.names, patch.members);
      boolean comesBack = !isKeptOut(listing, then);
      if (comesBack) {
        addVersion(listing, listing);
      }
      return comesBack;
    }

    /** Notes the filters that select it. */
    private boolean isKeptOut(Item listing, @Nullable Item earlier) {
      Stamps stamps = Objects.requireNonNull(stampsById.get(listing.id()));
      List<Long> selecting = selecting(stamps, listing, earlier);
      stamps.keptOutBy = selecting.isEmpty() ? -1 : selecting.getFirst();
      stamps.allKeptOutBy = keepsPast() ? selecting : List.of();
      return !selecting.isEmpty();
    }

    /**
     * The versions of the filters that select it. Of a field that has been patched since a filter,
     * and whose past is not kept, a value counts if it has it now and had it in {@code earlier}.
     */
    private List<Long> selecting(Stamps stamps, Item listing, @Nullable Item earlier) {
      Schema schema = schemaAt(seq);
      return filters.selectingAbove(
          stamps.ofEveryField(),
          /* isRestore= */ earlier == null,
          (wanted, version) -> {
            Predicate<Item> has =
                item ->
                    Filters.ofWrite(schema)
                        .hasExactly(wanted.name(), wanted.value(), under(schema, item));
            if (stamps.of(wanted.name(), attributes()) < version) {
              return has.test(listing);
            }
            return stamps
                .past
                .before(version, wanted.name())
                .map(has::test)
                .orElseGet(() -> has.test(listing) && earlier != null && has.test(earlier));
          });
    }

    private Line resolve(DependentLine dependent, String id) {
      ObjectNode plain = dependent.plain(id);
      Item listing = find(seq, id);
      isRefused |= !dependent.addSums(plain, listing) || !dependent.admits(listing);
      isRefused |=
          listing != null
              && dependent.added().stream().anyMatch(under(schemaAt(seq), listing)::onlyStores);
      return line(plain).with(dependent);
    }

    /** It first forgets an absent listing whose versions all lie below the floor. */
    private boolean canBeJudged(Line line) {
      String id = line.members().id();
      beforeChanging.accept(id);
      Stamps stamps = stampsById.get(id);
      if (stamps != null && stamps.areAllBelow(floor) && find(seq, id) == null) {
        stampsById.remove(id);
        stamps = null;
      }
      return !line.isBelow(floor) || (stamps != null && stamps.hasOneForEveryField());
    }

    private void noteIfMissing(Line line) {
      if (!line.verb().equals("put") && find(seq, line.members().id()) == null) {
        missing.add(line.members().id());
      }
    }

    private void restore(Line line, RestoreLine restore) {
      String id = line.members().id();
      boolean existed = find(seq, id) != null;
      noteIfMissing(line);
      isRefused |= existed && restore.needsAbsence();
      boolean isNewer = false;
      if (canBeJudged(line)) {
        Stamps holder = stampsById.getOrDefault(id, new Stamps()).copy();
        List<Long> patches = holder.ofPatches();
        Item held = holder.held;
        boolean isFirstNewer = !line.steps.isEmpty() && runPlain(line.steps.getFirst());
        isNewer = isFirstNewer;
        Item given = isFirstNewer && keepsNoField(line.steps.getFirst()) ? find(seq, id) : null;
        for (Line step : line.steps.stream().skip(1).toList()) {
          isNewer |= runPlain(step);
        }
        if (given != null) {
          // Its patches are in it already. That of an attribute would take an empty object away.
          addVersion(given, given);
        }
        Stamps stamps = stampsById.getOrDefault(id, new Stamps());
        if (isNewer) {
          stamps.past =
              keepsPast() && !existed
                  ? past().afterRestore(line, isFirstNewer, holder)
                  : new Past();
          past().dropNeedless(stamps);
          stamps.past.trim(stamps.ofEveryField(), filters::newestOn);
          stamps.allKeptOutBy = List.of();
        }
        if (isFirstNewer && restore.keptOutBy() >= 0) {
          stamps.keptOutBy = restore.keptOutBy();
          Item put = Item.of(restore.keptOut(), last, vocabulary);
          List<String> newer = stamps.notOlderThan(stamps.ofEveryField() + 1);
          stamps.held =
              attributes().patched(put, newer, Objects.requireNonNullElse(stamps.held, put));
          held = put;
          holder = new Stamps();
          holder.keptOutBy = restore.keptOutBy();
          var _ = holder.stampEveryField(line.steps.getFirst().version.orElseThrow(), false);
          for (Line step : line.steps.stream().skip(1).toList()) {
            var _ = holder.stamp(step.names, step.version.orElseThrow(), false, attributes());
            held = attributes().patched(held, step.names, step.members);
          }
        } else if (!isFirstNewer || line.steps.getFirst().verb.equals("patch")) {
          patches =
              line.steps.stream()
                  .filter(step -> step.verb.equals("patch"))
                  .map(step -> step.version.orElseThrow())
                  .toList();
        }
        if (isNewer
            && stamps.keptOutBy >= 0
            && patches.stream().anyMatch(version -> version > stamps.ofEveryField())
            && mayComeBack(holder, held)
            && bringBack(stamps, null)
            && !existed
            && restore.isOfAbsentListing()) {
          missing.removeLast();
        }
        isNewer &=
            !(isFirstNewer && deleteIfFiltered(line.steps.getFirst(), /* isRestore= */ true));
      } else {
        isRefused |=
            existed
                || !restore.isOfAbsentListing()
                || restore.keptOutBy() >= floor
                || !line.steps.stream().allMatch(step -> step.isBelow(floor));
      }
      if (!isNewer || (!restore.isOfAbsentListing() && find(seq, id) == null)) {
        stale.add(id);
      }
    }

    /** Whether it is a put, which has been applied, and no patch has outlasted it. */
    private boolean keepsNoField(Line step) {
      return step.verb.equals("put")
          && (step.version.isEmpty()
              || Objects.requireNonNull(stampsById.get(step.members.id()))
                  .notOlderThan(step.version.getAsLong())
                  .isEmpty());
    }

    /** Returns false if it is stale. */
    private boolean runPlain(Line line) {
      String id = line.members().id();
      beforeChanging.accept(id);
      Item current = find(seq, id);
      if (line.forgets) {
        stampsById.remove(id);
      }
      if (line.version().isEmpty()) {
        apply(line.verb(), line.names(), line.members(), current);
      } else if (!applyIfNewer(line, line.version().getAsLong(), current)) {
        return false;
      }
      if (!line.verb.equals("patch") && stampsById.containsKey(id)) {
        stampsById.get(id).keptOutBy = -1;
        stampsById.get(id).allKeptOutBy = List.of();
      }
      return true;
    }
  }

  private void apply(String verb, List<String> names, Item members, @Nullable Item current) {
    if (verb.equals("put")) {
      Item listing = attributes().gathered(members, names);
      addVersion(listing, listing);
    } else if (current != null && verb.equals("patch")) {
      Item listing = attributes().patched(current, names, members);
      addVersion(names.stream().anyMatch(name -> name.contains(".")) ? listing : members, listing);
    } else if (current != null) {
      addVersion(members, null);
      if (stampsById.containsKey(members.id())) {
        stampsById.get(members.id()).held = current;
      }
    }
  }

  private boolean applyIfNewer(Line line, long version, @Nullable Item current) {
    Item members = line.members();
    Stamps stamps = stampsById.computeIfAbsent(members.id(), _ -> new Stamps());
    boolean winsTies = line.orEqual() && current != null;
    AttributeNames attributes = attributes();
    if (line.verb().equals("patch")) {
      List<String> newer = stamps.olderThan(version, winsTies, line.names(), attributes);
      if (current != null || (line.mayBeHeld() && !seqsThatHoldNoPatch.contains(seq))) {
        Item before =
            Objects.requireNonNullElse(
                current, stamps.held == null ? members.only(List.of()) : stamps.held);
        List<String> kept = stamps.stamp(newer, version, winsTies, attributes);
        Item after = attributes.patched(attributes.patched(before, newer, members), kept, before);
        if (current == null) {
          stamps.held = after;
        } else {
          addVersion(after, after);
        }
      }
      return !newer.isEmpty();
    }
    if (!stamps.stampEveryField(version, winsTies)) {
      return false;
    }
    List<String> kept = stamps.notOlderThan(version);
    if (line.verb().equals("put") && !kept.isEmpty()) {
      Item last = current != null ? current : Objects.requireNonNull(stamps.held);
      members = attributes.patched(attributes.gathered(members, line.names()), kept, last);
    }
    apply(line.verb(), line.names(), members, current);
    return true;
  }

  private AttributeNames attributes() {
    return new AttributeNames(schemaAt(seq), last, vocabulary);
  }

  /** Gives the rules for synonyms that hold from a seq on, which need not have been reached. */
  public void setSynonyms(JsonNode rules, long since) {
    synonymsBySeq.put(since, rules);
  }

  /** The same for all the presets, models and rules. */
  public void setRanking(JsonNode stored, long since) {
    rankingsBySeq.put(since, stored);
  }

  public Optional<ObjectNode> get(long snapshot, String id) {
    return Optional.ofNullable(find(snapshot, id))
        .map(item -> under(schemaAt(snapshot), item).toJson());
  }

  /** The {@code listings} and {@code missing} of a request for many ids. */
  public ObjectNode gets(long snapshot, JsonNode request) {
    ObjectNode answer = Json.object();
    ArrayNode listings = answer.putArray("listings");
    ArrayNode missing = answer.putArray("missing");
    for (JsonNode id : request.path("ids")) {
      get(snapshot, id.asString())
          .ifPresentOrElse(
              listing -> listings.add(Search.project(listing, request)),
              () -> missing.add(id.asString()));
    }
    return answer;
  }

  /** The first page. */
  public Page search(long snapshot, JsonNode request) {
    return search(snapshot, request, null);
  }

  /** The page after a place, which may come from an older snapshot, as with {@code newest}. */
  public Page search(long snapshot, JsonNode request, @Nullable Place after) {
    return search(snapshot, request, after, Unheld.NONE);
  }

  /** The same, of an oracle that holds a sample. */
  public Page search(long snapshot, JsonNode request, @Nullable Place after, Unheld others) {
    long began = after == null ? snapshot : after.began;
    return pages(new Snapshot(snapshot, others), began, request).after(after);
  }

  /** Those of a search whose first page was in the snapshot {@code began}. */
  public Pages pages(long snapshot, long began, JsonNode request) {
    return pages(new Snapshot(snapshot), began, request);
  }

  /** Those of a search that began in this snapshot. */
  public Pages pages(long snapshot, JsonNode request, Unheld others) {
    return pages(new Snapshot(snapshot, others), snapshot, request);
  }

  private Pages pages(Snapshot listings, long began, JsonNode request) {
    JsonNode stored = Objects.requireNonNull(rankingsBySeq.floorEntry(listings.at)).getValue();
    Search search =
        prepareSearch(
            listings, began, StoredRankings.apply(stored, request, schemaAt(listings.at)));
    return search.pages(search.selection().matches());
  }

  /** Every match in rank order. It ignores {@code part}: slices are checked by their union. */
  public Stream<ObjectNode> export(long snapshot, JsonNode request) {
    Search search = prepareSearch(new Snapshot(snapshot), snapshot, request);
    return search.selection().matches().stream().sorted(Match.RANK_ORDER).map(search::project);
  }

  /**
   * The words of a request that are guessed at because no listing has them. An oracle that holds
   * only a sample of the listings may be wrong about that.
   */
  public List<String> unknownWords(long snapshot, JsonNode request) {
    return selection(snapshot, snapshot, request).unknownWords();
  }

  /** The same, of those that get typos because fewer than ten listings have them. */
  public List<String> uncommonWords(long snapshot, JsonNode request) {
    JsonNode search = Search.speltOut(request);
    return search.path("typos").asBoolean(false)
        ? selection(snapshot, snapshot, search).uncommonWords()
        : List.of();
  }

  private Search prepareSearch(Snapshot listings, long began, JsonNode given) {
    Function<JsonNode, List<Match>> matcher = other -> selection(listings, began, other).matches();
    Schema withCodebooks = Objects.requireNonNull(trained.floorEntry(listings.at)).getValue();
    UnaryOperator<JsonNode> settler = other -> similarity.settled(other, withCodebooks, matcher);
    JsonNode request = settler.apply(notingId(Search.speltOut(given), listings));
    Selection selection = selection(listings, began, request);
    return new Search(request, began, schemaAt(listings.at), selection, matcher, settler);
  }

  private JsonNode notingId(JsonNode request, Snapshot listings) {
    Schema schema = schemaAt(listings.at);
    if (new Phrases(schema).read(request).operators().isEmpty()) {
      return request;
    }
    ObjectNode byId = request.deepCopy().asObject().retain("scope");
    schema
        .analysis()
        .parse(request.path("q").stringValue(), false)
        .ids()
        .forEach(byId.putObject("filter").putArray("id")::add);
    return selection(listings, listings.at, byId).matches().isEmpty()
        ? request
        : request.deepCopy().asObject().put(Phrases.IS_ID, true);
  }

  private Selection selection(long snapshot, long began, JsonNode request) {
    return selection(new Snapshot(snapshot), began, request);
  }

  private Selection selection(Snapshot listings, long began, JsonNode request) {
    return selection(listings, began, request, new Filters(schemaAt(listings.at)));
  }

  private Selection selection(Snapshot listings, long began, JsonNode request, Filters filters) {
    Map.Entry<Long, JsonNode> rules = synonymsBySeq.floorEntry(began);
    return new Selection(
        request,
        rules == null ? MissingNode.getInstance() : rules.getValue(),
        filters,
        vocabulary,
        listings,
        isFromFirstRelease && !filters.schema().analysis().isExtended());
  }

  private Line line(ObjectNode line) {
    if (DependentLine.isOne(line)) {
      DependentLine dependent = new DependentLine(line, last);
      return line(dependent.plain("")).with(dependent);
    }
    if (line.has("restore")) {
      RestoreLine restore = new RestoreLine(line);
      return new Line(
          restore.isOfAbsentListing() ? "delete" : "put",
          List.of(),
          Item.of(restore.values(), last, vocabulary),
          OptionalLong.empty(),
          false,
          false,
          null,
          restore,
          restore.steps().stream().map(this::line).toList());
    }
    boolean orEqual = line.remove("or_equal") != null;
    boolean forgets = line.remove("forget") != null;
    JsonNode version = line.remove("version");
    Map.Entry<String, JsonNode> operation = line.properties().iterator().next();
    JsonNode object = operation.getValue();
    return new Line(
        operation.getKey(),
        List.copyOf(object.propertyNames()),
        Item.of(object, last, vocabulary),
        version == null || version.isNull()
            ? OptionalLong.empty()
            : OptionalLong.of(version.longValue()),
        orEqual,
        forgets,
        null,
        null,
        List.of());
  }

  private void addVersion(Item written, @Nullable Item result) {
    Versions versions = byId.get(written.id());
    if (versions == null) {
      versions = new Versions(byNumber.size());
      byId.put(written.id(), versions);
      byNumber.add(versions);
    }
    versions.add(seq, result);
    int number = versions.listingNumber;
    if (unlisted == null) {
      forEachTerm(written, term -> term.addHolder(number));
    } else {
      unlisted.add(new Holder(number, written));
    }
  }

  private void forEachTerm(Item written, Consumer<Term> action) {
    Stream.concat(Stream.of(written), unlike.stream().map(schema -> under(schema, written)))
        .flatMap(Item::cells)
        .forEach(cell -> cell.terms().forEach(action));
  }

  private @Nullable Item find(long snapshot, String id) {
    Versions versions = byId.get(id);
    return versions == null ? null : versions.at(snapshot);
  }

  private final class Snapshot implements Listings {
    private final long at;

    private final Unheld unheld;

    Snapshot(long at) {
      this(at, Unheld.NONE);
    }

    Snapshot(long at, Unheld unheld) {
      this.at = at;
      this.unheld = unheld;
    }

    @Override
    public Unheld unheld() {
      return unheld;
    }

    @Override
    public Stream<Item> holding(List<List<Term>> required, List<List<Term>> wanted, int mayLack) {
      BitSet eligible = new BitSet();
      eligible.set(0, byNumber.size());
      required.forEach(terms -> eligible.and(Term.holdersOfAny(terms)));

      // The n-th set has those that lack no more than n of the lists so far.
      List<BitSet> lacking =
          Stream.generate(() -> (BitSet) eligible.clone()).limit(mayLack + 1L).toList();
      for (List<Term> terms : wanted) {
        BitSet holders = Term.holdersOfAny(terms);
        for (int n = mayLack; n > 0; n--) {
          lacking.get(n).and(holders);
          lacking.get(n).or(lacking.get(n - 1));
        }
        lacking.getFirst().and(holders);
      }
      return live(lacking.getLast().stream());
    }

    @Override
    public Optional<Term> termOfId(String id) {
      return Optional.ofNullable(byId.get(id))
          .map(
              versions -> {
                Term term = new Term();
                term.addHolder(versions.listingNumber);
                return term;
              });
    }

    private Stream<Item> live(IntStream numbers) {
      Schema schema = schemaAt(at);
      return numbers
          .mapToObj(this::itemOf)
          .filter(Objects::nonNull)
          .map(item -> under(schema, item));
    }

    /** One search of millions of listings can take minutes, so an interrupt ends it. */
    private @Nullable Item itemOf(int number) {
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException();
      }
      return byNumber.get(number).at(at);
    }
  }
}
