package com.cireda.ledger.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.catalog.AppliedRequests;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.base.Joiner;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An authorized request with its complete, decompressed body. */
public final class Request {
  private static final int REQUEST_ID_BYTES = 16;

  private final HttpMethod method;
  private final String path;
  private final Map<String, String> pathParameters;
  private final Map<String, List<String>> query;
  private final HttpHeaders headers;
  private final @Nullable Principal caller;
  private final byte[] body;

  Request(Router.Match match, HttpHeaders headers, @Nullable Principal caller, byte[] body) {
    method = match.route().method();
    path = match.path();
    pathParameters = match.pathParameters();
    query = match.query();
    this.headers = headers;
    this.caller = caller;
    this.body = body;
  }

  /** An ignored {@code asOf} or filter would give the answer to another question. */
  void checkQueryNames(List<String> acceptedNames) {
    query.forEach((name, values) -> {
      if (!acceptedNames.contains(name)) {
        throw Problem.INVALID_REQUEST
            .toException(
                acceptedNames.isEmpty()
                    ? "This route accepts no query parameter"
                    : "This route accepts only the query parameters "
                        + String.join(", ", acceptedNames))
            .withProperty("field", name);
      }
      if (values.size() > 1) {
        throw Problem.INVALID_REQUEST
            .toException(name + " must not be repeated")
            .withProperty("field", name);
      }
    });
  }

  /** Returns the bearer of the token. Public routes have none. */
  public Principal getCaller() {
    return Objects.requireNonNull(caller, "A public route has no caller");
  }

  /**
   * Returns an id that all attempts of this request share, if it has an {@code Idempotency-Key}. It
   * covers the caller, method, target and body, so a reused key cannot suppress another write.
   */
  public @Nullable String computeRequestId() {
    String idempotencyKey = findHeader("Idempotency-Key");
    if (idempotencyKey == null) {
      return null;
    }
    Principal principal = getCaller();
    String head =
        String.join("\n", principal.kind().name(), principal.id(), path, idempotencyKey, "");
    HashCode contentHash =
        Hashing.sha256().newHasher().putString(head, UTF_8).putBytes(body).hash();
    HashCode targetHash = Hashing.sha256().hashString(method + " " + formatUri(Map.of()), UTF_8);
    return AppliedRequests.formatRequestId(formatHash(contentHash), formatHash(targetHash));
  }

  private static String formatHash(HashCode hash) {
    return HexFormat.of().formatHex(hash.asBytes(), 0, REQUEST_ID_BYTES);
  }

  public @Nullable String findHeader(String name) {
    return headers.get(name);
  }

  public String getPath() {
    return path;
  }

  /** Returns text such as {@code nodeId n4}, which is empty for a path without parameters. */
  public String describePathParameters() {
    return Joiner.on(", ").withKeyValueSeparator(' ').join(new TreeMap<>(pathParameters));
  }

  public byte[] getBody() {
    return body;
  }

  public <T> T decodeBody(Function<JsonFields, T> decoder) {
    return JsonFields.decode(body, decoder);
  }

  public String getPathIdentifier(String name) {
    return getPathParameter(name, Texts::checkIdentifier);
  }

  public <T> T getPathParameter(String name, Function<String, T> parser) {
    return parseParameter(name, Objects.requireNonNull(pathParameters.get(name), name), parser);
  }

  public <T> T getQuery(String name, Function<String, T> parser) {
    return findQuery(name, parser)
        .orElseThrow(() ->
            Problem.INVALID_REQUEST.toException(name + " is required").withProperty("field", name));
  }

  public <T> Optional<T> findQuery(String name, Function<String, T> parser) {
    return Optional.ofNullable(query.get(name))
        .map(values -> parseParameter(name, values.getFirst(), parser));
  }

  /** Returns this request's path and query with the parameters {@code replacements} set. */
  public String formatUri(Map<String, String> replacements) {
    QueryStringEncoder uri = new QueryStringEncoder(path);
    query.forEach((name, values) -> {
      if (!replacements.containsKey(name)) {
        values.forEach(value -> uri.addParam(name, value));
      }
    });
    replacements.forEach(uri::addParam);
    return uri.toString();
  }

  private static <T> T parseParameter(String name, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (InvalidValueException e) {
      throw Problem.INVALID_REQUEST
          .toException(name + " " + e.getRequirement())
          .withProperty("field", name);
    }
  }
}
