package tessera.store.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.listing.OperationReader;
import tessera.index.listing.SplitBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;

/** The shares of a batch, read apart, come to what the batch does when it is read whole. */
class SplitBatchTest {
  private static final Schema SCHEMA = Schema.listings();

  private static final List<String> LINES =
      List.of(
          "{'put':{'id':'a#','title':'red kettle','stock':3}}",
          " \t{ 'put' : { 'id' : 'ü#' , 'title' : 'x' } } \r",
          "{'put':{'extra':{'id':'decoy'},'title':'id','id':'b#'}}",
          "{'if':{'id':'decoy'},'patch':{'id':#,'stock':1}}",
          "{'version':4,'delete':{'id':-#}}",
          "{'p\\u0075t':{'\\u0069d':'c\\u00e9\\n#'}}",
          "{'patch':{'id':'d\\\\#'},'add':{'stock':-1}}",
          "{'delete':{'id':'e#'}}",
          "",
          "  ");

  @Test
  void randomAndDamagedBatches() {
    Random random = new Random(1);
    byte[] marks = "{}[]\":,\\ \n0a\u00ff".getBytes(UTF_8);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      String text =
          random
              .ints(1 + random.nextInt(8), 0, LINES.size())
              .mapToObj(line -> LINES.get(line).replace("#", "" + random.nextInt(100)))
              .collect(Collectors.joining("\n", random.nextInt(10) == 0 ? "\uFEFF" : "", ""));
      byte[] body = json(text);
      for (int damage = random.nextInt(4); damage > 0 && body.length > 0; damage--) {
        body[random.nextInt(body.length)] = marks[random.nextInt(marks.length)];
      }
      refused += assertSameWhenSplit(body, 2 + random.nextInt(15)).startsWith("refused") ? 1 : 0;
    }
    assertThat(refused).isBetween(5_000, 15_500);
  }

  @Test
  void limitsOfAWholeBatchHold() {
    String tooLong =
        IntStream.rangeClosed(0, OperationReader.MAX_LINES)
            .mapToObj(id -> "{'delete':{'id':'" + id + "'}}\n")
            .collect(Collectors.joining());
    assertThat(assertSameWhenSplit(json(tooLong), 16)).contains("line 10001");

    String values = IntStream.range(0, 900).mapToObj(n -> "'" + n + "'").toList().toString();
    String manyValues =
        IntStream.range(0, 120)
            .mapToObj(id -> "{'delete':{'id':'" + id + "'},'\\u0069f':{'id':" + values + "}}\n")
            .collect(Collectors.joining());
    assertThat(assertSameWhenSplit(json(manyValues), 16)).contains("values in all its filters");
  }

  private static String assertSameWhenSplit(byte[] body, int partitions) {
    String whole = describe(List.of(Batch.parse(body, null, SCHEMA)));
    Batch routed = Batch.parse(body, null, SCHEMA, partitions, heap());
    SplitBatch split = routed.split;
    List<Batch> parts =
        split == null
            ? List.of(routed)
            : split.shares().stream().map(share -> Batch.parse(share, SCHEMA, heap())).toList();
    assertThat(describe(parts)).as(() -> new String(body, UTF_8)).isEqualTo(whole);
    return whole;
  }

  private static String describe(List<Batch> parts) {
    return parts.stream()
        .filter(part -> part.refusal != null)
        .min(Comparator.comparingInt(part -> part.refusedLine))
        .map(part -> Objects.requireNonNull(part.refusal))
        .map(refusal -> "refused " + refusal.code() + " " + refusal.detail())
        .orElseGet(
            () ->
                parts.stream()
                    .flatMap(part -> part.lines.stream().map(Batch.Line::operation))
                    .map(each -> each.line() + " " + new String(each.id(), UTF_8))
                    .sorted()
                    .collect(Collectors.joining("\n")));
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static HeapPool.Account heap() {
    return new HeapPool(HeapBudget.OF_THIS_JVM).open();
  }
}
