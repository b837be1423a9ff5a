package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.answer.DeferredHits;

/** This node holds the whole catalogue. A get runs on the event loop unless it needs the disk. */
record SingleLayout(SearchScheduler scheduler, DiskReadPool disk, HeavyWorkLimiter limiter)
    implements Layout {
  @Override
  public void search(PinnedRead read, Pages pages) {
    scheduler.answer(read, pages);
  }

  @Override
  public void get(PinnedRead read, String id, @Nullable List<String> fields) {
    if (!read.index().isSearchedInMemory()
        || !DiskReadPool.tryWithoutWaiting(() -> answer(read, id, fields))) {
      disk.run(read, _ -> answer(read, id, fields));
    }
  }

  @Override
  public ExportText export(ParsedExport export, byte @Nullable [] place) {
    ParsedExport.Place after = export.placeOf(place);
    return export.isOfChanges()
        ? new ChangeLines(export, after, limiter, null)
        : new ExportLines(export, after, limiter, null);
  }

  @Override
  public void census(PinnedRead read, long soughtVersion, Consumer<Census> then) {
    Census.ofOwn(read, soughtVersion, then);
  }

  private void answer(PinnedRead read, String id, @Nullable List<String> fields) {
    Schema schema = read.index().schema();
    Projection projection = fields == null ? Projection.all(schema) : Projection.of(fields, schema);
    try (Workspace workspace = Workspace.ofThisThread()) {
      DeferredHits deferred = workspace.leaveDeferred();
      AnswerBuffer answer = GetHandler.openListing(workspace.answer(), read.token());
      boolean found =
          workspace.searcher().get(read.index(), id.getBytes(UTF_8), projection, answer.json());
      if (found) {
        disk.send(read, answer.append("}"), deferred);
      } else {
        read.answer(GetHandler.notFound(id, read.token()));
      }
    }
  }
}
