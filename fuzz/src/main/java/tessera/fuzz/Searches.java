package tessera.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.search.ExportScan;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;

/**
 * A search or an export is refused, or answered in JSON. The input is the request, then perhaps a
 * zero byte and the place that its cursor holds.
 */
final class Searches implements Target {
  private final IndexView view = Shop.view();

  @Override
  public List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>(Shop.utf8(Shop.SEARCHES));
    for (byte[] request : Shop.utf8(Shop.SEARCHES)) {
      var seed = new ByteArrayOutputStream();
      seed.writeBytes(request);
      seed.write(0);
      Shop.search(view, SearchRequest.parse(Json.read(request), Shop.SCHEMA), null)
          .ifPresent(next -> seed.writeBytes(next.encode()));
      seeds.add(seed.toByteArray());
    }
    seeds.add("{\"q\": \"blue\", \"part\": [1, 3], \"fields\": [\"other\"]}".getBytes(UTF_8));
    return seeds;
  }

  @Override
  public boolean run(byte[] input) {
    int end = 0;
    while (end < input.length && input[end] != 0) {
      end++;
    }
    byte[] request = Arrays.copyOf(input, end);
    byte[] place = Arrays.copyOfRange(input, Math.min(end + 1, input.length), input.length);
    boolean searched = isServed(() -> search(Json.read(request), place));
    return isServed(() -> export(Json.read(request), place)) || searched;
  }

  private static boolean isServed(Runnable read) {
    try {
      read.run();
      return true;
    } catch (Refusal refused) {
      return false;
    }
  }

  private void search(JsonNode body, byte[] place) {
    SearchRequest request = SearchRequest.parse(body, Shop.SCHEMA);
    Shop.search(view, request, place.length == 0 ? null : request.place(place))
        .ifPresent(next -> Shop.search(view, request, next));
  }

  private void export(JsonNode body, byte[] place) {
    ExportRequest request = ExportRequest.parse(body, Shop.SCHEMA);
    var export =
        new ExportScan(view, request, place.length == 0 ? null : request.place(place), () -> {});
    for (int steps = 0; steps < 20; steps++) {
      if (export.advance() == ExportScan.Step.LISTING) {
        var json = new BytesRefBuilder();
        export.write(json);
        Shop.requireJson(json);
      }
    }
  }
}
