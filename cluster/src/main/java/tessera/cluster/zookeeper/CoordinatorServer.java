package tessera.cluster.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.net.Address;
import tessera.store.env.FileDisk;

/** One member of an embedded ZooKeeper ensemble. */
public final class CoordinatorServer implements AutoCloseable {
  /** A member's address is for clients. The next port is the quorum's, and the last the vote's. */
  public static final int PORTS = 3;

  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorServer.class);

  /** How long the members get to store a new epoch. It doubles for as long as that fails. */
  private static final int FIRST_INIT_TICKS = 25;

  private static final int MOST_INIT_TICKS = 8 * FIRST_INIT_TICKS;

  /** How long a follower that answers pings may take to sync a proposal. */
  private static final int ACKNOWLEDGEMENT_MILLIS = 30_000;

  private static final Duration RELEASE_PATIENCE = Duration.ofSeconds(30);

  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          // A frozen leader is replaced in a second.
          Map.entry("tickTime", "200"),
          Map.entry("syncLimit", "5"),
          Map.entry("initLimit", Integer.toString(FIRST_INIT_TICKS)),
          // Or sessions are silently cut to 20 ticks.
          Map.entry("maxSessionTimeout", "60000"),
          Map.entry("maxClientCnxns", "0"),
          Map.entry("clientPortListenBacklog", "4096"),
          // An empty member must not vote: with one stale member it would roll the record back.
          Map.entry("db.autocreate", "false"),
          // Or a member that has waited long takes as long again to notice the others.
          Map.entry("fastleader.maxNotificationInterval", "1000"),
          Map.entry("standaloneEnabled", "false"),
          Map.entry("admin.enableServer", "false"),
          Map.entry("jmx.log4j.disable", "true"),
          Map.entry("preAllocSize", "1024"),
          Map.entry("snapCount", "10000"),
          Map.entry("autopurge.snapRetainCount", "3"),
          Map.entry("autopurge.purgeInterval", "1"));

  /**
   * Which member to run.
   *
   * @param id its place in the ensemble, from 1
   * @param isNew whether it may vote with no data, as only a new ensemble's members may
   */
  public record Options(
      int id, List<Address> ensemble, Path data, boolean isNew, CoordinatorTls tls) {
    public Options {
      if (id < 1 || id > ensemble.size()) {
        throw new IllegalArgumentException("the id must be from 1 to " + ensemble.size());
      }
      if (ensemble.stream().flatMap(member -> ports(member).stream()).distinct().count()
          < (long) PORTS * ensemble.size()) {
        throw new IllegalArgumentException(
            "each coordinator uses three ports in a row, so those on one host must be 3 apart");
      }
    }

    Address self() {
      return ensemble.get(id - 1);
    }
  }

  private final FileDisk directory;
  private final QuorumPeerConfig config;
  private final DatadirCleanupManager purger;
  private final CompletableFuture<QuorumPeer> started = new CompletableFuture<>();
  private final Thread runner = Thread.ofPlatform().name("coordinator").unstarted(this::run);

  private CoordinatorServer(FileDisk directory, QuorumPeerConfig config) {
    this.directory = directory;
    this.config = config;
    this.purger =
        new DatadirCleanupManager(
            config.getDataDir(),
            config.getDataLogDir(),
            config.getSnapRetainCount(),
            config.getPurgeInterval());
  }

  public static List<Address> ports(Address member) {
    return List.of(member, member.plus(1), member.plus(2));
  }

  /** Returns once it listens, which may be before it has found the others. */
  public static CoordinatorServer start(Options options) throws IOException {
    FileDisk directory = FileDisk.open(options.data);
    try {
      // ZooKeeper would find the quorum's port taken only on becoming leader.
      for (Address port : ports(options.self())) {
        port.requireFree();
      }
      // ZooKeeper exits on a fatal error, which no shutdown hook may pass off as a clean stop.
      ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
      prepare(options);
      var server = new CoordinatorServer(directory, configure(options));
      server.runner.start();
      server.started.join();
      server.purger.start();
      return server;
    } catch (CompletionException e) {
      directory.close();
      throw new IOException("cannot start the coordinator in " + options.data, e.getCause());
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  private static void prepare(Options options) throws IOException {
    Path idFile = options.data.resolve("myid");
    String id = Integer.toString(options.id);
    String recordedId = Files.exists(idFile) ? Files.readString(idFile).strip() : "";
    if (!recordedId.isEmpty() && !recordedId.equals(id)) {
      throw new IOException(options.data + " belongs to coordinator " + recordedId);
    }
    boolean hasRun = Files.exists(options.data.resolve("version-2"));
    if (options.isNew && hasRun) {
      throw new IOException(
          options.data
              + " has been used before. Leave out --new; or, if this ensemble has never"
              + " held a cluster, empty the directory first");
    }
    Files.writeString(idFile, id);
    if (options.isNew) {
      // ZooKeeper deletes this as it starts.
      Files.writeString(options.data.resolve("initialize"), "");
    } else if (!hasRun) {
      LOG.info(
          "This coordinator is empty, so it will not vote until it has copied the others' data."
              + " A new ensemble needs --new, or a file named new in each data directory.");
    }
  }

  private static QuorumPeerConfig configure(Options options) throws IOException {
    var properties = new Properties();
    properties.putAll(SETTINGS);
    properties.putAll(options.tls.serverSettings(options.self()));
    properties.setProperty("dataDir", options.data.toAbsolutePath().toString());
    for (int id = 1; id <= options.ensemble.size(); id++) {
      Address member = options.ensemble.get(id - 1);
      String plainPort = options.tls.isOn() ? "" : ";" + member;
      properties.setProperty(
          "server." + id, member.plus(1) + ":" + member.plus(2).port() + plainPort);
    }
    try {
      var config = new QuorumPeerConfig();
      config.parseProperties(properties);
      return config;
    } catch (QuorumPeerConfig.ConfigException e) {
      throw new IOException("ZooKeeper refused its settings", e);
    }
  }

  private void run() {
    try {
      var data = new DurableData(config.getDataDir());
      new QuorumPeerMain() {
        @Override
        protected QuorumPeer getQuorumPeer() throws SaslException {
          return new Peer(data, started);
        }
      }.runFromConfig(config);
    } catch (IOException | AdminServerException | RuntimeException e) {
      started.completeExceptionally(e);
    }
  }

  /**
   * Runs a member until it fails. A file named {@code new} in its directory does once what {@code
   * isNew} does, so that its command need never change.
   */
  public static void runUntilFailure(Options options) throws IOException, InterruptedException {
    CoordinatorServer first = start(options);
    try (first) {
      if (!first.awaitFounding(options.data.resolve("new"))) {
        return;
      }
    }
    first.runner.join();
    awaitRelease(ports(options.self()));
    // It may have copied an ensemble's data meanwhile.
    if (first.isEmpty()) {
      markAsNew(options.data);
    }
    try (var server =
        start(
            new Options(
                options.id, options.ensemble, options.data, /* isNew= */ false, options.tls))) {
      var _ = server.awaitFounding(options.data.resolve("new"));
    }
  }

  /** With TLS, ZooKeeper closes its listener only after it says that it has stopped. */
  private static void awaitRelease(List<Address> ports) throws IOException, InterruptedException {
    long giveUpAt = System.nanoTime() + RELEASE_PATIENCE.toNanos();
    while (true) {
      try {
        for (Address port : ports) {
          port.requireFree();
        }
        return;
      } catch (IOException taken) {
        if (System.nanoTime() - giveUpAt > 0) {
          throw taken;
        }
        Thread.sleep(Duration.ofMillis(50));
      }
    }
  }

  /** Returns true once the file appears while it has no data, or false once it has stopped. */
  private boolean awaitFounding(Path marker) throws IOException, InterruptedException {
    while (!runner.join(Duration.ofMillis(500))) {
      if (Files.deleteIfExists(marker)) {
        if (isEmpty()) {
          LOG.info("Starting again, as a member of a new ensemble");
          return true;
        }
        LOG.warn("Ignoring {}, since this coordinator has data", marker);
      }
    }
    return false;
  }

  /** An empty member has stored the epoch -1, with which ZooKeeper starts no new one. */
  private static void markAsNew(Path data) throws IOException {
    for (String name :
        List.of(QuorumPeer.CURRENT_EPOCH_FILENAME, QuorumPeer.ACCEPTED_EPOCH_FILENAME)) {
      Path epoch = data.resolve("version-2").resolve(name);
      if (Files.exists(epoch) && Files.readString(epoch).strip().equals("-1")) {
        Files.delete(epoch);
      }
    }
    Files.writeString(data.resolve("initialize"), "");
  }

  private boolean isEmpty() throws IOException {
    try (Stream<Path> files = Files.list(config.getDataDir().toPath().resolve("version-2"))) {
      return files.noneMatch(file -> file.getFileName().toString().matches("(snapshot|log)\\..*"));
    }
  }

  /** For tests. */
  QuorumPeer peer() {
    return started.join();
  }

  @Override
  public void close() {
    purger.shutdown();
    started.join().shutdown();
    directory.close();
  }

  /**
   * Keeps its data durably, and says when it has started and, more briefly than ZooKeeper, what it
   * is doing.
   */
  private static final class Peer extends QuorumPeer {
    private final DurableData data;
    private final CompletableFuture<QuorumPeer> started;
    private volatile long electedNanos;

    Peer(DurableData data, CompletableFuture<QuorumPeer> started) throws SaslException {
      this.data = data;
      this.started = started;
    }

    @Override
    public void setTxnFactory(FileTxnSnapLog notDurable) {
      super.setTxnFactory(data);
    }

    /**
     * ZooKeeper has one limit for silence and for syncs. This parts them: whether a quorum is alive
     * still goes by pings, which wait for no disk.
     */
    @Override
    protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
      return new Leader(this, new LeaderZooKeeperServer(log, this, getZkDb())) {
        @Override
        public int syncTimeout() {
          return ACKNOWLEDGEMENT_MILLIS;
        }
      };
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
      super.setAcceptedEpoch(epoch);
      data.syncDirectory();
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
      super.setCurrentEpoch(epoch);
      data.syncDirectory();
    }

    @Override
    public synchronized void start() {
      try {
        finishRejoining();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      super.start();
      started.complete(this);
    }

    /**
     * A member that rejoins stores what it has missed and then its epoch, and ZooKeeper refuses to
     * start between the two. A transaction of an epoch comes after all that the epoch began with,
     * so the member can truthfully vote as of the epoch of its last one.
     */
    private void finishRejoining() throws IOException {
      Path files = data.getSnapDir().toPath();
      if (!Files.exists(files.resolve(CURRENT_EPOCH_FILENAME))
          || !Files.exists(files.resolve(ACCEPTED_EPOCH_FILENAME))
          || getCurrentEpoch() >= getAcceptedEpoch()) {
        return;
      }
      long stored = ZxidUtils.getEpochFromZxid(new ZKDatabase(data).loadDataBase());
      if (stored > getCurrentEpoch() && stored <= getAcceptedEpoch()) {
        LOG.info("This coordinator stopped while it rejoined, with data of epoch {}", stored);
        setCurrentEpoch(stored);
      }
    }

    @Override
    public void shutdown() {
      data.stop();
      super.shutdown();
    }

    @Override
    public void setZabState(ZabState state) {
      fitInitLimitTo(state);
      super.setZabState(state);
      if (state == ZabState.BROADCAST) {
        LOG.info("Serving as {}", getPeerState() == ServerState.LEADING ? "leader" : "follower");
      } else if (state == ZabState.ELECTION && isRunning()) {
        LOG.info("Looking for a quorum");
      }
    }

    /** A short limit soon passes a leader that froze when elected. Slow disks need a long one. */
    private void fitInitLimitTo(ZabState next) {
      if (next == ZabState.DISCOVERY) {
        electedNanos = System.nanoTime();
      } else if (next == ZabState.BROADCAST) {
        setInitLimit(FIRST_INIT_TICKS);
      } else if (next == ZabState.ELECTION
          && (getZabState() == ZabState.DISCOVERY || getZabState() == ZabState.SYNCHRONIZATION)) {
        long ticks = NANOSECONDS.toMillis(System.nanoTime() - electedNanos) / getTickTime();
        if (ticks >= getInitLimit() / 2) {
          setInitLimit(Math.min(2 * getInitLimit(), MOST_INIT_TICKS));
        }
      }
    }
  }
}
