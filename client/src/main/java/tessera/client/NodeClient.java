package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A client of one node, for tools and tests. It never repeats a write, and never turns to another
 * node. A refusal comes back as a {@link Reply}; an {@link IOException} means that no whole answer
 * came, and so that a write may or may not have been applied.
 */
public final class NodeClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final String address;
  private final Duration timeout;
  private final Transport transport;

  /** A client of the node at HOST:PORT, with a timeout of 30 seconds. */
  public NodeClient(String address) {
    this(address, DEFAULT_TIMEOUT);
  }

  /** The timeout covers the whole of a call, or one silence in an export. */
  public NodeClient(String address, Duration timeout) {
    this(address, timeout, Credentials.NONE);
  }

  public NodeClient(String address, Credentials credentials) {
    this(address, DEFAULT_TIMEOUT, credentials);
  }

  public NodeClient(String address, Duration timeout, Credentials credentials) {
    this.address = address;
    this.timeout = timeout;
    this.transport = new Transport(credentials, timeout);
  }

  public String address() {
    return address;
  }

  /**
   * Has every later request refused, with {@code wrong_cluster}, if the address has passed to
   * another cluster than the one with this {@code cluster_id}. Null changes nothing.
   */
  public void keepTo(@Nullable String clusterId) {
    if (transport.identity.ofCluster(clusterId) == ClusterIdentity.Origin.FOREIGN) {
      throw new IllegalStateException("the client already keeps to another cluster");
    }
  }

  public Reply write(String ndjson) throws IOException {
    return write(ndjson.getBytes(UTF_8), null);
  }

  public Reply write(byte[] ndjson, @Nullable String idempotencyKey) throws IOException {
    return call(Request.write(ndjson, idempotencyKey));
  }

  /** The final answer under a key. If there was none, it is {@code settled} from now on. */
  public Reply settle(String idempotencyKey) throws IOException {
    return call(Request.settle(idempotencyKey));
  }

  public Reply get(String id) throws IOException {
    return get(id, Map.of());
  }

  /** Reads one listing, on terms such as {@code token}, {@code at} and {@code fresh}. */
  public Reply get(String id, Map<String, ?> parameters) throws IOException {
    return call(Request.listing(id, parameters));
  }

  public Reply search(String json) throws IOException {
    return call(Request.search(json));
  }

  public Reply gets(String json) throws IOException {
    return call(Request.gets(json));
  }

  /** Starts an export, which the caller must close. */
  public Export export(String json) throws IOException {
    return transport.stream(address, Request.export(json), timeout);
  }

  public Reply status() throws IOException {
    return call(Request.STATUS);
  }

  public Reply cluster() throws IOException {
    return call(Request.CLUSTER);
  }

  /** Is {@linkplain Reply#isOk ok} just while the node serves reads. */
  public Reply ready() throws IOException {
    return call(Request.READY);
  }

  /** The node's metrics, in Prometheus's text format. */
  public Reply metrics() throws IOException {
    return call(Request.get("/metrics"));
  }

  /** Has the primary pass its role to the named standby, or to either. */
  public Reply handOver(@Nullable String successor) throws IOException {
    Map<String, String> body = successor == null ? Map.of() : Map.of("successor", successor);
    return call(Request.json("POST", "/v1/cluster/handover", Reply.JSON.writeValueAsString(body)));
  }

  /** Has this node's cluster, a follower, take the writes over from its source. */
  public Reply promote() throws IOException {
    return call(Request.json("POST", "/v1/cluster/promote", "{}"));
  }

  /**
   * The same, but without the source if that does not hand over. The writes that have not crossed
   * are then lost.
   *
   * @param sourceIsGone whether the source will never run again, and so need not be deposed
   */
  public Reply promoteAcceptingDataLoss(boolean sourceIsGone) throws IOException {
    return promoteAcceptingDataLoss(sourceIsGone, null);
  }

  /** The same, also without the writes of this cluster, to which the source has handed over. */
  public Reply promoteAcceptingDataLoss(boolean sourceIsGone, @Nullable String givenUpId)
      throws IOException {
    var body =
        Reply.JSON
            .createObjectNode()
            .put("accept_data_loss", true)
            .put("source_is_gone", sourceIsGone);
    if (givenUpId != null) {
      body.put("give_up", givenUpId);
    }
    return call(Request.json("POST", "/v1/cluster/promote", body.toString()));
  }

  /** Stops waiting for a follower or an old source that has gone for good. */
  public Reply removeCluster(String id) throws IOException {
    return call(
        Request.json(
            "POST", "/v1/cluster/remove", Reply.JSON.writeValueAsString(Map.of("cluster", id))));
  }

  /** What a new follower of the cluster must know. */
  public Reply asSource() throws IOException {
    return call(Request.json("POST", "/v1/cluster/source", "{}"));
  }

  /** Stops the cluster from listing a node that has gone for good. */
  public Reply remove(String name) throws IOException {
    return call(
        Request.json(
            "POST", "/v1/cluster/remove", Reply.JSON.writeValueAsString(Map.of("name", name))));
  }

  /**
   * Forces a takeover, giving up for good any writes that only absent nodes hold. It waits a minute
   * longer than other calls, for the old primary's lease to end.
   */
  public Reply recover() throws IOException {
    Request request = Request.json("POST", "/v1/cluster/recover", "{\"accept_data_loss\":true}");
    return transport.call(address, request, timeout.plusMinutes(1));
  }

  /**
   * Any other request. The body is JSON, or empty. A PUT or a DELETE gets a new idempotency key.
   */
  public Reply send(String method, String target, String body) throws IOException {
    return call(Request.json(method, target, body));
  }

  /** The limits and the schema in the node's newest snapshot. */
  public Reply config() throws IOException {
    return send("GET", "/v1/config", "");
  }

  /** The same, with every change that was acknowledged before now. It waits up to 5 s for them. */
  public Reply freshConfig() throws IOException {
    return send("GET", "/v1/config?fresh=true&wait_ms=5000", "");
  }

  /**
   * Changes the cluster's limits. The JSON has those of the members of {@code limits} that change.
   */
  public Reply setLimits(String json) throws IOException {
    return send("PATCH", "/v1/config/limits", json);
  }

  /**
   * Forgets the absent listings whose versions all lie below this one. From then on an operation
   * below it is refused, unless the version of its listing's last put or delete is known. The floor
   * never falls.
   */
  public Reply raiseVersionFloor(long floor) throws IOException {
    return call(Request.versionFloor(floor));
  }

  /** Begins to add fields. The JSON has {@code fields}, as a schema file does. */
  public Reply addFields(String json) throws IOException {
    return send("PATCH", "/v1/config/schema", json);
  }

  /**
   * Begins to index every listing again. The JSON may have {@code fields} and {@code analysis}, as
   * a schema file does. {@link #config} shows the progress as {@code reindex}.
   */
  public Reply reindex(String json) throws IOException {
    return send("POST", "/v1/config/reindex", json);
  }

  /** Gives up the re-index, and any fields that are being added. */
  public Reply cancelReindex() throws IOException {
    return send("DELETE", "/v1/config/reindex", "");
  }

  /** The synonyms in the node's newest snapshot. */
  public Reply synonyms() throws IOException {
    return send("GET", "/v1/config/synonyms", "");
  }

  /** Replaces the synonyms. The JSON has {@code synonyms}, and perhaps {@code if_since}. */
  public Reply setSynonyms(String json) throws IOException {
    return send("PUT", "/v1/config/synonyms", json);
  }

  /** The presets, models and rules in the node's newest snapshot. */
  public Reply ranking() throws IOException {
    return send("GET", "/v1/config/ranking", "");
  }

  /**
   * Sets or removes those that the JSON's {@code presets}, {@code models} and {@code rules} name.
   */
  public Reply setRanking(String json) throws IOException {
    return call(Request.json("PATCH", "/v1/config/ranking", json).withNewKey());
  }

  /** Stores a model, given the text of the file that LightGBM or XGBoost saved. */
  public Reply setModel(String name, String file) throws IOException {
    return send("PUT", "/v1/config/models?name=" + URLEncoder.encode(name, UTF_8), file);
  }

  /** Gives up the fields that are being added, and any re-index. */
  public Reply cancelFields() throws IOException {
    return send("DELETE", "/v1/config/adding", "");
  }

  /** Closes its connections, failing any call in progress. */
  @Override
  public void close() {
    transport.close();
  }

  private Reply call(Request request) throws IOException {
    return transport.call(address, request, timeout);
  }
}
