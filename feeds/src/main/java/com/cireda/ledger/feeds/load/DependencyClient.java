package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the cluster what a source's records were read from, for later imports on any machine.
 */
final class DependencyClient {
  private static final int BATCH_ITEM_COUNT = 1000;

  record Target(String targetId, String targetVersion) {}

  /** With only its {@code recordId}, it states that the record depends on nothing. */
  record Dependency(
      String recordId,
      @Nullable String targetId,
      @Nullable String targetVersion,
      @Nullable String content) {}

  private record Lookup(List<Target> targets, @Nullable String cursor) {}

  private final AdminClient api;
  private final String path;

  DependencyClient(SourceSession session) {
    api = session.sourceApi();
    path = Request.formatPath("/v1/sources/%s/dependencies", session.sourceId());
  }

  void saveDependencies(Iterable<Dependency> dependencies) {
    for (List<Dependency> batch : Iterables.partition(dependencies, BATCH_ITEM_COUNT)) {
      // Content is too large or malformed only if its record is, which is then quarantined.
      Tasks.sendIsolatingRefusals(
          batch, items -> api.post(path, Map.of("dependencies", items)), (_, _) -> {});
    }
  }

  /** Returns the content of each dependency on {@code targetId}. */
  List<String> listContents(String targetId) {
    var contents = new ArrayList<String>();
    visitOutdated(List.of(new Target(targetId, "any")), (_, content) -> contents.add(content));
    return contents;
  }

  /** Passes on the target id and content of each dependency on another version of a target. */
  void visitOutdated(Iterable<Target> targets, BiConsumer<String, String> visitor) {
    for (List<Target> batch : Iterables.partition(targets, BATCH_ITEM_COUNT)) {
      String cursor = null;
      do {
        JsonNode page = api.post(path + "/lookups", new Lookup(batch, cursor));
        for (JsonNode dependency : page.required("dependencies")) {
          visitor.accept(
              dependency.required("targetId").asText(), dependency.required("content").asText());
        }
        cursor = page.path("cursor").textValue();
      } while (cursor != null);
    }
  }
}
