package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Serves the web applications and the OpenAPI description from the class path. */
public final class WebRoutes {
  private static final List<String> APPLICATIONS = List.of("console", "tablet");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src 'self' data:; object-src 'none'; base-uri 'none';"
          + " form-action 'none'; frame-ancestors 'none'";

  /** No segment starts with a dot, so a path cannot leave its directory. */
  private static final Pattern FILE_PATH =
      Pattern.compile("([\\w-][\\w.-]*/)*[\\w-][\\w.-]*\\.\\w+");

  // Only files that exist are cached, which bounds the map.
  private final Map<String, byte[]> contentByResource = new ConcurrentHashMap<>();

  public List<Route> getRoutes() {
    List<Route> routes = new ArrayList<>();
    routes.add(Route.get("/", Access.PUBLIC, _ -> createRedirect("/console/")));
    routes.add(
        Route.get(
            "/openapi.yaml",
            Access.PUBLIC,
            _ -> Reply.ofBytes("application/yaml", getContent("openapi.yaml"))));
    routes.add(
        Route.get(
            "/sync.proto",
            Access.PUBLIC,
            _ ->
                Reply.ofBytes(
                    "text/plain; charset=utf-8", getContent("cireda/sync/v1/sync.proto"))));
    for (String application : APPLICATIONS) {
      String root = "/" + application;
      routes.add(
          Route.get(root + "/*", Access.PUBLIC, request -> getFile(root, request.getPath())));
    }
    return routes;
  }

  private Reply getFile(String root, String path) {
    if (path.equals(root)) {
      return createRedirect(root + "/");
    }
    String file = path.substring(1) + (path.endsWith("/") ? "index.html" : "");
    if (!FILE_PATH.matcher(file).matches()) {
      throw toNotFoundProblem();
    }
    String type =
        Objects.requireNonNullElse(
            URLConnection.guessContentTypeFromName(file), "application/octet-stream");
    return Reply.ofBytes(
            type.startsWith("text/") ? type + "; charset=utf-8" : type, getContent("web/" + file))
        .withHeader("Cache-Control", "no-cache")
        // The default scope of a service worker excludes the root without its slash.
        .withHeader("Service-Worker-Allowed", root)
        .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
        .withHeader("Referrer-Policy", "no-referrer");
  }

  private byte[] getContent(String resource) {
    return contentByResource.computeIfAbsent(resource, WebRoutes::readResource);
  }

  private static byte[] readResource(String resource) {
    try (InputStream input = WebRoutes.class.getResourceAsStream("/" + resource)) {
      if (input == null) {
        throw toNotFoundProblem();
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Reply createRedirect(String location) {
    return new Reply(302, Map.of("Location", location), _ -> {});
  }

  private static ProblemException toNotFoundProblem() {
    return Problem.NOT_FOUND.toException("No file has this path");
  }
}
