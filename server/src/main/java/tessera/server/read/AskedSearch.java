package tessera.server.read;

import tessera.cluster.api.Ask;
import tessera.index.SearchContext;
import tessera.index.search.gather.Responder;
import tessera.index.segment.IndexView;

/** This partition's share of one step of a search or a get. */
record AskedSearch(Ask ask) implements ReadWork {
  @Override
  public int count() {
    return 1;
  }

  @Override
  public boolean isHeavy() {
    return ask.kind().isHeavy();
  }

  @Override
  public boolean mayBeCostly() {
    return ask.kind().mayBeCostly();
  }

  @Override
  public boolean isWantedOnlyIfCheap() {
    return ask.kind() == Ask.Kind.BRIEF_COUNT;
  }

  /** It holds up no socket, and all the other partitions would wait while it started again. */
  @Override
  public int leastSlices() {
    return 6;
  }

  @Override
  public boolean needDisk(IndexView view) {
    return !view.isSearchedInMemory();
  }

  @Override
  public AnswerBuffer answer(
      PinnedRead read, Workspace workspace, SearchMemory.Account memory, SearchContext context) {
    AnswerBuffer reply = workspace.answer();
    reply.watch(memory::coverAnswer);
    workspace.searcher().reply(read.index(), ask.body(), context, reply.json());
    return reply;
  }

  @Override
  public String toString() {
    return "a partition's share of " + Responder.describe(ask.body());
  }
}
