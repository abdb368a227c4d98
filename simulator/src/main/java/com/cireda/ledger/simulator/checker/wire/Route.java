package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.simulator.history.Attempt;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A request target, decoded.
 *
 * @param template the method and path with any resource id replaced by {@code {id}}
 * @param id that resource id, or empty
 */
public record Route(String template, String id, Map<String, String> query) {
  public static final String SYNC = "POST /v1/devices/{id}/sync";
  public static final String OBSERVATIONS = "POST /v1/sources/{id}/observations";

  private static final Pattern RESOURCE =
      Pattern.compile("(/v1/(?:members|devices|sources|identity/changes)/)([^/]+)(.*)");

  public Route {
    // A long run has millions of these.
    template = template.intern();
    id = id.intern();
    query = Map.copyOf(query);
  }

  public static Route of(Attempt attempt) {
    String[] target = attempt.path().split("\\?", 2);
    Map<String, String> query = new TreeMap<>();
    if (target.length == 2) {
      for (String parameter : target[1].split("&", -1)) {
        String[] pair = parameter.split("=", 2);
        query.put(decodeSegment(pair[0]), pair.length == 2 ? decodeSegment(pair[1]) : "");
      }
    }
    Matcher resource = RESOURCE.matcher(target[0]);
    return resource.matches()
        ? new Route(
            attempt.method() + " " + resource.group(1) + "{id}" + resource.group(3),
            decodeSegment(resource.group(2)),
            query)
        : new Route(attempt.method() + " " + target[0], "", query);
  }

  /** Percent-encodes a path segment or query value. */
  public static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private static String decodeSegment(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
