package com.cireda.ledger.server.gateway.oidc;

import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;

/**
 * Sends a POST at most once. Nimbus's own client repeats one whose connection closes, and the
 * provider then refuses the single-use grant.
 */
final class ProviderTransport {
  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  static final int MAX_DOCUMENT_BYTES = 1 << 20;

  private final HttpClient client;

  ProviderTransport(SSLContext tls) {
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .sslContext(tls)
            .build();
  }

  /** Whether a request that failed with {@code failure} cannot have reached the provider. */
  static boolean wasNotSent(IOException failure) {
    return failure instanceof ConnectException
        || failure instanceof HttpConnectTimeoutException
        || failure instanceof SSLHandshakeException;
  }

  HTTPResponse sendRequest(HTTPRequest request, Duration timeout) throws IOException {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(request.getURI())
            .method(
                request.getMethod().name(),
                request.getBody() == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(request.getBody()));
    request.getHeaderMap().forEach((name, values) -> builder.header(name, values.getFirst()));
    // A request's own timeout would not cover a body that never ends.
    Future<HttpResponse<String>> pending =
        client.sendAsync(
            builder.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofString(), MAX_DOCUMENT_BYTES));
    try {
      HttpResponse<String> received = pending.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      var response = new HTTPResponse(received.statusCode());
      received
          .headers()
          .map()
          .forEach((name, values) -> response.setHeader(name, values.getFirst()));
      response.setBody(received.body());
      return response;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      throw new IOException("no reply within " + timeout, e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is closing");
    } finally {
      pending.cancel(true);
    }
  }
}
