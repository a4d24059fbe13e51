package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;

/** An S3 store with the one bucket b, short pages, and faults on order. It checks no signature. */
final class MadeUpBucket implements AutoCloseable {
  private static final int PAGE = 7;

  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  /** Each fault strikes once, at the first read of its key. */
  final Set<String> breaking = ConcurrentHashMap.newKeySet();

  final Set<String> busy = ConcurrentHashMap.newKeySet();
  final Map<String, byte[]> changing = new ConcurrentHashMap<>();
  final Set<String> unlisted = ConcurrentHashMap.newKeySet();
  final Set<String> signers = ConcurrentHashMap.newKeySet();

  /** How many more answers have a wrong bit. */
  final Map<String, Integer> damaged = new ConcurrentHashMap<>();

  /** For whole objects. An ETag among them is listed too. */
  final Map<String, Map<String, String>> headers = new ConcurrentHashMap<>();

  final Map<String, List<Integer>> partSizes = new ConcurrentHashMap<>();

  /** A signer and a key, whose reads wait. An empty key stands for listings. */
  volatile String stalled = "";

  final CountDownLatch hasStalled = new CountDownLatch(1);
  final CountDownLatch goesOn = new CountDownLatch(1);
  volatile boolean forgetsTokens;
  volatile boolean keysHaveExpired;

  private final HttpServer server;

  MadeUpBucket() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/b", this::serve);
    server.start();
  }

  String endpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String signature = exchange.getRequestHeaders().getFirst("Authorization");
      String signer = signature == null ? "" : signature.replaceAll(".*Credential=(\\w+).*", "$1");
      signers.add(signer);
      String path = exchange.getRequestURI().getPath();
      String key = path.substring(Math.min(path.length(), "/b/".length()));
      if (stalled.equals(signer + " " + key)) {
        hasStalled.countDown();
        goesOn.await();
      }
      if (key.isEmpty()) {
        list(exchange);
      } else {
        get(exchange, key);
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  private void list(HttpExchange exchange) throws IOException {
    Map<String, String> query = new HashMap<>();
    for (String pair : exchange.getRequestURI().getRawQuery().split("&", -1)) {
      String[] parts = (pair + "=").split("=", -1);
      query.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
    }
    int most = Math.min(PAGE, Integer.parseInt(query.getOrDefault("max-keys", "1000")));
    String token = URLDecoder.decode(query.getOrDefault("continuation-token", ""), UTF_8);
    List<String> keys =
        objects.tailMap(token, false).keySet().stream()
            .filter(key -> key.startsWith(query.getOrDefault("prefix", "")))
            .filter(key -> !unlisted.contains(key))
            .limit(most + 1L)
            .toList();
    StringBuilder page = new StringBuilder("<ListBucketResult><EncodingType>url</EncodingType>");
    page.append("<IsTruncated>%b</IsTruncated>".formatted(keys.size() > most));
    if (keys.size() > most && !forgetsTokens) {
      page.append(
          "<NextContinuationToken>%s</NextContinuationToken>"
              .formatted(URLEncoder.encode(keys.get(most - 1), UTF_8)));
    }
    for (String key : keys.subList(0, Math.min(most, keys.size()))) {
      byte[] bytes = objects.get(key);
      page.append(
          "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
              .formatted(URLEncoder.encode(key, UTF_8), bytes.length, tagOf(key)));
    }
    answer(exchange, 200, page.append("</ListBucketResult>").toString());
  }

  private void get(HttpExchange exchange, String key) throws IOException {
    byte[] bytes = objects.get(key);
    String wanted = exchange.getRequestHeaders().getFirst("If-Match");
    if (exchange.getRequestMethod().equals("HEAD")) {
      head(exchange, key);
    } else if (bytes == null) {
      answer(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
    } else if (keysHaveExpired) {
      answer(exchange, 400, "<Error><Code>ExpiredToken</Code></Error>");
    } else if (busy.remove(key)) {
      answer(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
    } else if (wanted != null && !wanted.equals(tagOf(key))) {
      answer(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
    } else {
      String range = exchange.getRequestHeaders().getFirst("Range");
      int start = range == null ? 0 : Integer.parseInt(range.replaceAll("\\D", ""));
      if (range == null && exchange.getRequestHeaders().containsKey("x-amz-checksum-mode")) {
        headers.getOrDefault(key, Map.of()).forEach(exchange.getResponseHeaders()::set);
      }
      exchange.getResponseHeaders().set("ETag", tagOf(key));
      if (damaged.merge(key, -1, Integer::sum) >= 0) {
        bytes = bytes.clone();
        bytes[start] ^= 1;
      }
      exchange.sendResponseHeaders(range == null ? 200 : 206, bytes.length - start);
      byte[] next = changing.remove(key);
      if (next != null) {
        objects.put(key, next);
      }
      int end = next != null || breaking.remove(key) ? bytes.length / 2 : bytes.length;
      exchange.getResponseBody().write(bytes, start, end - start);
      exchange.getResponseBody().flush();
    }
  }

  private void head(HttpExchange exchange, String key) throws IOException {
    byte[] bytes = objects.get(key);
    if (bytes != null) {
      String query = exchange.getRequestURI().getQuery();
      List<Integer> parts = partSizes.get(key);
      int length = bytes.length;
      if (query != null && parts != null) {
        length = parts.get(Integer.parseInt(query.replace("partNumber=", "")) - 1);
        exchange.getResponseHeaders().set("x-amz-mp-parts-count", "" + parts.size());
      }
      exchange.getResponseHeaders().set("Content-Length", "" + length);
      exchange.getResponseHeaders().set("ETag", tagOf(key));
    }
    exchange.sendResponseHeaders(bytes == null ? 404 : 200, -1);
  }

  private String tagOf(String key) {
    String madeUp = "" + Arrays.hashCode(objects.get(key));
    return '"' + headers.getOrDefault(key, Map.of()).getOrDefault("ETag", madeUp) + '"';
  }

  private static void answer(HttpExchange exchange, int status, String xml) throws IOException {
    byte[] bytes = xml.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void close() {
    goesOn.countDown();
    server.stop(0);
  }
}
