package tessera.bench.recall;

/** One row of a shop's catalogue. Any text but the id may be empty. */
record Product(String id, String title, String manufacturer, String description) {}
