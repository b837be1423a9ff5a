package tessera.bench.faults;

import java.io.IOException;
import java.util.List;
import tessera.bench.cluster.LocalProcess;

/**
 * Drops and delays the packets between servers, so that TCP sees what it would on a real network.
 * All share one address, so each runs under a group id of its own, which marks the connections that
 * it opens. Clients' connections carry no mark and are left alone: a node that is cut off from the
 * cluster can still give them a wrong answer.
 */
final class Links {
  private static final int FIRST_GROUP_ID = 61_000;
  private static final String TABLE = "ip tessera";

  /** Which of a server's packets are lost. */
  enum Cut {
    EVERYTHING,
    PACKETS_OUT,
    PACKETS_IN,
    CONNECTIONS_OUT,
    CONNECTIONS_IN
  }

  private final Sandbox sandbox;
  private final List<String> names;
  private boolean slowed;

  Links(Sandbox sandbox, List<LocalProcess> servers) throws IOException, InterruptedException {
    this.sandbox = sandbox;
    names = servers.stream().map(LocalProcess::name).toList();
    nft("add table " + TABLE);
    nft("add chain " + TABLE + " marks { type filter hook output priority 0; }");
    nft("add chain " + TABLE + " delays { type filter hook output priority 1; }");
    // A packet that is dropped on its way out would give the sender an error.
    nft("add chain " + TABLE + " drops { type filter hook input priority 0; }");
    for (LocalProcess server : servers) {
      int group = groupId(server);
      addRules("marks", List.of("ct state new meta skgid " + group), "ct mark set " + group);
    }
  }

  /** What to start the server behind. */
  List<String> wrapper(LocalProcess server) {
    return List.of("setpriv", "--regid=" + groupId(server), "--clear-groups");
  }

  void cut(LocalProcess server, Cut cut) throws IOException, InterruptedException {
    addRules("drops", matches(server, cut), "counter drop");
  }

  /** Makes all that the server sends and receives share one narrow pipe, with a long queue. */
  void slow(LocalProcess server, int kbitPerSecond) throws IOException, InterruptedException {
    slowed = true;
    sandbox.run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb");
    String rate = kbitPerSecond + "kbit";
    sandbox.run(
        "tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", rate);
    addRules("delays", matches(server, Cut.EVERYTHING), "meta priority set 0x10001");
  }

  long packetsDropped() throws IOException, InterruptedException {
    return Shell.sumAfter("packets", nft("list chain " + TABLE + " drops"));
  }

  long packetsDelayed() throws IOException, InterruptedException {
    return Shell.sumAfter("overlimits", sandbox.run("tc", "-s", "class", "show", "dev", "lo"));
  }

  void repair() throws IOException, InterruptedException {
    nft("flush chain " + TABLE + " drops; flush chain " + TABLE + " delays");
    if (slowed) {
      sandbox.run("tc", "qdisc", "del", "dev", "lo", "root");
      slowed = false;
    }
  }

  private List<String> matches(LocalProcess server, Cut cut) {
    String openedBy = "ct mark " + groupId(server);
    String openedTo =
        "meta l4proto tcp ct mark != 0 ct original proto-dst " + Ports.forPeers(server);
    String forth = " ct direction original";
    String back = " ct direction reply";
    return switch (cut) {
      case EVERYTHING -> List.of(openedBy, openedTo);
      case PACKETS_OUT -> List.of(openedBy + forth, openedTo + back);
      case PACKETS_IN -> List.of(openedBy + back, openedTo + forth);
      case CONNECTIONS_OUT -> List.of(openedBy);
      case CONNECTIONS_IN -> List.of(openedTo);
    };
  }

  /** In one call, so that they take effect together. */
  private void addRules(String chain, List<String> matches, String action)
      throws IOException, InterruptedException {
    List<String> rules =
        matches.stream()
            .map(match -> String.join(" ", "add rule", TABLE, chain, match, action))
            .toList();
    nft(String.join("; ", rules));
  }

  private String nft(String commands) throws IOException, InterruptedException {
    return sandbox.run("nft", commands);
  }

  private int groupId(LocalProcess server) {
    return FIRST_GROUP_ID + names.indexOf(server.name());
  }
}
