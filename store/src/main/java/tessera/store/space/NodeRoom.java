package tessera.store.space;

import java.util.Comparator;

/**
 * What a node's store takes on its disk and could still take. A group's nodes hold the same, so the
 * least of these is the first to run out.
 */
public record NodeRoom(String node, long totalBytes) {
  public static final Comparator<NodeRoom> LEAST_FIRST =
      Comparator.comparingLong(NodeRoom::totalBytes);
}
