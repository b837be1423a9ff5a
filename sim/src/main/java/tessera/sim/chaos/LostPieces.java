package tessera.sim.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.store.file.Checksums;
import tessera.store.part.Blob;

/**
 * A node may wait for a piece only if no node that is up could give it a sound one.
 *
 * @param cutOff machines that are up, but which it cannot reach
 */
record LostPieces(Cluster cluster, List<Machine> cutOff) {
  /** Long enough for a node that has only now found the damage to ask every peer. */
  private static final Duration REPAIRING = Duration.ofSeconds(8);

  LostPieces(Cluster cluster) {
    this(cluster, List.of());
  }

  /** The pieces for which a node goes on waiting. Fails if any of them could be had. */
  List<Blob> of(Machine needy) {
    List<Blob> wanted = new ArrayList<>(needy.store().recovery().repairs().wanted());
    if (!wanted.isEmpty()) {
      cluster.runFor(REPAIRING);
      wanted.retainAll(needy.store().recovery().repairs().wanted());
    }
    for (Blob piece : wanted) {
      for (Machine peer : cluster.groupOf(needy).running()) {
        if (!cutOff.contains(peer) && hasSound(peer, piece)) {
          throw cluster.stuck("%s waits for %s, which %s has".formatted(needy, piece, peer));
        }
      }
    }
    return wanted;
  }

  private boolean hasSound(Machine peer, Blob piece) {
    CompletableFuture<Optional<byte[]>> read = new CompletableFuture<>();
    peer.loop()
        .execute(
            () ->
                peer.store()
                    .recovery()
                    .repairs()
                    .read(piece, 0, (int) piece.lengthBytes(), read::complete));
    return cluster
        .await(read)
        .filter(bytes -> Checksums.of(bytes, bytes.length) == (int) piece.checksum())
        .isPresent();
  }
}
