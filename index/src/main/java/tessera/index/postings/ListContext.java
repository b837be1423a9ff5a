package tessera.index.postings;

import tessera.index.io.CheckedBytes;

/** What every list of a segment needs to know of that segment. */
public record ListContext(CheckedBytes bytes, int segmentSize, SortOrders orders) {}
