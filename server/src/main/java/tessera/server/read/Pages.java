package tessera.server.read;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.memory.HeapBudget;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.GetsRequest;
import tessera.index.search.request.RecentSearches;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.ListingReader;
import tessera.server.http.Response;
import tessera.store.part.Part;
import tools.jackson.databind.JsonNode;

/**
 * The searches of one request, or its many gets, and the shape of their answer.
 *
 * <p>A parsed search can take a thousand times the bytes of its text. So only light ones are parsed
 * on an event loop, and none stays parsed in a queue.
 */
final class Pages implements ReadWork, GatheredWork {
  /** Counting to no more than this takes a short time, whatever matches. */
  private static final int SHORT_COUNT = 10_000;

  private sealed interface Page {
    boolean isHeavy();

    /** Appends its members to the workspace's answer. */
    void write(PinnedRead read, Workspace workspace, SearchContext context);

    /** The same members, from all the partitions. */
    Part gather(JsonNode members, PinnedRead read);
  }

  /**
   * @param parseNanos null unless the answer is to have a profile
   */
  private record Hits(
      SearchRequest request,
      Cursors cursors,
      @Nullable SearchAfter after,
      @Nullable Long parseNanos)
      implements Page {
    static Hits of(Search search, IndexView view, PinnedRead read) {
      long startNanos = search.isProfiled() ? System.nanoTime() : 0;
      SearchRequest request = SearchRequest.parse(search.members(), view);
      RecentSearches.of(view).note(request, search.members());
      if (search.members().has("q")) {
        // Such searches are heavy until then, also on a node that only gathers them.
        view.synonyms().getReady();
      }
      var cursors = new Cursors(read.token(), () -> request.meaningIn(view));
      Cursor cursor = search.cursor();
      SearchAfter after =
          cursor == null
              ? null
              : request.placeWithSynonyms(cursors.placeOf(cursor), view.synonyms());
      return new Hits(
          request, cursors, after, search.isProfiled() ? System.nanoTime() - startNanos : null);
    }

    @Override
    public boolean isHeavy() {
      return request.isHeavy();
    }

    @Override
    public void write(PinnedRead read, Workspace workspace, SearchContext context) {
      AnswerBuffer answer = workspace.answer();

      SearchProfile profile = newProfile();
      SearchContext own = profile.isOn() ? context.with(profile) : context;
      Optional<SearchAfter> next =
          workspace.searcher().search(read.index(), request, after, own, answer.json());
      appendRest(next, profile, answer);
      context.profile().include(profile);
    }

    @Override
    public Part gather(JsonNode members, PinnedRead read) {

      SearchProfile profile = newProfile();
      var gather =
          Gather.search(members, read.index().schema(), request, after, read.partitionCount())
              .profiledIn(profile);
      return new Part(
          gather,
          TextAffinity.hashOf(request.query, read.index(), read.partitionCount()),
          answer -> appendRest(gather.write(answer.json()), profile, answer));
    }

    private SearchProfile newProfile() {
      return parseNanos == null ? SearchProfile.OFF : SearchProfile.after(parseNanos);
    }

    private void appendRest(
        Optional<SearchAfter> next, SearchProfile profile, AnswerBuffer answer) {
      next.ifPresent(last -> appendNext(last, answer));
      if (profile.isOn()) {
        answer.append(",\"profile\":" + profile);
      }
    }

    private void appendNext(SearchAfter last, AnswerBuffer answer) {
      Cursor made = cursors.at(last.encodeWithSynonyms());
      answer.append(",\"next\":\"").append(made.encodeAsAscii()).append("\"");
    }
  }

  private record Listings(GetsRequest request) implements Page {
    @Override
    public boolean isHeavy() {
      return request.isHeavy();
    }

    @Override
    public void write(PinnedRead read, Workspace workspace, SearchContext context) {
      workspace.searcher().getAll(read.index(), request, workspace.answer().json());
    }

    @Override
    public Part gather(JsonNode members, PinnedRead read) {
      var gather = Gather.getAll(members, request, read.partitionCount());
      return new Part(gather, answer -> gather.write(answer.json()));
    }
  }

  /** A search as it was sent. */
  private record Source(JsonNode members, Supplier<Page> parser) {}

  private final List<Source> sources;
  private final boolean asList;

  /** The first ones, until they {@link #shrink}. */
  private final List<Page> parsed = new ArrayList<>();

  private final boolean isHeavy;
  private final boolean mayBeCostly;
  private int validCount;

  /** A bit for each search that matched nothing, since one may be run more than once. */
  private long unmatched;

  private Pages(List<Source> sources, IndexView view, boolean asList, boolean isShort) {
    this.sources = sources;
    this.asList = asList;
    isHeavy = ParsePolicy.mayBeSlow(members(), isShort, view) || !parseWhileLight();
    mayBeCostly = isHeavy || countsFar();
  }

  static Pages one(Search search, boolean isShort, PinnedRead read) {
    IndexView view = read.index();
    return new Pages(List.of(sourceOf(search, view, read)), view, /* asList= */ false, isShort);
  }

  static Pages all(List<Search> searches, PinnedRead read) {
    IndexView view = read.index();
    return new Pages(
        searches.stream().map(search -> sourceOf(search, view, read)).toList(),
        view,
        /* asList= */ true,
        /* isShort= */ false);
  }

  static Pages gets(JsonNode members, PinnedRead read) {
    IndexView view = read.index();
    var source = new Source(members, () -> new Listings(GetsRequest.parse(members, view.schema())));

    return new Pages(List.of(source), view, /* asList= */ false, /* isShort= */ false);
  }

  private static Source sourceOf(Search search, IndexView view, PinnedRead read) {
    return new Source(search.members(), () -> Hits.of(search, view, read));
  }

  static String placeOf(int index) {
    return "searches[" + index + "]";
  }

  @Override
  public int count() {
    return sources.size();
  }

  @Override
  public boolean needDisk(IndexView view) {
    for (Page page : parsed) {
      if (page instanceof Hits hits
          && hits.request.readsStoredText()
          && !ListingReader.areInMemory(view.segments())) {
        return true;
      }
    }
    return !view.isSearchedInMemory();
  }

  @Override
  public boolean isHeavy() {
    return isHeavy;
  }

  @Override
  public boolean mayBeCostly() {
    return mayBeCostly;
  }

  private boolean countsFar() {
    for (Page page : parsed) {
      if (page instanceof Hits hits && hits.request.countUpTo > SHORT_COUNT) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void shrink() {
    parsed.clear();
  }

  @Override
  public AnswerBuffer answer(
      PinnedRead read, Workspace workspace, SearchMemory.Account memory, SearchContext context) {
    AnswerBuffer answer = workspace.answer();
    open(read, answer, memory, context);
    for (int i = 0; i < count(); i++) {
      answer.append(textBefore(i));
      int start = answer.length();
      page(i, context).write(read, workspace, context);
      noteMatches(i, answer, start);
    }
    return close(answer);
  }

  @Override
  public void open(
      PinnedRead read, AnswerBuffer answer, SearchMemory.Account memory, SearchContext context) {
    while (asList && validCount < count()) {
      context.check();
      var _ = parse(validCount++);
    }
    answer.open(read.token()).append(asList ? ",\"results\":[" : ",");
    answer.watch(
        bytes -> {
          context.check();
          if (bytes > HeapBudget.LARGEST_ANSWER_BYTES && asList) {
            throw TOO_LARGE.because("searches: their answers together are too large");
          }
          read.requester().reserveAnswer(bytes);
          memory.coverAnswer(bytes);
        });
  }

  @Override
  public Part part(int index, PinnedRead read, SearchContext context) {
    Part members = page(index, context).gather(sources.get(index).members(), read);
    return new Part(
        members.gather(),
        members.textHash(),
        answer -> {
          int start = answer.append(textBefore(index)).length();
          members.write().accept(answer);
          noteMatches(index, answer, start);
        });
  }

  /** How many of its searches matched nothing. Call it once they are answered. */
  int unmatched() {
    return Long.bitCount(unmatched);
  }

  private void noteMatches(int index, AnswerBuffer answer, int start) {
    unmatched |= answer.matchedNothing(start) ? 1L << index : 0;
  }

  @Override
  public Response finish(AnswerBuffer answer) {
    return close(answer).toResponse();
  }

  private String textBefore(int index) {
    if (!asList) {
      return "";
    }
    return index == 0 ? "{" : "},{";
  }

  private AnswerBuffer close(AnswerBuffer answer) {
    return asList ? answer.append(count() == 0 ? "]}" : "}]}") : answer.append("}");
  }

  /** The searches as JSON, without their cursors. */
  @Override
  public String toString() {
    return asList ? members().toString() : sources.getFirst().members().toString();
  }

  private List<JsonNode> members() {
    List<JsonNode> members = new ArrayList<>(count());
    for (Source source : sources) {
      members.add(source.members());
    }
    return members;
  }

  /** Returns whether all are light. */
  private boolean parseWhileLight() {
    while (validCount < count()) {
      parsed.add(parse(validCount++));
      if (parsed.getLast().isHeavy()) {
        return false;
      }
    }
    return true;
  }

  private Page page(int index, SearchContext context) {
    if (index < parsed.size()) {
      return parsed.get(index);
    }
    context.check();
    return parse(index);
  }

  private Page parse(int index) {
    try {
      return sources.get(index).parser().get();
    } catch (Refusal refusal) {
      throw asList ? refusal.at(placeOf(index)) : refusal;
    }
  }
}
