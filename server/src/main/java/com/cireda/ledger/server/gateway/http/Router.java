package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.problem.Problem;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the route of a request's method and target. */
final class Router {
  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^https?://[^/?]*");
  private static final String WILDCARD = "*";

  /** A request's route, with its raw path and its decoded parameters. */
  record Match(
      Route route,
      ApiDescription.@Nullable Operation operation,
      RouteMetrics metrics,
      String path,
      Map<String, String> pathParameters,
      Map<String, List<String>> query) {}

  private record Entry(
      Route route,
      ApiDescription.@Nullable Operation operation,
      RouteMetrics metrics,
      List<String> template) {}

  private final List<Entry> entries;

  Router(List<Route> routes, MeterRegistry meters) {
    entries =
        routes.stream()
            .map(route ->
                new Entry(
                    route,
                    ApiDescription.findOperation(route),
                    new RouteMetrics(route, meters),
                    parseTemplate(route.path())))
            .toList();
  }

  /** Returns the first route that matches, or throws a 400, 404 or 405 problem. */
  Match findRoute(HttpMethod method, String target) {
    String relative =
        target.startsWith("/") ? target : SCHEME_AND_AUTHORITY.matcher(target).replaceFirst("");
    QueryStringDecoder decoder =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(relative);
    List<String> segments = splitPath(decoder.rawPath());
    Map<String, List<String>> query;
    try {
      segments.replaceAll(
          segment -> segment.contains("%") ? new QueryStringDecoder(segment).path() : segment);
      query = decoder.parameters();
    } catch (IllegalArgumentException e) {
      throw Problem.INVALID_REQUEST.toException(
          "The request's target has a malformed percent-encoding");
    }
    var allowedMethods = new StringJoiner(", ");
    for (Entry entry : entries) {
      if (matchesTemplate(entry.template(), segments)) {
        List<HttpMethod> methods = entry.route().listAcceptedMethods();
        if (methods.contains(method)) {
          Map<String, String> parameters = extractParameters(entry.template(), segments);
          return new Match(
              entry.route(),
              entry.operation(),
              entry.metrics(),
              decoder.rawPath(),
              parameters,
              query);
        }
        methods.forEach(allowed -> allowedMethods.add(allowed.name()));
      }
    }
    throw allowedMethods.length() == 0
        ? Problem.NOT_FOUND.toException("No route has this path; see /openapi.yaml")
        : Problem.METHOD_NOT_ALLOWED
            .toException("This path accepts " + allowedMethods)
            .withHeader("Allow", allowedMethods.toString());
  }

  private static boolean matchesTemplate(List<String> template, List<String> segments) {
    for (int index = 0; index < template.size(); index++) {
      String expected = template.get(index);
      if (expected.equals(WILDCARD)) {
        return true;
      }
      if (index == segments.size()
          || !(expected.equals(segments.get(index)) || expected.startsWith("{"))) {
        return false;
      }
    }
    return segments.size() == template.size();
  }

  private static Map<String, String> extractParameters(
      List<String> template, List<String> segments) {
    var parameters = new HashMap<String, String>();
    for (int index = 0; index < template.size(); index++) {
      String expected = template.get(index);
      if (expected.startsWith("{")) {
        parameters.put(expected.substring(1, expected.length() - 1), segments.get(index));
      }
    }
    return parameters;
  }

  /** Interns the segments, so that a scan of all templates touches few cache lines. */
  private static List<String> parseTemplate(String path) {
    return splitPath(path).stream().map(String::intern).toList();
  }

  private static List<String> splitPath(String path) {
    var segments = new ArrayList<>(List.of(path.split("/", -1)));
    segments.removeIf(String::isEmpty);
    return segments;
  }
}
