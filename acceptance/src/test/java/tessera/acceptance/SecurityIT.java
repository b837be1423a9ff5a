package tessera.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.acceptance.Launcher.tessera;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.Security;
import tessera.client.Credentials;
import tessera.client.NodeClient;
import tessera.cluster.secrets.ApiKey;
import tessera.cluster.secrets.Authority;
import tessera.cluster.secrets.Certificates;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.secrets.SecretsFormat;

/** Clusters that run with {@code --secrets}. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecurityIT {
  @TempDir Path directory;
  private Path secrets;
  private Path ca;

  @BeforeEach
  void makeSecrets() throws Exception {
    secrets = directory.resolve("secrets");
    tessera(0, "secrets", "create", secrets);
    ca = Files.writeString(directory.resolve("ca.pem"), tessera(0, "secrets", "ca", secrets));
  }

  @Test
  void onlyThoseWithASecretAreServed() throws Exception {
    Path home = directory.resolve("cluster");
    try (var cluster =
        LocalCluster.create(home, 2, Testbed.limits(30, 300, 0), Security.of(secrets))) {
      String first = cluster.addresses().getFirst().http();
      try (var seller = clientOf(first, "write");
          var shopper = clientOf(cluster.addresses().getLast().http(), "search")) {
        assertThat(seller.write("{\"put\": {\"id\": \"a1\"}}").status()).isEqualTo(200);
        assertThat(shopper.get("a1", Map.of("fresh", true, "wait_ms", 20_000)).status())
            .isEqualTo(200);
        assertThat(shopper.write("{\"delete\": {\"id\": \"a1\"}}").code()).isEqualTo("forbidden");
      }
      assertThat(tessera(1, "status", "--to", first)).contains("https://");
      assertThat(tessera(0, "handover", "--to", first, "--secrets", secrets))
          .contains("is now the primary");

      List<String> command = cluster.nodes().getFirst().command();
      String coordinator = command.get(command.indexOf("--coordinators") + 1).split(",", 2)[0];
      int port = portOf(coordinator);
      SSLContext member = SecretsFile.read(secrets).authority().memberContext();
      SSLContext client = Credentials.of("none", ca).tls().orElseThrow();
      assertThat(answerTo("srvr", member, port)).contains("Mode: ");
      assertThat(answerTo("srvr", client, port)).isEmpty();
      try (var plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
        assertThat(answerTo("srvr\r\n", plain)).doesNotContain("Mode: ");
      }
      try (var vote =
          client.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port + 2)) {
        assertThatThrownBy(() -> vote.getInputStream().read())
            .isInstanceOfAny(SSLException.class, SocketException.class);
      }

      byte[] whole = Files.readAllBytes(secrets);
      Files.write(secrets, Arrays.copyOf(whole, whole.length / 2));
      assertThat(answerTo("srvr", member, port)).as("with the file half copied").contains("Mode: ");
      Files.write(secrets, whole);

      Path other = directory.resolve("other");
      tessera(0, "secrets", "create", other);
      assertThat(
              tessera(1, "init", "--coordinators", coordinator, "--secrets", other, "--timeout=2s"))
          .contains("these same secrets");
    }
    try (Stream<Path> logs = Files.list(home.resolve("logs"))) {
      for (Path file : Stream.concat(logs, Stream.of(home.resolve("cluster.json"))).toList()) {
        for (ApiKey key : SecretsFile.read(secrets).keys()) {
          assertThat(Files.readString(file)).doesNotContain(key.secret(), "PRIVATE KEY");
        }
      }
    }
  }

  @Test
  void anExistingEnsembleIsCheckedAndItsOtherClientsAreShutOut() throws Exception {
    Authority operator = Certificates.newAuthority();
    Path operatorCa =
        Files.writeString(
            directory.resolve("zk-ca.pem"), SecretsFormat.pem(operator.certificate()));
    int plainPort = freePort();
    int securePort = freePort();
    Process server = startZooKeeper(operator, plainPort, securePort);
    try {
      String secure = "--coordinators=127.0.0.1:" + securePort;
      String ours = "--secrets=" + secrets;
      assertThat(tessera(0, "init", secure, ours, "--coordinator-ca", operatorCa, "--timeout=2m"))
          .contains("is ready");
      tessera(1, "init", secure, ours, "--coordinator-ca", ca, "--timeout=2s");
      // Its certificate names the address, and not this name.
      String byName = "--coordinators=localhost:" + securePort;
      tessera(1, "init", byName, ours, "--coordinator-ca", operatorCa, "--timeout=2s");

      var neighbour = new ZooKeeper("127.0.0.1:" + plainPort, 30_000, _ -> {});
      try {
        assertThat(neighbour.getChildren("/", false)).contains("tessera");
        assertThatThrownBy(() -> neighbour.getData("/tessera/record", false, null))
            .isInstanceOf(KeeperException.NoAuthException.class);
        assertThatThrownBy(() -> neighbour.delete("/tessera/record", -1))
            .isInstanceOf(KeeperException.NoAuthException.class);
      } finally {
        neighbour.close();
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void turningOnSecretsClosesTheRecordOnAnExistingEnsemble() throws Exception {
    Authority operator = Certificates.newAuthority();
    Path operatorCa =
        Files.writeString(
            directory.resolve("zk-ca.pem"), SecretsFormat.pem(operator.certificate()));
    int plainPort = freePort();
    int securePort = freePort();
    Process server = startZooKeeper(operator, plainPort, securePort);
    var neighbour = new ZooKeeper("127.0.0.1:" + plainPort, 30_000, _ -> {});
    Process node = null;
    try {
      tessera(0, "init", "--coordinators=127.0.0.1:" + plainPort, "--timeout=2m");
      node =
          Launcher.start(
              "node",
              "--name=a",
              "--data",
              directory.resolve("a"),
              "--http=127.0.0.1:" + freePort(),
              "--peer=127.0.0.1:" + freePort(),
              "--coordinators=127.0.0.1:" + securePort,
              "--secrets",
              secrets,
              "--coordinator-ca",
              operatorCa);
      for (String path : List.of("/tessera", "/tessera/record")) {
        Eventually.holds(
            () ->
                assertThatThrownBy(() -> neighbour.getData(path, false, null))
                    .isInstanceOf(KeeperException.NoAuthException.class));
      }
    } finally {
      if (node != null) {
        node.destroyForcibly().waitFor();
      }
      neighbour.close();
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void aNewAuthorityTakesOverTheRecordOnAnExistingEnsemble() throws Exception {
    Path next = directory.resolve("next");
    tessera(0, "secrets", "create", next);
    Files.writeString(ca, Files.readString(ca) + tessera(0, "secrets", "ca", next));
    Authority operator = Certificates.newAuthority();
    Path operatorCa =
        Files.writeString(
            directory.resolve("zk-ca.pem"), SecretsFormat.pem(operator.certificate()));
    int securePort = freePort();
    List<Process> running =
        new ArrayList<>(List.of(startZooKeeper(operator, freePort(), securePort)));
    String ensemble = "--coordinators=127.0.0.1:" + securePort;
    String signer = "--coordinator-ca=" + operatorCa;
    try {
      tessera(0, "init", ensemble, signer, "--secrets", secrets, "--timeout=2m");
      for (Path file : List.of(secrets, next)) {
        String http = "";
        for (String name : List.of("a", "b", "c")) {
          http = "127.0.0.1:" + freePort();
          running.add(
              Launcher.command(
                      "node",
                      "--name=" + name,
                      "--data=" + directory.resolve(name),
                      "--http=" + http,
                      "--peer=127.0.0.1:" + freePort(),
                      "--secrets=" + file,
                      ensemble,
                      signer)
                  .redirectOutput(directory.resolve(name + ".log").toFile())
                  .start());
        }
        tessera(0, "status", "--to", http, "--secrets", file, "--wait=100s");
        running.stream().skip(1).forEach(Process::destroy);
        while (running.size() > 1) {
          running.removeLast().waitFor();
        }
      }
      assertThat(tessera(1, "init", ensemble, signer, "--secrets", secrets)).contains("NOAUTH");
    } finally {
      for (Process process : running) {
        process.destroyForcibly().waitFor();
      }
    }
  }

  /** ZooKeeper's own server, set up as its manual says, trusting the cluster's certificate. */
  private Process startZooKeeper(Authority operator, int plainPort, int securePort)
      throws IOException {
    Certificates.Issued issued = Certificates.issue(operator, List.of("127.0.0.1"));
    Path identity =
        Files.write(
            directory.resolve("zk.pem"),
            List.of(
                SecretsFormat.pem(issued.certificate()),
                "-----BEGIN PRIVATE KEY-----",
                Base64.getMimeEncoder().encodeToString(issued.key().getEncoded()),
                "-----END PRIVATE KEY-----"));
    Path config =
        Files.write(
            directory.resolve("zoo.cfg"),
            List.of(
                "dataDir=" + directory.resolve("zk"),
                "admin.enableServer=false",
                "clientPortAddress=127.0.0.1",
                "clientPort=" + plainPort,
                "secureClientPortAddress=127.0.0.1",
                "secureClientPort=" + securePort,
                "serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory",
                "ssl.keyStore.location=" + identity,
                "ssl.trustStore.location=" + ca));
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx128m",
            "-cp",
            "../cli/target/lib/*",
            "org.apache.zookeeper.server.ZooKeeperServerMain",
            config.toString())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("zk.log").toFile())
        .start();
  }

  private NodeClient clientOf(String address, String keyName) throws Exception {
    String key = tessera(0, "secrets", "key", secrets, keyName).strip();
    return new NodeClient(address, Duration.ofMinutes(1), Credentials.of(key, ca));
  }

  private static String answerTo(String words, SSLContext tls, int port) throws IOException {
    try (var socket =
        (SSLSocket) tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
      return answerTo(words, socket);
    }
  }

  /** Empty if the server hangs up. A server that says nothing and stays fails the test. */
  private static String answerTo(String words, Socket socket) throws IOException {
    socket.setSoTimeout(30_000);
    try {
      socket.getOutputStream().write(words.getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (SocketException | SSLException refused) {
      return "";
    }
  }

  private static int portOf(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1));
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
