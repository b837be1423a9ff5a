# Clients

## Java

`tessera:tessera-client` needs Java 17 and Jackson 3's `jackson-databind`, and nothing else. `mvn -pl client -am -DskipTests install`
puts it in your local Maven repository, and its jar is also in the release archive's `lib/`.

```java
record Product(String id, String title, BigDecimal price, int stock) {}

try (Tessera tessera = Tessera.connect("h1:7400", "h2:7400")) {
  tessera.put(new Product("a1", "Red kettle", new BigDecimal("19.99"), 3));
  tessera.patch("a1", Map.of("stock", 2));

  Page page = tessera.search(Query.of("kettle").shopper().where("price", Range.below(50)).facets("brand"));
  List<Product> hits = page.hits(Product.class);

  Optional<Listing> atCheckout = tessera.getFresh("a1");
}
```

Make one `Tessera` and share it among threads. The addresses are any nodes', or a load balancer's, and it finds the rest. A listing is a
record, a bean, a `Map` or a `JsonNode`. `Query` has a method for each member of a [search](search.md).

A client keeps to the cluster that its addresses belong to when it connects, and `connect` throws if they belong to several. It takes no answer from a node of another, and
[such a node refuses its requests](api.md). A refusal from a listed address counts only once that address has shown that it is of this cluster. So it works through a tunnel, and after a [restore](backup.md#restoring) or `recover --new-cluster` it must connect again.

- In a `patch`, a null member of a record or a bean leaves its field alone. A null in a `Map` or a `JsonNode` removes the field, as
  `Operation.remove(id, fields)` does. A primitive member always has a value, so declare a patch's members as `Integer` and the like.
- A query has one sort and one `part`, and names a field once in `where`. A second throws `IllegalArgumentException`. `fields` and `facets` add up.
- `where(Filter)` takes nested filters, such as `Filter.or(Filter.where("free_shipping", true), Filter.not(Filter.exists("brand")))`. These add up.
- `descending("stock").thenAscending("price")` sorts by several keys. `getAll(ids)` gives those listings that exist, in the order asked.
- `byRelevance()`, `boost`, `pin`, `highlight` and `explain` [steer and show the ranking](ranking.md). A `Page` has their answers.
- `search(List.of(hits, sidebar, related))` sends up to 32 queries in [one request](api.md#several-searches), and gives a page for each, all from one
  snapshot. A `fresh()`, an `at` or a cursor in any of them holds for all. So a `fresh()` query cannot go with another's `at` or cursor, unless that is `newest()`.

`page.facet("brand")` gives a facet's counts, which cover every match only if `page.facetTotal("brand").exact()`.

| `Tessera.builder(addresses)` | default | |
| --- | --- | --- |
| `credentials(Credentials.of(key, Path.of("ca.pem")))` | none | For a cluster with [secrets](security.md#clients). |
| `readTimeout` | 15 s | For a read with all its tries, and for an export to resume. |
| `writeTimeout` | 60 s | For a batch with all its tries. At most 5 minutes. |
| `hedgeAfter` | 100 ms | How long a node may be silent before a read is also sent to another. |

### Sessions

A `Tessera`'s reads see its own writes, on whichever node. A `Session` does that for one user, and its reads also never go back in
time. It holds only a token, which can travel in a cookie:

```java
Session seller = tessera.session();
seller.patch("a1", Map.of("price", new BigDecimal("17.50")));
String cookie = seller.token().orElseThrow();

tessera.session(cookie).get("a1");   // in any process: sees the new price
```

### Sellers' operations

```java
tessera.write(List.of(Operation.add("a1", "stock", -1).onlyIf(Filter.where("stock", Range.above(0)))));
long closed = tessera.write(List.of(Operation.deleteWhere(Filter.where("seller", "s42")))).matched().get(0);
```

A [precondition](conditional-writes.md) that fails throws `RefusedException` with the code `precondition_failed`. In a `Writer` it fails alone, as an
invalid operation does. A `Writer` does not take `deleteWhere` or `patchWhere`, since it keeps order by id.

### Many writes

`write(operations)` is one batch, which becomes visible at once. A `Writer` gathers a stream into batches, and blocks while the cluster is behind.

```java
try (Writer writer = tessera.writer(Writer.Options.DEFAULT.batchesInFlight(8))) {
  products.forEach(writer::put);
}   // returns when all are durable, or throws why some are not
```

With one batch in flight, the default, all operations keep their order; with more, each listing's do, and fewer are used while batches are slow. An invalid operation fails alone, and
unless you give `onInvalid` it is thrown by the next `flush`, by that of the thread that added it, and by `close` in a thread that has heard of none. Any other failure stops the writer, and every later call throws, `close` too.

### Exports

```java
try (ExportStream export = tessera.export(Query.all().where("seller", "s42"))) {
  for (Listing listing : export) { ... }
}
```

It gives every match of one snapshot once, in rank order, or throws. If its node dies or stalls, it goes on from another. To share one among
threads, give each `Query.all().at(token).part(i, n)` with the same `tessera.snapshotToken()`. It can also carry
[versions and deletes](versions.md#exports).

### Failures

| a node that | the client |
| --- | --- |
| refuses, or cannot be reached | Tries another at once, and backs off after three. It keeps away from a node that is dead, lagging or [out of the rotation](replication.md#leaving-the-rotation) until that is ready again. |
| is silent | Sends a read to a second node after `hedgeAfter`, and a write after 2 s. It takes the first answer. An answer that is arriving is no silence, and a large batch waits 20 s for a node that passes a health check. A balancer is asked up to three times at once, and again before any listed address that has never answered. While it answers other reads, a read through it counts as slow, not silent, for ten times `hedgeAfter`. |
| is slow | Sends a read to a second node too once it has taken three times the recent median, and at least 10 ms. It does that for one read in 20 at most, with up to 50 saved up. It sends the node fewer reads, and asks whether it is ready. The primary gets fewer anyway. |

Every try of a batch has the same idempotency key, so it is applied once. What is left is thrown, unchecked:

| exception | means | a write was |
| --- | --- | --- |
| `RefusedException` | Another try would be refused too. `code()` is the [error's](api.md#errors). A refusal that leaves an earlier try in doubt is thrown as `OutcomeUnknownException`. | not applied |
| `UnavailableException` | No node served it in time. | not applied |
| `OutcomeUnknownException` | Time ran out, or the thread was interrupted, after a try that may have arrived. Within ten minutes, `repeat()` sends it again, and `settle(key)` finds out without sending it. | perhaps applied |

The client [settles](api.md#settling-a-write) such a write before the next one of any thread, so it cannot land on top of that. If it had not been applied,
a later repeat throws `RefusedException` with the code `settled`: write it anew if you still want it. After a recovery the outcome may stay unknown. While it cannot be settled, new writes throw `UnavailableException`. On a full disk that ends 5 s after its timeout.
Other threads first wait up to 5 s for a [write by filter](conditional-writes.md#cost) to be repeated, and pass it while it is.

The cluster may forget a key after ten minutes. So if it finds no write, `settle` throws `OutcomeUnknownException` unless the key is known to be younger. For your own keys, call `settle(key, firstTry)`.

`NodeClient` talks to one node and neither repeats nor settles a write by itself. It is for tools and tests.

## Other languages

Every node serves the [HTTP API](api.md) as OpenAPI 3.1 at `/openapi.yaml`. For TypeScript:

    npx openapi-typescript http://localhost:7400/openapi.yaml -o api.d.ts

`OpenApiIT` drives every operation through such a client, and checks the answers against the file. Your own client should put a load
balancer in front, repeat a write [under one key](api.md#repeating-a-write), and take an export as whole only if it ends with `done`.
