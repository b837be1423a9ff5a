package tessera.store;

/** What a cluster is created with, and its log then carries. The schema is its JSON. */
public record Config(String schema, Limits limits) {}
