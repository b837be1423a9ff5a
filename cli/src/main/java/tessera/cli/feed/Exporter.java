package tessera.cli.feed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.Query;
import tessera.client.Tessera;

/** Writes one snapshot's matches to a file, reading its parts from several replicas at once. */
public final class Exporter {
  private static final int RUN_CHARS = 1 << 18;

  private final Tessera tessera;
  private final ExportLayout layout;
  private final Progress progress;
  private final AtomicLong deletes = new AtomicLong();
  private final AtomicLong written = new AtomicLong();
  private volatile String token = "";

  public Exporter(Tessera tessera, ExportLayout layout, Progress progress) {
    this.tessera = tessera;
    this.layout = layout;
    this.progress = progress;
  }

  /**
   * Returns the number of listings. The query must name its snapshot. A version floor above 0 comes
   * last, so that it also does if the file is imported in pieces.
   */
  public long run(Query query, long floor, int parts, ExportOutput output)
      throws IOException, InterruptedException {
    output.start(layout);
    copyParts(query, parts, output);
    if (floor > 0) {
      output.writeItems(layout.ownRow().apply(MetadataMembers.floorRow(floor)), layout.separator());
    }
    output.write(written.get() + deletes.get() > 0 ? layout.end() : layout.endOfNone());
    output.finish();
    return written.get();
  }

  /** That of its run, for a later export of the changes. */
  public String token() {
    return token;
  }

  /** How many remembered deletes it has written besides. */
  public long deletes() {
    return deletes.get();
  }

  private void copyParts(Query query, int parts, ExportOutput output)
      throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(parts)) {
      CompletionService<Query> copies = new ExecutorCompletionService<>(threads);
      try {
        for (int i = 0; i < parts; i++) {
          Query part = query.part(i, parts);
          var _ = copies.submit(() -> copy(part, output));
        }
        for (int i = 0; i < parts; i++) {
          copies.take().get();
        }
      } catch (ExecutionException e) {
        throw new IOException("the export failed", e.getCause());
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private Query copy(Query part, ExportOutput output) throws IOException {
    List<Listing> run = new ArrayList<>();
    long chars = 0;
    try (ExportStream listings = tessera.export(part)) {
      token = listings.token();
      for (Listing listing : listings) {
        run.add(listing);
        chars += listing.toString().length();
        chars += listing.versions().map(versions -> versions.toString().length()).orElse(0);
        if (chars >= RUN_CHARS) {
          write(run, output);
          chars = 0;
        }
      }
    }
    write(run, output);
    return part;
  }

  private void write(List<Listing> run, ExportOutput output) throws IOException {
    if (!run.isEmpty()) {
      output.writeItems(layout.items().of(run), layout.separator());
      long deleted = run.stream().filter(Listing::isDeleted).count();
      deletes.addAndGet(deleted);
      progress.update(written.addAndGet(run.size() - deleted), "");
      run.clear();
    }
  }
}
