package tessera.peers.lucene;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LiveFieldValues;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An index that takes puts, patches and deletes, for as long as the process lives. */
final class Listings {
  private static final int BUFFER_MIB = 512;
  private static final BytesRef DELETED = new BytesRef();

  private final IndexWriter writer;
  private final SearcherManager searchers;

  /** A patch needs the newest version of its listing, which may not be searchable yet. */
  private final LiveFieldValues<IndexSearcher, BytesRef> newest;

  private final List<Object> locks = Stream.generate(Object::new).limit(4096).toList();

  Listings(Path directory) throws IOException {
    var config =
        new IndexWriterConfig(Documents.ANALYZER)
            .setOpenMode(IndexWriterConfig.OpenMode.CREATE)
            .setIndexSort(Documents.RANK_ORDER)
            .setRAMBufferSizeMB(BUFFER_MIB)
            .setUseCompoundFile(false)
            .setMaxFullFlushMergeWaitMillis(0);
    config.getMergePolicy().setNoCFSRatio(0);
    writer = new IndexWriter(new MMapDirectory(directory), config);
    searchers = new SearcherManager(writer, null);
    newest =
        new LiveFieldValues<>(searchers, DELETED) {
          @Override
          protected @Nullable BytesRef lookupFromSearcher(IndexSearcher searcher, String id)
              throws IOException {
            return find(searcher, id);
          }
        };
  }

  void apply(String verb, ObjectNode members) throws IOException {
    String id = members.required("id").asString();
    synchronized (locks.get(Math.floorMod(id.hashCode(), locks.size()))) {
      switch (verb) {
        case "put" -> put(id, members);
        case "patch" -> {
          BytesRef current = newest.get(id);
          if (current != null) {
            put(id, Documents.parse(current).setAll(members));
          }
        }
        case "delete" -> {
          writer.deleteDocuments(new Term("id", id));
          newest.delete(id);
        }
        default -> throw new IllegalArgumentException("not an operation: " + verb);
      }
    }
  }

  void refresh() throws IOException {
    searchers.maybeRefreshBlocking();
  }

  <T> T read(IOFunction<IndexSearcher, T> reader) throws IOException {
    IndexSearcher searcher = searchers.acquire();
    try {
      return reader.apply(searcher);
    } finally {
      searchers.release(searcher);
    }
  }

  /** The listing's JSON, if it is there. */
  static @Nullable BytesRef find(IndexSearcher searcher, String id) throws IOException {
    var term = new Term("id", id);
    for (LeafReaderContext leaf : searcher.getLeafContexts()) {
      LeafReader segment = leaf.reader();
      PostingsEnum holders = segment.postings(term, PostingsEnum.NONE);
      Bits live = segment.getLiveDocs();
      while (holders != null && holders.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        if (live == null || live.get(holders.docID())) {
          return Documents.source(segment, holders.docID());
        }
      }
    }
    return null;
  }

  static long sizeBytes(IndexSearcher searcher) throws IOException {
    long bytes = 0;
    for (LeafReaderContext leaf : searcher.getLeafContexts()) {
      bytes += ((SegmentReader) leaf.reader()).getSegmentInfo().sizeInBytes();
    }
    return bytes;
  }

  private void put(String id, JsonNode listing) throws IOException {
    var source = new BytesRef(Documents.JSON.writeValueAsBytes(listing));
    writer.updateDocument(new Term("id", id), Documents.of(listing, source));
    newest.add(id, source);
  }
}
