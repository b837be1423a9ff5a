import module java.base;
import module java.net.http;

/**
 * Results pages over HTTP while a cluster takes updates, 7% of them with a new title and vector. See
 * journal/vectors.md. The schema has title, brand, price, stock, popularity and look, of 384 dimensions.
 *
 * <pre>
 * java VectorLoad.java PRIMARY REPLICA DATA LISTINGS STEP...
 *   DATA  a folder with t.txt and q.txt, and v.f32 and q.f32 with 384 floats for each of their lines
 *   STEP  "load", or KIND:UPDATES:SEARCHES:SECONDS, with rates a second and KIND "text" or "hybrid"
 * </pre>
 *
 * Listings beyond the titles repeat them, with noise in the vector. Latency counts from when a request was due.
 */
public class VectorLoad {
  static final int DIMENSIONS = 384, BATCH = 1_000;
  static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static String primary, replica;
  static List<String> titles, queries;
  static List<byte[]> codes, queryCodes;
  static int listings;

  public static void main(String[] args) throws Exception {
    primary = args[0];
    replica = args[1];
    titles = Files.readAllLines(Path.of(args[2], "t.txt"));
    queries = Files.readAllLines(Path.of(args[2], "q.txt"));
    codes = codes(Path.of(args[2], "v.f32"));
    queryCodes = codes(Path.of(args[2], "q.f32"));
    listings = Integer.parseInt(args[3]);
    for (String step : Arrays.asList(args).subList(4, args.length)) {
      String[] parts = step.split(":");
      if (step.equals("load")) {
        load();
      } else {
        run(parts[0], Integer.parseInt(parts[1]), Integer.parseInt(parts[2]), Integer.parseInt(parts[3]));
      }
    }
  }

  static void load() throws Exception {
    long start = System.nanoTime();
    try (var pool = Executors.newFixedThreadPool(12)) {
      for (int first = 0; first < listings; first += BATCH) {
        var ids = IntStream.range(first, Math.min(listings, first + BATCH));
        pool.execute(() -> {
          String lines = ids.mapToObj(id -> put(id, id)).collect(Collectors.joining("\n"));
          while (!post(primary, "/v1/writes", lines)) {
            LockSupport.parkNanos(100_000_000);
          }
        });
      }
    }
    System.out.printf("loaded in %.0f s%n", (System.nanoTime() - start) / 1e9);
    while (!send(HttpRequest.newBuilder(URI.create("http://" + primary + "/metrics"))).body().contains("\ntessera_vector_recall")) {
      Thread.sleep(1_000);
    }
    System.out.printf("has a measured codebook after %.0f s%n", (System.nanoTime() - start) / 1e9);
  }

  static void run(String kind, int updates, int searches, int seconds) {
    long[] writes = new long[updates * seconds / BATCH], pages = new long[searches * seconds];
    double primaryBefore = cpu(primary), replicaBefore = cpu(replica);
    try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
      pool.execute(() -> pace(writes, seconds, () -> post(primary, "/v1/writes", batch())));
      pool.execute(() -> pace(pages, seconds, () -> post(replica, "/v1/search", page(kind))));
    }
    System.out.printf("%s: %d updates/s %s; %d pages/s %s; cores: primary %.1f, replica %.1f%n", kind, updates, summary(writes),
        searches, summary(pages), (cpu(primary) - primaryBefore) / seconds, (cpu(replica) - replicaBefore) / seconds);
  }

  static void pace(long[] nanos, int seconds, BooleanSupplier request) {
    long start = System.nanoTime();
    try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < nanos.length; i++) {
        int index = i;
        long due = start + 1_000_000_000L * seconds * i / nanos.length;
        LockSupport.parkNanos(due - System.nanoTime());
        pool.execute(() -> nanos[index] = request.getAsBoolean() ? System.nanoTime() - due : Long.MAX_VALUE);
      }
    }
  }

  static String summary(long[] nanos) {
    long[] served = Arrays.stream(nanos).filter(each -> each < Long.MAX_VALUE).sorted().toArray();
    return served.length == 0 ? "none" : "p50 %.1f p99 %.1f ms, %d failed".formatted(
        served[served.length / 2] / 1e6, served[served.length * 99 / 100] / 1e6, nanos.length - served.length);
  }

  static String batch() {
    Random random = ThreadLocalRandom.current();
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < BATCH; i++) {
      int id = (int) (listings * Math.pow(random.nextDouble(), 3));
      lines.append(random.nextInt(100) < 7
          ? put(id, random.nextInt(titles.size()))
          : "{\"patch\":{\"id\":" + id + ",\"price\":" + random.nextInt(1_000) + ",\"stock\":" + random.nextInt(9) + "}}").append('\n');
    }
    return lines.toString();
  }

  static String put(int id, int title) {
    Random random = ThreadLocalRandom.current();
    byte[] code = codes.get(title % codes.size()).clone();
    for (int i = 0; id >= codes.size() && i < DIMENSIONS; i++) {
      code[i] = (byte) Math.clamp(code[i] + random.nextInt(-12, 13), -127, 127);
    }
    return "{\"put\":{\"id\":%d,\"title\":%s,\"brand\":\"b%d\",\"popularity\":%d,\"price\":%d,\"stock\":%d,\"look\":\"%s\"}}".formatted(
        id, quoted(titles.get(title % codes.size())), random.nextInt(500), random.nextInt(100_000), random.nextInt(1_000),
        random.nextInt(9), Base64.getEncoder().encodeToString(code));
  }

  static String page(String kind) {
    int query = ThreadLocalRandom.current().nextInt(queries.size());
    String similar = ",\"similar\":{\"field\":\"look\",\"vector\":\"" + Base64.getEncoder().encodeToString(queryCodes.get(query)) + "\"}";
    return "{\"preset\":\"shopper\",\"facets\":[\"brand\"],\"filter\":{\"stock\":{\"gt\":0}},\"q\":" + quoted(queries.get(query))
        + (kind.equals("hybrid") ? similar : "") + "}";
  }

  static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  /** Of the local process that serves an address, in seconds. */
  static double cpu(String address) {
    return ProcessHandle.allProcesses().map(ProcessHandle::info)
        .filter(info -> info.commandLine().orElse("").matches(".* node .*--http[= ]" + Pattern.quote(address) + "\\b.*"))
        .mapToDouble(info -> info.totalCpuDuration().orElseThrow().toMillis() / 1e3).sum();
  }

  static boolean post(String address, String path, String body) {
    try {
      var request = HttpRequest.newBuilder(URI.create("http://" + address + path)).timeout(Duration.ofSeconds(20));
      return send(request.POST(HttpRequest.BodyPublishers.ofString(body))).statusCode() == 200;
    } catch (IOException | InterruptedException failed) {
      return false;
    }
  }

  static HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  static List<byte[]> codes(Path file) throws IOException {
    List<byte[]> all = new ArrayList<>();
    try (var in = new BufferedInputStream(Files.newInputStream(file), 1 << 20)) {
      for (byte[] bytes; (bytes = in.readNBytes(DIMENSIONS * Float.BYTES)).length > 0; ) {
        FloatBuffer floats = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
        float largest = 0;
        for (int i = 0; i < DIMENSIONS; i++) {
          largest = Math.max(largest, Math.abs(floats.get(i)));
        }
        byte[] code = new byte[DIMENSIONS];
        for (int i = 0; i < DIMENSIONS; i++) {
          code[i] = (byte) Math.round(floats.get(i) / largest * 127);
        }
        all.add(code);
      }
    }
    return all;
  }
}
