package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Partitions;
import tessera.index.SearchContext;
import tessera.index.search.gather.Gather;
import tessera.server.http.Response;
import tessera.store.id.Token;

/** The catalogue is in several partitions, and this node gathers its answers from them. */
record PartitionedLayout(SearchScheduler scheduler, HeavyWorkLimiter limiter) implements Layout {
  @Override
  public void search(PinnedRead read, Pages pages) {
    scheduler.gather(read, pages);
  }

  @Override
  public void get(PinnedRead read, String id, @Nullable List<String> fields) {
    scheduler.gather(read, new GatheredGet(id, fields, read.token()));
  }

  @Override
  public ExportText export(ParsedExport export, byte @Nullable [] place) {
    // A place that is not this export's is refused before its first line is sent.
    var _ = export.placeOf(place);
    return new GatheredLines(export, place, limiter);
  }

  @Override
  public void census(PinnedRead read, long soughtVersion, Consumer<Census> then) {
    byte[][] bodies = new byte[read.partitionCount()][];
    Arrays.setAll(bodies, _ -> ByteBuffer.allocate(Long.BYTES).putLong(soughtVersion).array());
    var replies = read.ask(Ask.Kind.CENSUS, Partitions.NO_TEXT, bodies);
    read.resumeAfter(
        replies,
        () ->
            then.accept(
                Stream.of(replies.resultNow())
                    .map(Census::decode)
                    .reduce(Census::plus)
                    .orElseThrow()));
  }

  /**
   * It is read at the common seq even in this node's own partition, so that no search undoes it.
   */
  private static final class GatheredGet implements GatheredWork {
    private final String id;
    private final @Nullable List<String> fields;
    private final Token snapshot;
    private boolean found;

    GatheredGet(String id, @Nullable List<String> fields, Token snapshot) {
      this.id = id;
      this.fields = fields;
      this.snapshot = snapshot;
    }

    @Override
    public int count() {
      return 1;
    }

    @Override
    public boolean isHeavy() {
      return false;
    }

    @Override
    public boolean asksOnePartition() {
      return true;
    }

    @Override
    public void open(
        PinnedRead read, AnswerBuffer answer, SearchMemory.Account memory, SearchContext context) {
      GetHandler.openListing(answer, snapshot);
    }

    @Override
    public Part part(int index, PinnedRead read, SearchContext context) {
      Gather<Boolean> gather = Gather.get(id.getBytes(UTF_8), fields, read.partitionCount());
      return new Part(gather, answer -> found = gather.write(answer.json()));
    }

    @Override
    public Response finish(AnswerBuffer answer) {
      return found ? answer.append("}").toResponse() : GetHandler.notFound(id, snapshot);
    }
  }
}
