package tessera.index.search.plan;

/**
 * Keeps the docs that another filter drops.
 *
 * @param room for a copy of a batch, which no filter within the other one uses
 */
@SuppressWarnings("ArrayRecordComponent") // It lasts for one search, and is never compared.
record Complement(DocFilter filter, int[] room) implements DocFilter {
  @Override
  public int keep(int[] docs, int count) {
    System.arraycopy(docs, 0, room, 0, count);
    room[filter.keep(room, count)] = -1;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = docs[i];
      docs[kept] = doc;
      kept += doc == room[i - kept] ? 0 : 1;
    }
    return kept;
  }

  @Override
  public int load(int[] docs, int count, int link) {
    return filter.load(docs, count, link);
  }
}
