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
 * Refuses the forms of request that Varnish or a hop over HTTP/1.0 can spoil without a trace, if
 * one has come that way. Whoever knows that a form is safe, proxy or client, says so in a header.
 */
final class ProxyGuard {
  private static final String VOUCHER = "Tessera-Proxy-Safe";

  /** The starts of the paths whose GET takes arguments. */
  private static final List<String> HARMLESS_IF_LATE = List.of("/v1/writes/settle", "/v1/offsets");

  private static final List<String> READS =
      List.of("/v1/search", "/v1/suggest", ListingIds.PATH, "/v1/config");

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

  private static final Hazard UPLOADS =
      new Hazard(
          "uploads",
          exchange ->
              exchange.marks().showVarnish() && !exchange.headers("Transfer-Encoding").isEmpty(),
          "Varnish may end a batch that was cut as if it were whole; give it a Content-Length");
  private static final Hazard EXPORTS =
      new Hazard(
          "exports",
          exchange -> exchange.marks().showHttp10() || exchange.marks().showVarnish(),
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

  private ProxyGuard() {}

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

    if (path.equals("/v1/writes")) {
      hazards.add(UPLOADS);
    }
    if (path.equals("/v1/export")) {
      hazards.add(EXPORTS);
    }
    if (method.equals("GET") && READS.stream().anyMatch(path::startsWith)) {
      hazards.add(BODIES);
    }
    if ((needed == Access.WRITE || needed == Access.ADMIN) && !HARMLESS_IF_LATE.contains(path)) {
      hazards.add(DEPARTURES);
    }
    return hazards;
  }
}
