package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.LARGE_CATALOGUE;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.client.ExportStream;
import tessera.client.Filter;
import tessera.client.Listing;
import tessera.client.NodeClient;
import tessera.client.Page;
import tessera.client.Query;
import tessera.client.Range;
import tessera.client.Session;
import tessera.client.Tessera;
import tessera.client.Writer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The Java client, which must hide every single failure from its application. */
class ClientIT {
  record Product(String id, String title, String brand, BigDecimal price, Instant created) {}

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private final AtomicBoolean shopping = new AtomicBoolean(true);
  private final AtomicInteger orders = new AtomicInteger();

  @Test
  void anApplicationNoticesNoKilledOrPausedNode() throws Exception {
    try (var cluster = LocalCluster.create(directory, 2, Testbed.limits(5, 300, 0));
        Tessera tessera = connect(cluster)) {
      readsAndWritesTypedListings(tessera);
      sendsSeveralSearchesAtOnce(tessera.session());
      buildsAResultsPage(tessera.session());
      exportsExactlyThroughAPauseAndAKill(cluster, tessera);
      shopsThroughTheLossOfThePrimary(cluster, tessera);
    }
  }

  private static void sendsSeveralSearchesAtOnce(Session session) {
    session.put(Map.of("id", "urn-1", "title", "Samovar"));
    long seq = session.put(Map.of("id", "urn-2", "title", "Samovar")).seq();
    Query first = Query.of("samovar").limit(1);
    List<Page> pages = session.search(List.of(first, Query.of("samovar").limit(0)));
    assertThat(pages).extracting(Page::snapshot).containsExactly(seq, seq);
    assertThat(pages.getLast().total().value()).isEqualTo(2);

    session.delete("urn-1");
    session.delete("urn-2");
    Page second =
        session.search(List.of(first.after(pages.getFirst().next().orElseThrow()))).getFirst();
    assertThat(second.hits()).extracting(Listing::id).containsExactly("urn-2");
  }

  private static void buildsAResultsPage(Session session) {
    session.put(Map.of("id", "j1", "title", "Jug", "seller", "s1", "stock", 1, "price", 9));
    session.put(Map.of("id", "j2", "title", "Jugs", "seller", "s1", "stock", 1, "price", 5));
    session.put(Map.of("id", "j3", "title", "Oak jug", "seller", "s2", "stock", 0, "price", 1));
    Query sorted = Query.of("jug").descending("stock").thenAscending("price").thenBestMatch();
    assertThat(ids(session.search(sorted.offset(1)).hits())).containsExactly("j1", "j3");
    assertThat(ids(session.search(sorted.distinct("seller")).hits())).containsExactly("j2", "j3");
    assertThat(session.search(sorted.distinct("seller").countDistinct()).distinctTotal())
        .isEqualTo(new Page.Total(2, true));
    assertThat(ids(session.getAll(List.of("j3", "none", "j1")))).containsExactly("j3", "j1");
    assertThat(ids(session.search(Query.of("oak jug zebra").shopper()).hits())).startsWith("j3");
    Query scored = Query.of("jug").byRelevance().window(10).weight("rank", 0).withScores();
    Page page =
        session.search(
            scored.boost(Filter.where("price", 5), 100).pin("j3").highlight("title").explain("k2"));
    assertThat(ids(page.hits())).containsExactly("j3", "j2", "j1");
    assertThat(page.scores().getFirst()).isEmpty();
    assertThat(page.scores().get(1))
        .containsEntry("boosts", 100.0)
        .containsEntry("exact_form", 0.0);
    assertThat(page.highlight(0, "title")).containsExactly("Oak <mark>jug</mark>");
    assertThat(page.explanation("k2").exists()).isFalse();
    assertThat(
            session.search(Query.of("oak jug").where("stock", 0).explain("j1")).explanation("j1"))
        .isEqualTo(new Page.Explanation(true, false, List.of("oak"), List.of("stock"), List.of()));
    List.of("j1", "j2", "j3").forEach(session::delete);
  }

  private static List<String> ids(List<Listing> listings) {
    return listings.stream().map(Listing::id).toList();
  }

  private static Tessera connect(LocalCluster cluster) {
    return Tessera.builder(cluster.nodes().getFirst().address().http())
        .readTimeout(PATIENCE)
        .writeTimeout(PATIENCE)
        .connect();
  }

  private static void readsAndWritesTypedListings(Tessera tessera) {
    var kettle =
        new Product("k/1 +é", "Red kettle", "Acme", new BigDecimal("19.90"), Instant.EPOCH);
    tessera.put(kettle);
    tessera.put(Map.of("id", "k2", "title", "Blue kettle", "brand", "Acme", "price", 35));
    assertThat(tessera.getFresh(kettle.id()).map(found -> found.as(Product.class)))
        .contains(kettle);

    Query query = Query.of("kettles").where("price", Range.below(50)).ascending("price").limit(1);
    Page first = tessera.search(query.facets("brand").sidebarFacet("price", Range.above(20)));
    assertThat(first.hits(Product.class)).containsExactly(kettle);
    assertThat(first.total()).isEqualTo(new Page.Total(2, true));
    assertThat(first.facet("brand")).containsExactly(new Page.Bucket("Acme", 2));
    assertThat(first.facet("price")).extracting(Page.Bucket::count).containsExactly(1L);
    Query ticked = query.where("id", "k2").countUpTo(1);
    assertThat(tessera.search(ticked.facets("brand")).facetTotal("brand").exact()).isTrue();
    assertThat(tessera.search(query.countUpTo(1).facets("brand")).facetTotal("brand"))
        .isEqualTo(new Page.Total(1, false));
    assertThat(tessera.search(Query.of("kettel tin blu").prefix().typos().matchMost()).fellBack())
        .isTrue();

    assertThat(tessera.delete("k2").missing()).isEmpty();
    assertThat(tessera.get("k2", Query.all().fields("title", "price"))).isEmpty();
    assertThat(tessera.patch("k2", Map.of("stock", 1)).missing()).containsExactly("k2");
    Page second = tessera.search(query.after(first.next().orElseThrow()));
    assertThat(second.hits()).extracting(Listing::id).containsExactly("k2");
  }

  private static void exportsExactlyThroughAPauseAndAKill(LocalCluster cluster, Tessera tessera)
      throws Exception {
    List<String> ids = IntStream.range(0, LARGE_CATALOGUE).mapToObj("e%06d"::formatted).toList();
    try (Writer writer = tessera.writer(Writer.Options.DEFAULT.batchesInFlight(4))) {
      ids.forEach(id -> writer.put(Map.of("id", id, "tags", "e", "note", id.repeat(150))));
    }
    List<String> exported = new ArrayList<>();
    try (ExportStream export = tessera.export(Query.all().where("tags", "e"))) {
      Iterator<Listing> listings = export.iterator();
      tessera.delete(ids.getLast());
      List<LocalProcess> replicas = cluster.nodes().stream().filter(n -> !isPrimary(n)).toList();
      // One of the two has the export, and passes it to the other.
      for (LocalProcess replica : replicas) {
        replica.pause();
        IntStream.range(0, 20_123).forEach(_ -> exported.add(listings.next().id()));
        replica.resume();
        awaitHealth(cluster);
      }
      replicas.getFirst().kill();
      listings.forEachRemaining(listing -> exported.add(listing.id()));
      replicas.getFirst().start();
    }
    assertThat(exported.equals(ids)).isTrue();
    awaitHealth(cluster);
  }

  private void shopsThroughTheLossOfThePrimary(LocalCluster cluster, Tessera tessera)
      throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      Future<?> shopper = threads.submit(() -> shop(tessera.session()));
      Future<Integer> feed = threads.submit(() -> feed(tessera));
      try {
        LocalProcess paused = primary(cluster);
        awaitOrders(shopper);
        paused.pause();
        awaitOrders(shopper);
        // The writes that wait in its sockets arrive now, and must do nothing.
        paused.resume();
        awaitHealth(cluster);
        primary(cluster).kill();
        awaitOrders(shopper);
      } finally {
        shopping.set(false);
      }
      shopper.get();
      int fed = feed.get();
      assertThat(tessera.search(Query.all().where("tags", "fed").countAll()).total().value())
          .isEqualTo(fed);
      assertThat(tessera.search(Query.all().where("tags", "gone")).hits()).isEmpty();
    }
  }

  /** A delete that was applied twice would find its listing missing. */
  private void shop(Session session) {
    while (shopping.get()) {
      int n = orders.get();
      session.put(Map.of("id", "order", "stock", n));
      assertThat(session.get("order").flatMap(order -> order.number("stock")))
          .contains(BigDecimal.valueOf(n));
      assertThat(session.delete("order").missing()).isEmpty();
      assertThat(session.get("order")).isEmpty();
      orders.incrementAndGet();
    }
  }

  /** Operations that changed places would leave listings with the wrong tag. */
  private int feed(Tessera tessera) throws InterruptedException {
    int fed = 0;
    try (Writer writer = tessera.writer(Writer.Options.DEFAULT.batchesInFlight(3))) {
      for (; shopping.get(); fed++) {
        writer.put(Map.of("id", "f" + fed, "tags", "gone"));
        Thread.sleep(Duration.ofMillis(1));
        writer.patch("f" + fed, Map.of("tags", "fed"));
      }
    }
    return fed;
  }

  private void awaitOrders(Future<?> shopper) throws InterruptedException {
    int goal = orders.get() + 20;
    Await.until("20 orders", PATIENCE, () -> orders.get() >= goal || shopper.isDone());
  }

  private static void awaitHealth(LocalCluster cluster) throws InterruptedException {
    for (LocalProcess node : cluster.nodes()) {
      Await.until(
          node.name() + " to serve in a cluster that can fail over",
          PATIENCE,
          () ->
              ask(node, "/v1/status").path("serving").asBoolean(false)
                  && ask(node, "/v1/cluster").path("can_fail_over").asBoolean(false));
    }
  }

  private static LocalProcess primary(LocalCluster cluster) {
    return cluster.nodes().stream().filter(ClientIT::isPrimary).findAny().orElseThrow();
  }

  private static boolean isPrimary(LocalProcess node) {
    return ask(node, "/v1/status").path("role").asString("").equals("primary");
  }

  private static JsonNode ask(LocalProcess node, String path) {
    try (var client = new NodeClient(node.address().http())) {
      return client.send("GET", path, "").json();
    } catch (IOException starting) {
      return MissingNode.getInstance();
    }
  }
}
