package tessera.client;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A client of a whole cluster. An application makes one, and shares it among its threads.
 *
 * <pre>{@code
 * try (Tessera tessera = Tessera.connect("search-1:7400", "search-2:7400")) {
 *   tessera.put(Map.of("id", "a1", "title", "Red kettle", "price", new BigDecimal("19.99")));
 *   Page page = tessera.search(Query.of("kettle").where("price", Range.below(50)));
 * }
 * }</pre>
 *
 * <p>It is a session itself, so its reads see its own writes. It does not follow its reads: that
 * would make every thread wait for the newest snapshot that any of them had seen.
 */
public final class Tessera extends Session implements AutoCloseable {
  private Tessera(Cluster cluster) {
    super(cluster, /* followsReads= */ false, null);
  }

  /** Connects with the defaults. See {@link Builder#connect}. */
  public static Tessera connect(String... addresses) {
    return builder(addresses).connect();
  }

  /** Starts from the HOST:PORT of any nodes, or of a load balancer. The rest are found. */
  public static Builder builder(String... addresses) {
    return new Builder(List.of(addresses));
  }

  /** A new session, for one user. Its reads see its writes, and never go back in time. */
  public Session session() {
    return session(null);
  }

  /** Goes on from the token of a session, a write or a read. Null starts a new session. */
  public Session session(@Nullable String token) {
    return new Session(cluster, /* followsReads= */ true, token);
  }

  /** The indexed fields, as a schema file gives them. */
  public JsonNode schema() {
    return config().required("schema");
  }

  /** The limits and the schema, with every change that was acknowledged before now. */
  public JsonNode config() {
    return Call.read(cluster, Request.get("/v1/config?fresh=true")).run().json();
  }

  /** The limits and the schema of a snapshot, as {@code GET /v1/config} gives them. */
  public JsonNode config(long snapshot) {
    return Call.read(cluster, Request.get("/v1/config?at=" + snapshot)).run().json();
  }

  /** The same of the snapshot that gave this page, in a restored cluster too. */
  public JsonNode config(Page page) {
    String target = "/v1/config?at=" + page.snapshot() + "&token=" + page.token();
    return Call.read(cluster, Request.get(target)).run().json();
  }

  /**
   * {@linkplain NodeClient#raiseVersionFloor Raises the version floor} through any node, as after
   * the last {@link Operation#restore}. It needs an admin key, and is safe to repeat if it fails.
   */
  public void raiseVersionFloor(long floor) {
    Call.write(cluster, Request.versionFloor(floor), Transport.countdown(cluster.timeouts.write()))
        .run();
  }

  /**
   * Has the cluster keep these offsets, unless it has higher ones, and returns those that it then
   * has of these logs. A feed that calls this before it writes can tell later whether its source
   * has lost records that the index has. It is safe to repeat, and an offset of 0 only reads.
   */
  public List<SourceOffset> raiseOffsets(List<SourceOffset> reached) {
    return Call.write(
            cluster, Request.offsets(reached), Transport.countdown(cluster.timeouts.write()))
        .run()
        .json()
        .required("offsets")
        .valueStream()
        .map(
            each ->
                new SourceOffset(
                    each.required("log").asLong(),
                    each.required("offset").asLong(),
                    each.required("leader_epoch").asLong()))
        .toList();
  }

  /** The addresses of the nodes other than the primary that are thought to serve reads. */
  public List<String> replicas() {
    return cluster.nodes.all().stream()
        .filter(node -> node.tier() == 0 && !node.primary)
        .map(node -> node.address)
        .toList();
  }

  /** Close writers and exports first: whatever is in progress fails. */
  @Override
  public void close() {
    cluster.close();
  }

  /** A client's settings. */
  public static final class Builder {
    private static final Duration MAX_WRITE_TIMEOUT = Write.KEY_LIFE.dividedBy(2);

    private final List<String> addresses;
    private Credentials credentials = Credentials.NONE;
    private Duration readTimeout = Duration.ofSeconds(15);
    private Duration writeTimeout = Duration.ofSeconds(60);
    private Duration hedgeAfter = Duration.ofMillis(100);

    private Builder(List<String> addresses) {
      require(!addresses.isEmpty(), "a client needs the address of at least one node");
      for (String address : addresses) {
        require(Transport.canReach(address), address + Transport.UNUSABLE);
      }
      this.addresses = addresses;
    }

    public Builder credentials(Credentials value) {
      credentials = value;
      return this;
    }

    /** The most that a read takes, with all its tries, and an export to resume. 15 s by default. */
    public Builder readTimeout(Duration value) {
      readTimeout = positive(value);
      return this;
    }

    /** The most that a batch takes, with all its tries. 60 s by default, and at most 5 minutes. */
    public Builder writeTimeout(Duration value) {
      require(
          value.compareTo(MAX_WRITE_TIMEOUT) <= 0,
          "a write's timeout may be up to 5 minutes, since the cluster forgets its key after 10");
      writeTimeout = positive(value);
      return this;
    }

    /** How long a node may be silent before a read is also sent to another. 100 ms by default. */
    public Builder hedgeAfter(Duration value) {
      hedgeAfter = positive(value);
      return this;
    }

    /**
     * Asks the addresses for their cluster's id and nodes. The client keeps to that cluster.
     *
     * @throws UnavailableException if none of them answers, or they belong to different clusters
     * @throws RefusedException if the credentials are refused
     */
    public Tessera connect() {
      var timeouts = new Cluster.Timeouts(readTimeout, writeTimeout, hedgeAfter);
      var cluster = new Cluster(addresses, credentials, timeouts);
      try {
        cluster.discover();
        return new Tessera(cluster);
      } catch (RuntimeException e) {
        cluster.close();
        throw e;
      }
    }

    private static Duration positive(Duration value) {
      require(value.compareTo(Duration.ZERO) > 0, "a timeout must be positive");
      return value;
    }

    private static void require(boolean holds, String otherwise) {
      if (!holds) {
        throw new IllegalArgumentException(otherwise);
      }
    }
  }
}
