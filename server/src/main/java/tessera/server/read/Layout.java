package tessera.server.read;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.Service;

/**
 * How a read reaches the listings: in this node's own index, or by asking every partition. A new
 * kind of read gets a method here. Call each on an event loop, within {@link PinnedRead#run}.
 */
sealed interface Layout permits SingleLayout, PartitionedLayout {
  /** An empty node learns its layout when it joins, which is before its first snapshot. */
  static Supplier<Layout> of(Service service, Layout single, Layout partitioned) {
    return () -> service.partitions().map(Partitions::count).orElse(1) > 1 ? partitioned : single;
  }

  /** Answers searches, or many gets. */
  void search(PinnedRead read, Pages pages);

  /** Answers with one listing, and all its fields unless some are named. */
  void get(PinnedRead read, String id, @Nullable List<String> fields);

  /** Any thread. An export's text from a place on, or from its start. */
  ExportText export(ParsedExport export, byte @Nullable [] place);

  /**
   * Goes on with the census of the whole catalogue.
   *
   * @param soughtVersion each partition reads its versions until it finds one as new
   */
  void census(PinnedRead read, long soughtVersion, Consumer<Census> then);
}
