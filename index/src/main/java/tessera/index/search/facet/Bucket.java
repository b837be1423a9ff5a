package tessera.index.search.facet;

/** A value, by its {@linkplain tessera.index.terms.Term#key key}, and how many matches have it. */
@SuppressWarnings("ArrayRecordComponent") // The key is the table's own, and is never compared.
record Bucket(byte[] key, int count) {}
