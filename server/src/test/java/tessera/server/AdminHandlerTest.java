package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Role;
import tessera.cluster.api.ServerHealth;

class AdminHandlerTest extends ServerFixture {
  @Test
  void statusHasEveryFigure() throws IOException {
    String expected =
        """
        {"cluster_id":"77","name":"n1","role":"standby","epoch":3,"serving":true,"snapshot":1042,
         "oldest_snapshot":1000,"lag_ms":12,"listings":5,"segments":6,"merges":7,
         "disk_bytes":8000,"pinned_bytes":900,"free_disk_bytes":70000,"short_of_disk":false,
         "version_bytes":400,"version_floor":12,"partition":0,"partitions":1}
        """;
    assertThat(ok(client.status())).isEqualTo(json(expected));
    service.lagMillis = OptionalLong.empty();
    assertThat(ok(client.status()).get("lag_ms").isNull()).isTrue();
  }

  @Test
  void theClusterListsItsNodes() throws IOException {
    String expected =
        """
        {"cluster_id":"77","epoch":3,"primary":"n0","can_fail_over":false,"waiting_for":["n2"],
         "can_lose_nodes":2,"can_lose_zone":true,
         "cannot_fail_over_because":"of reasons","listings":5,"partitions":1,
         "groups":[{"partition":0,"leader":"n0","epoch":3,"listings":5}],
         "coordinators":[{"address":"c:1","up":true},{"address":"c:2","up":false}],
         "formats":{"wire":1,"log":2,"segment":3,"analysis":4},"nodes":[
          {"name":"n0","role":"primary","http":"127.0.0.1:1","serving":true,"parent":null,
           "partition":0,"ready":true,"missing":false,"last_heard_ms":0,
           "lag_ms":3,"trouble":null,"reads":{"oldest":{"wire":1,"log":1,"segment":1,"analysis":1},
                                   "newest":{"wire":1,"log":2,"segment":3,"analysis":5}}},
          {"name":"n1","role":"replica","http":"127.0.0.1:2","serving":false,"parent":"n0",
           "partition":0,"ready":false,"missing":true,"last_heard_ms":90000,
           "lag_ms":null,"trouble":"needs a sound copy of keys-3-9","reads":null}]}
        """;
    assertThat(ok(client.cluster())).isEqualTo(json(expected));
  }

  @Test
  void storageListsSegmentsAndPins() throws IOException {
    String expected =
        """
        {"index_memory_bytes":4096,"index_memory_limit_bytes":9000,
         "index_memory_use_bytes":{"segments":2048,"tables":1024,"journals":512,"merges":256,
           "old_snapshots":128,"listings":3000,"listing_cache":96,"block_cache":32},
         "segments":[{"name":"segment-3-1","listings":5,"deleted":2,"bytes":700,"loaded":false,
                      "merging":true}],
         "pins":[{"snapshot":1000,"age_ms":2000,"bytes":900,"readers":1}]}
        """;
    assertThat(ok(client.send("GET", "/v1/storage", ""))).isEqualTo(json(expected));
  }

  @Test
  void aNodeIsReadyOnlyWhileItServes() throws IOException {
    ok(client.ready());
    service.serving = false;
    assertProblem(client.ready(), 503, "lagging", "");
    ok(call("GET /health/live", ""));
  }

  @Test
  void aNodeThatHasLeftTheRotationIsNotReadyButAnswers() throws IOException {
    service.unready = "is falling behind";
    assertProblem(client.ready(), 503, "lagging", "falling behind");
    ok(client.search(""));
    assertThat(service.serverHealth.reads()).isEqualTo(new ServerHealth.Reads(1, 0));
  }

  @Test
  void aHandoverMayNameItsSuccessor() throws IOException {
    assertThat(ok(client.handOver("n2"))).isEqualTo(json("{\"primary\":\"n2\"}"));
    assertThat(ok(client.handOver(null))).isEqualTo(json("{\"primary\":\"either\"}"));
    assertInvalid(call("POST /v1/cluster/handover", "{\"to\":\"n2\"}"), "to");
  }

  @Test
  void aRemovalNamesItsNode() throws IOException {
    assertThat(ok(client.remove("n2"))).isEqualTo(json("{\"removed\":\"n2\"}"));
    assertInvalid(call("POST /v1/cluster/remove", ""), "name");
    assertInvalid(client.removeCluster("west"), "cluster: must be");
    assertInvalid(
        call("POST /v1/cluster/promote", "{\"give_up\":\"7\"}"), "needs accept_data_loss");
  }

  @Test
  void onlyThePrimaryReportsOnTheWholeCluster() throws IOException {
    assertThat(client.metrics().text())
        .contains("tessera_coordinators_reachable 1.0")
        .doesNotContain("tessera_node_missing");
    service.role = Role.PRIMARY;
    assertThat(client.metrics().text().lines())
        .contains(
            "tessera_can_fail_over 0.0",
            "tessera_can_lose_nodes 2.0",
            "tessera_can_lose_zone 1.0",
            "tessera_node_missing{node=\"n0\"} 0.0",
            "tessera_node_missing{node=\"n1\"} 1.0",
            "tessera_coordinator_up{coordinator=\"c:1\"} 1.0",
            "tessera_coordinator_up{coordinator=\"c:2\"} 0.0");
  }

  @Test
  void aRecoveryNeedsConsent() throws IOException {
    assertInvalid(call("POST /v1/cluster/recover", ""), "accept_data_loss");
    assertInvalid(call("POST /v1/cluster/recover", "{\"accept_data_loss\":\"true\"}"), "accept");
    assertThat(ok(client.recover())).isEqualTo(json("{\"primary\":\"survivor\"}"));
  }

  @Test
  void metricsCountRequestsAndShowTheStatus() throws IOException {
    ok(client.search(""));
    ok(client.search(""));
    client.get("nothing");
    call("GET /no/such/path", "");
    assertThat(client.metrics().text().lines())
        .contains(
            "tessera_requests_total{code=\"ok\",route=\"search\"} 2.0",
            "tessera_requests_total{code=\"not_found\",route=\"get\"} 1.0",
            "tessera_requests_total{code=\"not_found\",route=\"unknown\"} 1.0",
            "tessera_request_seconds_bucket{route=\"search\",le=\"+Inf\"} 2",
            "tessera_role{role=\"standby\"} 1.0",
            "tessera_lag_seconds 0.012",
            "tessera_merges_total 7.0",
            "tessera_written_bytes_total 300.0",
            "tessera_peer_received_bytes_total 40.0",
            "tessera_version_bytes 400.0",
            "tessera_pinned_bytes 900.0")
        .anyMatch(line -> line.startsWith("process_cpu_seconds_total "));
  }
}
