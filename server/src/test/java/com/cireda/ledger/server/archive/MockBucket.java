package com.cireda.ledger.server.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An S3 bucket on the loopback interface. It answers a listing with an empty page first, and
 * refuses a deletion without Content-MD5. This JVM has its credentials until it is closed.
 */
public final class MockBucket implements AutoCloseable {
  /** Runs before the body of an upload is read. */
  public interface UploadHook {
    void beforeUpload(String key) throws InterruptedException;
  }

  private static final Pattern KEY_ELEMENT = Pattern.compile("<Key>(.*?)</Key>");

  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private final UploadHook hook;

  public MockBucket(UploadHook hook) throws IOException {
    this.hook = hook;
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext(
        "/bucket",
        exchange -> {
          try (exchange) {
            handleRequest(exchange);
          } catch (InterruptedException _) {
            // The bucket is closed.
          }
        });
    server.start();
  }

  public String getUrl() {
    return "s3://bucket?region=us-east-1&endpoint=http://127.0.0.1:"
        + server.getAddress().getPort();
  }

  private void handleRequest(HttpExchange exchange) throws IOException, InterruptedException {
    String key = exchange.getRequestURI().getPath().replaceFirst("/bucket/?", "");
    if (exchange.getRequestMethod().equals("PUT")) {
      hook.beforeUpload(key);
      objects.put(key, decodeChunks(exchange));
      exchange.sendResponseHeaders(200, -1);
    } else if (exchange.getRequestMethod().equals("POST")) {
      deleteObjects(exchange);
    } else if (key.isEmpty()) {
      sendReply(
          exchange,
          200,
          "<ListBucketResult>"
              + listPage(exchange.getRequestURI().getQuery())
              + "</ListBucketResult>");
    } else if (objects.containsKey(key)) {
      sendReply(exchange, 200, new String(objects.get(key), ISO_8859_1));
    } else {
      sendReply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
    }
  }

  private void deleteObjects(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
    if (exchange.getRequestHeaders().containsKey("Content-MD5")) {
      KEY_ELEMENT.matcher(body).results().forEach(match -> objects.remove(match.group(1)));
      sendReply(exchange, 200, "<DeleteResult></DeleteResult>");
    } else {
      sendReply(exchange, 400, "<Error><Code>MissingContentMD5</Code></Error>");
    }
  }

  private String listPage(String query) {
    Map<String, String> parameters = Splitter.on('&').withKeyValueSeparator('=').split(query);
    if (!parameters.containsKey("continuation-token")) {
      return "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>";
    }
    return objects.tailMap(parameters.getOrDefault("start-after", ""), false).keySet().stream()
        .filter(key -> key.startsWith(parameters.getOrDefault("prefix", "")))
        .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
        .collect(Collectors.joining());
  }

  /** Decodes the content encoding aws-chunked, which the client uses without TLS. */
  private static byte[] decodeChunks(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    String text = new String(body, ISO_8859_1);
    var content = new ByteArrayOutputStream();
    for (int offset = 0; offset < body.length; ) {
      int size = Integer.parseInt(text, offset, text.indexOf(';', offset), 16);
      int start = text.indexOf("\r\n", offset) + 2;
      content.write(body, start, size);
      offset = start + size + 2;
    }
    return content.toByteArray();
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
    exchange.sendResponseHeaders(status, hasBody ? body.length() : -1);
    if (hasBody) {
      exchange.getResponseBody().write(body.getBytes(ISO_8859_1));
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    server.stop(0);
    System.clearProperty("aws.accessKeyId");
    System.clearProperty("aws.secretAccessKey");
  }
}
