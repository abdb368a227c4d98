package com.cireda.ledger.feeds.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What the resources of an import say about the completeness of their download. */
final class Downloads {
  private static final Set<String> PAGED_TYPES = Set.of("searchset", "history", "");

  /** A URL without its host, its encoding and the order of its parameters. */
  private record Link(String path, Map<String, List<String>> parameters) {}

  private record Page(Optional<Link> self, Optional<Link> next, boolean hasPrevious) {}

  private final Set<Page> pages = new HashSet<>();
  private boolean hasError;

  void addResource(JsonNode resource) {
    String type = resource.path("resourceType").asText();
    if (type.equals("OperationOutcome")) {
      hasError |=
          !Collections.disjoint(
              resource.path("issue").findValuesAsText("severity"), Set.of("error", "fatal"));
    } else if (type.equals("Bundle")
        && (resource.has("link") || PAGED_TYPES.contains(resource.path("type").asText()))) {
      Optional<Link> self = findLink(resource, "self");
      Optional<Link> previous = findLink(resource, "prev(ious)?");
      // Some servers give the first page a previous link too.
      boolean isFirst =
          self.isPresent() && (self.equals(previous) || self.equals(findLink(resource, "first")));
      pages.add(new Page(self, findLink(resource, "next"), previous.isPresent() && !isFirst));
    }
  }

  Optional<String> findFailure() {
    if (hasError) {
      return Optional.of("an OperationOutcome reports an error");
    }
    Set<Link> nextLinks =
        pages.stream().flatMap(page -> page.next().stream()).collect(Collectors.toSet());
    if (pages.stream().filter(Page::hasPrevious).count() > nextLinks.size()) {
      return Optional.of("a Bundle links to a previous page that is missing");
    }
    return lacksPage(nextLinks)
        ? Optional.of("a Bundle links to a next page that is missing")
        : Optional.empty();
  }

  /** A page without a self link, or with a previous link, may answer any one next link. */
  private boolean lacksPage(Set<Link> nextLinks) {
    List<Page> laterPages =
        pages.stream()
            .filter(page -> page.hasPrevious() || page.self().map(nextLinks::contains).orElse(true))
            .toList();
    return !nextLinks.isEmpty()
        && (laterPages.size() < nextLinks.size()
            || laterPages.stream().allMatch(page -> page.next().isPresent()));
  }

  private static Optional<Link> findLink(JsonNode bundle, String relationPattern) {
    return bundle
        .path("link")
        .valueStream()
        .filter(link -> link.path("relation").asText().matches(relationPattern))
        .findFirst()
        .map(link -> parseLink(link.path("url").asText()));
  }

  private static Link parseLink(String url) {
    var decoder = new QueryStringDecoder(url.replaceFirst("^https?://[^/?]*", ""));
    try {
      return new Link(decoder.path().replaceFirst("/$", ""), decoder.parameters());
    } catch (IllegalArgumentException _) {
      return new Link(url, Map.of());
    }
  }
}
