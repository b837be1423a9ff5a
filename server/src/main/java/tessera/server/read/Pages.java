package tessera.server.read;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.memory.HeapBudget;
import tessera.index.search.request.GetsRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.ListingReader;
import tools.jackson.databind.JsonNode;

/** The valid searches of one request, or its many gets, and the shape of their answer. */
final class Pages {
  private sealed interface Page {
    JsonNode members();

    boolean isHeavy();

    /** Appends its members to the workspace's answer. */
    void write(Read read, Workspace workspace, Runnable checkpoint);
  }

  private record Hits(JsonNode members, SearchRequest request, @Nullable SearchAfter after)
      implements Page {
    static Hits of(Search search, Read read) {
      SearchRequest request = SearchRequest.parse(search.members(), read.index().schema());
      Cursor cursor = search.cursor();
      return new Hits(
          search.members(), request, cursor == null ? null : request.place(cursor.place()));
    }

    @Override
    public boolean isHeavy() {
      return request.isHeavy();
    }

    @Override
    public void write(Read read, Workspace workspace, Runnable checkpoint) {
      Answer answer = workspace.answer();
      Optional<SearchAfter> next =
          workspace.searcher().search(read.index(), request, after, checkpoint, answer.json());
      if (next.isPresent()) {
        byte[] cursor = new Cursor(read.token(), next.get().encode()).encodeAsAscii();
        answer.append(",\"next\":\"").append(cursor).append("\"");
      }
    }
  }

  private record Listings(JsonNode members, GetsRequest request) implements Page {
    @Override
    public boolean isHeavy() {
      return request.isHeavy();
    }

    @Override
    public void write(Read read, Workspace workspace, Runnable checkpoint) {
      workspace.searcher().getAll(read.index(), request, workspace.answer().json());
    }
  }

  private final List<Page> pages;
  private final boolean asList;

  private Pages(List<Page> pages, boolean asList) {
    this.pages = pages;
    this.asList = asList;
  }

  static Pages one(Search search, Read read) {
    return new Pages(List.of(Hits.of(search, read)), /* asList= */ false);
  }

  static Pages all(List<Search> searches, Read read) {
    List<Page> pages = new ArrayList<>(searches.size());
    for (Search search : searches) {
      try {
        pages.add(Hits.of(search, read));
      } catch (Refusal refusal) {
        throw refusal.at(placeOf(pages.size()));
      }
    }
    return new Pages(pages, /* asList= */ true);
  }

  static Pages gets(JsonNode members, Read read) {
    GetsRequest request = GetsRequest.parse(members, read.index().schema());
    return new Pages(List.of(new Listings(members, request)), /* asList= */ false);
  }

  static String placeOf(int index) {
    return "searches[" + index + "]";
  }

  int count() {
    return pages.size();
  }

  /** Whether a thread that answers them may have to wait for the disk, other than for the hits. */
  boolean needDisk(IndexView view) {
    for (Page page : pages) {
      if (page instanceof Hits hits
          && hits.request.readsStoredText()
          && !ListingReader.areInMemory(view.segments())) {
        return true;
      }
    }
    return !view.isSearchedInMemory();
  }

  boolean isHeavy() {
    for (Page page : pages) {
      if (page.isHeavy()) {
        return true;
      }
    }
    return false;
  }

  /** Writes the whole answer into the workspace. The checkpoint cancels by throwing. */
  Answer answer(Read read, Workspace workspace, Runnable checkpoint) {
    Answer answer = workspace.answer().open(read.token());
    answer.watch(
        bytes -> {
          checkpoint.run();
          if (bytes > HeapBudget.LARGEST_ANSWER_BYTES && asList) {
            throw TOO_LARGE.because("searches: their answers together are too large");
          }
          read.exchange().reserveAnswer(bytes);
        });
    if (asList) {
      answer.append(",\"results\":[");
      for (int i = 0; i < pages.size(); i++) {
        answer.append(i == 0 ? "{" : ",{");
        pages.get(i).write(read, workspace, checkpoint);
        answer.append("}");
      }
      return answer.append("]}");
    }
    answer.append(",");
    pages.getFirst().write(read, workspace, checkpoint);
    return answer.append("}");
  }

  /** The searches as JSON, without their cursors. */
  @Override
  public String toString() {
    return asList
        ? pages.stream().map(Page::members).toList().toString()
        : pages.getFirst().members().toString();
  }
}
