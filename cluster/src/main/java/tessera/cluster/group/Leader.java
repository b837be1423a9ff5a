package tessera.cluster.group;

import tessera.store.id.Epoch;

/** The node that took over a group, and the epoch of that group in which it did. */
public record Leader(Epoch epoch, Member member) {}
