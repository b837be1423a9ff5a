package tessera.index.segment;

/** What every list of a segment needs to know of that segment. */
record ListContext(CheckedBytes bytes, int segmentSize, SortOrders orders) {}
