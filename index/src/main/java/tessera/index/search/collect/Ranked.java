package tessera.index.search.collect;

import org.apache.lucene.util.BytesRef;

/** A listing's place in rank order, which is the same in any segment and any partition. */
public interface Ranked {
  long rank();

  BytesRef id();
}
