package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tessera.cluster.secrets.Access;
import tessera.server.http.Exchange;
import tessera.server.http.Guard;
import tessera.server.http.Problem;
import tessera.server.http.Response;

/**
 * Refuses the forms of request that a proxy can turn into another without a trace, if one has come
 * through a proxy. Whoever knows that a form is safe, proxy or client, says so in a header.
 */
final class Proxies {
  private static final String VOUCHER = "Tessera-Proxy-Safe";

  /** The starts of the paths whose GET takes arguments. */
  private static final List<String> READS = List.of("/v1/search", ListingIds.PATH, "/v1/config");

  private record Hazard(String word, Predicate<Exchange> isIn, Response refusal) {
    Hazard(String word, Predicate<Exchange> isIn, String advice) {
      this(word, isIn, refusalOf(word, advice));
    }

    private static Response refusalOf(String word, String advice) {
      String detail =
          "%s. deploy/ has safe configurations; behind another that is safe, send '%s: %s'"
              .formatted(advice, VOUCHER, word);
      return Problem.of(INVALID_REQUEST, detail).toResponse();
    }

    boolean isVouchedFor(Exchange exchange) {
      return exchange.listed(VOUCHER).stream().anyMatch(word::equalsIgnoreCase);
    }
  }

  private static final Hazard PATHS =
      new Hazard(
          "paths",
          exchange ->
              isExposed(exchange) && exchange.target().path().length() > ListingIds.PREFIX.length(),
          "id: a proxy may have changed this path into another listing's; use "
              + ListingIds.PATH
              + "?id=ID");
  private static final Hazard REPEATED_WRITE =
      new Hazard(
          "repeats",
          exchange -> isExposed(exchange) && exchange.headers("Idempotency-Key").isEmpty(),
          "a proxy may repeat a PUT or DELETE after later writes (nginx's proxy_next_upstream);"
              + " give it an Idempotency-Key");
  private static final Hazard REPEATED_CHANGE =
      new Hazard(
          "repeats",
          Proxies::isExposed,
          "a proxy may repeat a PUT or DELETE after later changes (nginx's proxy_next_upstream);"
              + " send it to a node itself");
  private static final Hazard UPLOADS =
      new Hazard(
          "uploads",
          exchange -> isExposed(exchange) && !exchange.headers("Transfer-Encoding").isEmpty(),
          "a proxy may end a batch that was cut as if it were whole; give it a Content-Length");
  private static final Hazard EXPORTS =
      new Hazard(
          "exports",
          Proxies::isExposed,
          "a proxy may end an export that was cut as if it were whole; every hop needs HTTP/1.1"
              + " (nginx's proxy_http_version), or the client must require the done line");

  private static final Hazard BODIES =
      new Hazard(
          "bodies",
          exchange -> exchange.marks().showVarnish(),
          "Varnish drops a GET's body, and so may have changed this question, unless its vcl_recv"
              + " ends in return (pipe); use POST /v1/search or /v1/gets");
  private static final Hazard DEPARTURES =
      new Hazard(
          "departures",
          exchange -> !exchange.hasDeadline() && exchange.marks().showVarnish(),
          "Varnish may deliver a change after its client has left and made later ones, unless its"
              + " vcl_recv ends in return (pipe); give it a Tessera-Deadline");

  private Proxies() {}

  /** The route's guard, followed by the checks for its hazards. */
  static Guard guard(String method, String path, Access needed, Guard first) {
    List<Hazard> hazards = hazardsOf(method, path, needed);
    if (hazards.isEmpty()) {
      return first;
    }
    return exchange -> {
      Response refusal = first.refusalOf(exchange);
      if (refusal != null) {
        return refusal;
      }
      return hazards.stream()
          .filter(hazard -> hazard.isIn.test(exchange) && !hazard.isVouchedFor(exchange))
          .map(Hazard::refusal)
          .findFirst()
          .orElse(null);
    };
  }

  private static List<Hazard> hazardsOf(String method, String path, Access needed) {
    List<Hazard> hazards = new ArrayList<>();
    if (path.equals(ListingIds.PREFIX)) {
      hazards.add(PATHS);
    }
    if (method.equals("PUT") || method.equals("DELETE")) {
      hazards.add(path.startsWith(ListingIds.PATH) ? REPEATED_WRITE : REPEATED_CHANGE);
    }
    if (path.equals("/v1/writes")) {
      hazards.add(UPLOADS);
    }
    if (path.equals("/v1/export")) {
      hazards.add(EXPORTS);
    }
    if (method.equals("GET") && READS.stream().anyMatch(path::startsWith)) {
      hazards.add(BODIES);
    }
    if (needed == Access.WRITE || needed == Access.ADMIN) {
      hazards.add(DEPARTURES);
    }
    return hazards;
  }

  /** Whether it has passed a proxy that may rewrite or repeat it. */
  private static boolean isExposed(Exchange exchange) {
    return exchange.marks().showRewriter();
  }
}
