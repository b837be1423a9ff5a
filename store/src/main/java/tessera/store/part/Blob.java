package tessera.store.part;

/** Immutable bytes that travel beside the log. Equal blobs have equal content on every node. */
public record Blob(String name, long lengthBytes, long checksum) {}
