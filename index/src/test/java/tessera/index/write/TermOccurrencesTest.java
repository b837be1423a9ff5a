package tessera.index.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.postings.PostingList;
import tessera.index.schema.Schema;

class TermOccurrencesTest {
  private static final Schema SCHEMA = Schema.listings();

  /** Keys that differ only late, or only by the zeros with which a short one would be padded. */
  @Test
  void keepsApartKeysThatAreNearlyAlike() {
    Random random = new Random(1);
    Map<String, TreeSet<Integer>> expected = new TreeMap<>();
    Document[] documents = new Document[60];
    for (int doc = 0; doc < documents.length; doc++) {
      List<String> tags =
          Stream.generate(() -> "k".repeat(random.nextInt(34)) + tail(random)).limit(300).toList();
      for (String tag : tags) {
        expected.computeIfAbsent(tag, _ -> new TreeSet<>()).add(doc);
      }
      byte[] line = Json.MAPPER.writeValueAsBytes(Map.of("put", Map.of("id", doc, "tags", tags)));
      var put = (Operation.Put) OperationReader.parse(line, SCHEMA).getFirst();
      documents[doc] = Document.of(put.listing(), SCHEMA);
    }

    Map<String, String> found = new LinkedHashMap<>();
    try (Arena arena = Arena.ofConfined()) {
      TermOccurrences occurrences = new TermOccurrences(documents);
      PostingList list = new PostingList(documents.length, arena);
      for (BytesRef key = occurrences.nextTerm(list);
          key != null;
          key = occurrences.nextTerm(list)) {
        String docs = IntStream.range(0, list.size()).map(list::doc).boxed().toList().toString();
        assertThat(found.put(new String(key.bytes, key.offset + 1, key.length - 1, UTF_8), docs))
            .isNull();
      }
    }
    assertThat(found.keySet()).containsExactlyElementsOf(expected.keySet());
    expected.forEach((tag, docs) -> assertThat(found).containsEntry(tag, docs.toString()));
  }

  private static String tail(Random random) {
    return random
        .ints(random.nextInt(6), 0, 3)
        .mapToObj(List.of("\0", "a", "é")::get)
        .collect(joining());
  }
}
