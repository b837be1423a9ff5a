package tessera.server;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.server.http.Response;

/** The files of the page that every node serves. They hold no data, so they need no key. */
final class Dashboard {
  private static final List<String> SCRIPTS =
      List.of(
          "main", "address", "api", "dom", "health", "search", "storage", "traffic", "tree",
          "trouble");

  /** Nothing runs or loads but these files, whatever a listing may say. */
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private Dashboard() {}

  static Map<String, Response> filesByPath() {
    Map<String, Response> files = new HashMap<>();
    files.put("/", read("index.html", "text/html; charset=utf-8"));
    files.put("/dashboard/style.css", read("style.css", "text/css; charset=utf-8"));
    files.put("/dashboard/icon.svg", read("icon.svg", "image/svg+xml"));
    for (String script : SCRIPTS) {
      files.put("/dashboard/" + script + ".js", read(script + ".js", "text/javascript"));
    }
    return files;
  }

  private static Response read(String name, String contentType) {
    return Resources.read("dashboard/" + name, contentType)
        .withHeader("Content-Security-Policy", POLICY);
  }
}
