package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.store.id.Token;
import tools.jackson.databind.JsonNode;

/** Walks through the HTTP API, with expected answers written out. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ApiContractIT extends InBothLayouts {
  @Override
  int replicas() {
    return partitions == 1 ? 4 : 2;
  }

  @Override
  ClusterLimits limits() {
    return Testbed.limits(5, 300, 0);
  }

  @Test
  void aGuardCountsAllPartitionsAndADryRunChangesNothing() throws Exception {
    write(
        IntStream.range(0, 12)
            .mapToObj("{'put':{'id':'guarded-%d','seller':'guarded'}}"::formatted)
            .collect(joining("\n")));
    String delete =
        "{'delete':{'id':'unguarded'}}\n{'delete_where':{'seller':'guarded'},'at_most':%s}";
    for (String target : List.of("/v1/writes", "/v1/writes?dry_run=true")) {
      Reply refusal = send("POST", target, delete.replace("%s", "11"));
      assertProblem(refusal, 412, "precondition_failed");
      assertThat(refusal.detail()).startsWith("line 2: selects 12 listings");
      assertProblem(send("POST", target, delete.replace("%s", "null")), 400, "invalid_request");
    }
    String enough = delete.replace("%s", "12");
    for (String unclear : List.of("dry_run", "dry_run=", "dry_run=1")) {
      assertProblem(send("POST", "/v1/writes?" + unclear, enough), 400, "invalid_request");
    }

    JsonNode preview = ok(send("POST", "/v1/writes?dry_run=true&invalid=skip", enough + "\n{}"));
    JsonNode written = write(enough);

    assertThat(preview.required("dry_run").asBoolean()).isTrue();
    assertThat(preview.at("/rejected/0/line").asInt()).isEqualTo(3);
    assertThat(written.required("seq").asLong()).isEqualTo(preview.required("seq").asLong() + 1);
    for (JsonNode answer : List.of(preview, written)) {
      assertThat(answer.get("matched")).isEqualTo(json("[12]"));
      assertThat(answer.get("missing")).isEqualTo(json("['unguarded']"));
    }
  }

  @Test
  void anyNodeTakesAWriteAndEveryNodeHonoursItsToken() throws IOException {
    long seq = write("{'delete':{'id':'none'}}").get("seq").longValue();
    for (NodeClient writer : nodes) {
      JsonNode saved = ok(writer.write(quoted("{'put':{'id':'t1','stock':" + ++seq + "}}")));
      assertThat(saved.get("seq").longValue()).isEqualTo(seq);
      for (NodeClient reader : nodes) {
        JsonNode read = ok(getAfter(reader, "t1", saved));
        assertThat(read.get("snapshot").longValue()).isEqualTo(seq);
        assertThat(read.at("/listing/stock").longValue()).isEqualTo(seq);
      }
    }
  }

  @Test
  void anUpdateChangesOnlyTheFieldsInWhichItIsNewer() throws Exception {
    JsonNode saved =
        write(
            """
            {'version':1,'put':{'id':'v1','price':1,'stock':1}}
            {'patch':{'id':'v1','stock':3},'version':3}
            {'patch':{'id':'v1','price':2,'stock':2},'version':2}
            {'delete':{'id':'v2'},'version':9223372036854775807}
            {'put':{'id':'v2'},'version':4}
            """);

    assertThat(saved.get("stale")).isEqualTo(json("['v2']"));
    assertThat(ok(getAfter(nodes.getLast(), "v1", saved)).get("listing"))
        .isEqualTo(json("{'id':'v1','price':2,'stock':3}"));
    assertThat(ok(send("DELETE", "/v1/listings/v1?id=v1&version=1", "")).get("stale"))
        .isEqualTo(json("['v1']"));
    assertProblem(send("DELETE", "/v1/listings/v1?id=v1&version=", ""), 400, "invalid_request");
    assertThat(ok(send("DELETE", "/v1/listings?id=v1", "")).has("stale")).isFalse();
  }

  @Test
  void aBatchIsAppliedInOrderAndValuesComeBackAsGiven() throws IOException {
    JsonNode saved =
        write(
            """
            {'patch':{'id':'o1','stock':1}}
            {'put':{'id':'o1','title':'Kettle','description':'Old','sku':123456789012345678901234}}
            {'patch':{'id':'o1','price':17.50,'description':null}}
            {'put':{'id':7002}}
            {'delete':{'id':'7002'}}
            {'patch':{'id':'7002','stock':1}}
            """);
    assertThat(saved.get("missing")).isEqualTo(json("['o1','7002']"));
    assertThat(ok(getAfter(nodes.getLast(), "o1", saved)).get("listing"))
        .isEqualTo(
            json("{'id':'o1','title':'Kettle','price':17.50,'sku':123456789012345678901234}"));
    Reply absent = getAfter(nodes.getLast(), "7002", saved);
    assertProblem(absent, 404, "not_found");
    assertThat(absent.json().get("snapshot")).isEqualTo(saved.get("seq"));
  }

  @Test
  void aRefusedBatchChangesNothingAndTakesNoSeq() throws IOException {
    long before = write("{'delete':{'id':'none'}}").get("seq").longValue();
    String valid = quoted("{'put':{'id':'r1'}}\n");
    for (NodeClient node : nodes) {
      Reply refused = node.write(valid + quoted("{'put':{'id':'r2','price':'cheap'}}"));
      assertProblem(refused, 400, "invalid_request");
      assertThat(refused.detail()).contains("line 2", "price");
      assertProblem(node.write(valid.repeat(10_001)), 413, "too_large");
      assertProblem(node.write(valid + " ".repeat(32 << 20)), 413, "too_large");
      String large = quoted("{'put':{'id':'r2','note':'" + "x".repeat(1 << 20) + "'}}");
      assertProblem(node.write(valid + large), 413, "too_large");
    }
    JsonNode after = write("{'delete':{'id':'r1'}}");
    assertThat(after.get("seq").longValue()).isEqualTo(before + 1);
    assertThat(after.get("missing")).isEqualTo(json("['r1']"));
  }

  @Test
  void theLargestBatchPassesThroughAReplica() throws IOException {
    String note = "x".repeat(3300);
    String batch =
        IntStream.range(0, 10_000)
            .mapToObj(n -> "{\"put\":{\"id\":\"big" + n + "\",\"note\":\"" + note + "\"}}\n")
            .collect(joining());
    NodeClient replica = outsider();
    JsonNode saved = ok(replica.write(batch + " ".repeat((32 << 20) - batch.length())));
    assertThat(ok(getAfter(replica, "big9999", saved)).at("/listing/note").stringValue())
        .isEqualTo(note);
  }

  @Test
  void aKeyMakesARepeatHarmless() throws IOException {
    byte[] batch = quoted("{'put':{'id':'k1','stock':1}}\n{'delete':{'id':'k2'}}").getBytes(UTF_8);
    JsonNode first = ok(nodes.getFirst().write(batch, "once"));
    write("{'patch':{'id':'k1','stock':2}}\n{'put':{'id':'k2'}}");
    for (NodeClient node : nodes) {
      assertThat(ok(node.write(batch, "once"))).isEqualTo(first);
      byte[] other = quoted("{'put':{'id':'k1'}}").getBytes(UTF_8);
      assertProblem(node.write(other, "once"), 422, "key_reused");
      assertThat(search(node, "'filter':{'id':['k1','k2']}," + FRESH).get("hits"))
          .isEqualTo(json("[{'id':'k1','stock':2},{'id':'k2'}]"));
    }
  }

  @Test
  void oneListingIsABatchOfOne() throws Exception {
    String id = "shop/ü+1 %";
    String path = "/v1/listings/shop%2F%C3%BC+1%20%25?id=shop/%C3%BC%2B1+%25";
    ok(send("PUT", path, "{'title':'Mug','stock':1}"));
    JsonNode patched = ok(send("PATCH", path, "{'stock':2}"));
    assertThat(ok(getAfter(nodes.getFirst(), id, patched)).get("listing"))
        .isEqualTo(json("{'id':'" + id + "','title':'Mug','stock':2}"));
    assertThat(ok(send("DELETE", path, "")).get("missing")).isEmpty();
    assertThat(ok(send("PATCH", path, "{'stock':3}")).at("/missing/0").stringValue()).isEqualTo(id);
  }

  @Test
  void aSearchGivesOneAnswerEverywhere() throws Exception {
    write(
        """
        {'put':{'id':'s1','title':'Red kettles','brand':'Acme','seller':'s','price':19.99}}
        {'put':{'id':'s2','title':'Kettle','description':'Red','seller':'s','price':10,'popularity':9}}
        {'put':{'id':'s3','title':'RED KETTLE','brand':'Acme','seller':'s','price':12,'popularity':1}}
        {'put':{'id':'s4','title':'Red kettle','seller':'s','price':50}}
        {'put':{'id':'s5','title':'Red kettle','seller':'s','price':20,'condition':'used'}}
        """);
    String request =
        """
        'q':'red kettle','filter':{'seller':'s','price':{'gte':10,'lt':50}},
        'exclude':{'condition':'used'},'fields':['price'],'facets':['brand'],
        """;
    JsonNode answer = search(nodes.getFirst(), request + FRESH);
    assertThat(answer.get("hits"))
        .isEqualTo(
            json("[{'id':'s3','price':12},{'id':'s1','price':19.99},{'id':'s2','price':10}]"));
    assertThat(answer.get("total")).isEqualTo(json("{'value':3,'exact':true}"));
    assertThat(answer.get("facets")).isEqualTo(json("{'brand':[{'value':'Acme','count':2}]}"));
    assertThat(answer.has("next")).isFalse();

    write("{'delete':{'id':'s3'}}");
    String at = "'wait_ms':20000,'at':" + answer.get("snapshot");
    for (NodeClient node : nodes) {
      assertThat(search(node, request + at)).isEqualTo(answer);
    }
    JsonNode simple =
        ok(
            send(
                "GET",
                "/v1/search?q=red+kettle&sort=price:desc&count_up_to=2&fresh=true&wait_ms=20000",
                ""));
    assertThat(ids(simple)).containsExactly("s4", "s5", "s1", "s2");
    assertThat(simple.get("total")).isEqualTo(json("{'value':2,'exact':false}"));
  }

  @Test
  void pagesKeepToOneSnapshotAcrossNodes() throws IOException {
    List<String> expected = stock("pages", 7);
    String request = "'filter':{'seller':'pages'},'limit':2," + FRESH;
    JsonNode page = search(nodes.getFirst(), request);
    String second = request + ",'after':" + page.get("next");
    write("{'delete':{'id':'pages2'}}");
    List<String> seen = new ArrayList<>(ids(page));
    for (int n = 1; page.has("next"); n++) {
      page = search(nodes.get(n % nodes.size()), request + ",'after':" + page.get("next"));
      seen.addAll(ids(page));
    }
    assertThat(seen).isEqualTo(expected);
    assertThat(ids(search(nodes.getLast(), second + ",'newest':true")))
        .containsExactly("pages3", "pages4");
  }

  @Test
  void anExportResumesAndDividesAmongNodes() throws IOException {
    List<String> expected = stock("export", 2500);
    String request = "'filter':{'seller':'export'},'wait_ms':20000";
    List<JsonNode> whole = export(nodes.getFirst(), request + ",'fresh':true");
    assertThat(listed(whole)).isEqualTo(expected);

    write("{'delete':{'id':'export2000'}}");
    String after = ",'fresh':true,'after':" + whole.get(1001).get("cursor");
    List<JsonNode> rest = export(nodes.getLast(), request + after);
    assertThat(rest.getFirst()).isEqualTo(whole.getFirst());
    assertThat(listed(rest)).isEqualTo(expected.subList(1000, 2500));

    List<String> parts = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      String part =
          ",'part':[%d,%d],'at':%s".formatted(i, nodes.size(), rest.getFirst().get("snapshot"));
      parts.addAll(listed(export(nodes.get(i), request + part)));
    }
    assertThat(parts).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aSnapshotThatCannotBeHadIsRefused() throws Exception {
    NodeClient node = nodes.getLast();
    stock("old", 2);
    JsonNode old = search(node, "'limit':1," + FRESH);
    long seq = old.get("snapshot").longValue();
    assertProblem(node.get("old0", Map.of("at", seq + 100)), 503, "too_stale");
    Token own = Token.parse(old.get("token").stringValue());
    String foreign = new Token(own.clusterId() + 1, own.epoch(), own.seq()).encode();
    assertProblem(node.get("old0", Map.of("token", foreign)), 400, "invalid_request");

    write("{'delete':{'id':'old0'}}");
    Await.until("a reclaim", PATIENCE, () -> status(node).get("oldest_snapshot").longValue() > seq);
    assertProblem(node.get("old0", Map.of("at", seq)), 410, "snapshot_expired");
    String nextPage = quoted("{'limit':1,'after':" + old.get("next") + "}");
    assertProblem(node.search(nextPage), 410, "snapshot_expired");
    assertProblem(getAfter(node, "old0", old), 404, "not_found");
  }

  @Test
  void everyNodeDescribesItselfAndTheCluster() throws Exception {
    for (NodeClient node : nodes) {
      Eventually.holds(() -> ok(node.ready()));
      assertThat(status(node).propertyNames())
          .containsExactlyInAnyOrderElementsOf(
              List.of(
                  ("cluster_id name role epoch serving snapshot oldest_snapshot lag_ms listings segments"
                          + " merges disk_bytes pinned_bytes free_disk_bytes short_of_disk"
                          + " version_bytes version_floor partition partitions")
                      .split(" ", -1)));
      Eventually.holds(
          () -> {
            JsonNode all = ok(node.cluster());
            assertThat(all.get("primary")).isEqualTo(status(nodeThatIs("primary")).get("name"));
            assertThat(all.get("can_fail_over").booleanValue()).isTrue();
            assertThat(all.get("waiting_for")).isEmpty();
            assertThat(all.findValuesAsString("role")).containsExactlyInAnyOrderElementsOf(roles());
            assertThat(all.findValuesAsString("http"))
                .containsExactlyInAnyOrderElementsOf(
                    nodes.stream().map(NodeClient::address).toList());
          });
      assertThat(node.metrics().text()).contains("tessera_serving 1.0", "route=\"cluster\"");
    }
    assertProblem(nodes.getFirst().recover(), 400, "invalid_request");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void keysTokensAndTheOrderOfSeqsOutliveAHandover() throws IOException {
    byte[] batch = quoted("{'put':{'id':'h1'}}").getBytes(UTF_8);
    JsonNode first = ok(nodes.getFirst().write(batch, "before"));
    JsonNode successor = status(nodeThatIs("standby")).get("name");

    JsonNode handed = ok(outsider().handOver(successor.stringValue()));
    assertThat(handed.get("primary")).isEqualTo(successor);
    for (NodeClient node : nodes) {
      assertThat(ok(node.write(batch, "before"))).isEqualTo(first);
      ok(getAfter(node, "h1", first));
    }
    assertThat(write("{'delete':{'id':'h1'}}").get("seq").longValue())
        .isEqualTo(first.get("seq").longValue() + 1);
  }

  /** Puts listings of one seller, and gives their ids in rank order. */
  private List<String> stock(String seller, int count) throws IOException {
    write(
        IntStream.range(0, count)
            .mapToObj(
                n ->
                    "{'put':{'id':'%s%d','seller':'%s','popularity':%d}}"
                        .formatted(seller, n, seller, -n))
            .collect(joining("\n")));
    return IntStream.range(0, count).mapToObj(n -> seller + n).toList();
  }

  private List<String> roles() {
    return partitions == 1
        ? List.of("primary", "standby", "standby", "standby", "replica")
        : Stream.of(nCopies(1, "primary"), nCopies(3, "builder"), nCopies(8, "standby"))
            .flatMap(List::stream)
            .toList();
  }

  /** A node that is neither the primary nor one of its standbys. */
  private NodeClient outsider() {
    return nodeThatIs(partitions == 1 ? "replica" : "builder");
  }

  private NodeClient nodeThatIs(String role) {
    return nodes.stream()
        .filter(node -> status(node).get("role").stringValue().equals(role))
        .findFirst()
        .orElseThrow();
  }
}
