package tessera.bench.cluster;

/** A node's name in reports, and its HOST:PORT. */
public record Address(String name, String http) {}
