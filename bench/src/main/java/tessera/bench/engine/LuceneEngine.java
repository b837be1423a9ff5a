package tessera.bench.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import tessera.bench.engine.Engine.Server;
import tessera.bench.http.Http;

/** Lucene in one process on the primary's cores, behind a thin copy of Tessera's protocol. */
public final class LuceneEngine {
  private static final int SATURATING_UPDATES = 24_000;

  private LuceneEngine() {}

  public static Engine start(Http http, Site site, Path checkout, String javaOptions)
      throws IOException, InterruptedException {
    int port = site.ports(1);
    String launcher = checkout.resolve("bin/tessera-peer").toString();
    List<String> command = List.of(launcher, "lucene", site.data("index"), Integer.toString(port));
    var server =
        new Server(Site.loopback(port), OptionalLong.of(site.startServer(0, javaOptions, command)));
    site.await("Lucene to serve", () -> TesseraEngine.isReady(http, server));
    return new TesseraEngine(http, server, List.of(), false, SATURATING_UPDATES);
  }
}
