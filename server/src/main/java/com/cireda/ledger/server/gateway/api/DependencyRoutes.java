package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.Dependency;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Page;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** What a source's records were read from. */
public final class DependencyRoutes {
  private static final int MAX_ITEM_COUNT = 1000;
  private static final int MAX_CONTENT_BYTES = 64 << 10;

  private final Ledger ledger;

  public DependencyRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  public List<Route> getRoutes() {
    String path = "/v1/sources/{sourceId}/dependencies";
    return List.of(
        Route.postBatch(path, Access.of(Role.SOURCE), this::saveDependencies),
        Route.postBatch(path + "/lookups", Access.of(Role.SOURCE), this::listOutdated));
  }

  private Reply saveDependencies(Request request) {
    String sourceId = request.getPathIdentifier("sourceId");
    List<Dependency> dependencies =
        request.decodeBody(body ->
            body.getObjects(
                "dependencies", MAX_ITEM_COUNT, fields -> readDependency(fields, sourceId)));
    return Replies.ofCommit(
        ledger
            .getRequestServices(request.computeRequestId())
            .dependencies()
            .saveDependencies(request.getCaller(), sourceId, dependencies));
  }

  private Reply listOutdated(Request request) {
    record Body(List<Dependency> targets, String cursor) {}
    String sourceId = request.getPathIdentifier("sourceId");
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.getObjects(
                    "targets",
                    MAX_ITEM_COUNT,
                    target -> readTarget(target).setSourceId(sourceId).build()),
                fields
                    .find("cursor", text -> Texts.checkIdentifier(text, Texts.MAX_NOTE_BYTES))
                    .orElse("")));
    Page<Dependency> page =
        ledger
            .getDependencies()
            .listOutdated(request.getCaller(), sourceId, body.targets(), body.cursor());
    return Replies.ofRead(
        new AsOf<>(page.asOf(), page.items()),
        (json, items) -> {
          json.putObjects("dependencies", items, DependencyRoutes::writeDependency);
          json.putIfNotEmpty("cursor", Objects.requireNonNullElse(page.nextCursor(), ""));
        });
  }

  private static Dependency readDependency(JsonFields fields, String sourceId) {
    Dependency.Builder dependency =
        fields.hasField("content")
            ? readTarget(fields)
                .setContent(fields.get("content", text -> Texts.checkText(text, MAX_CONTENT_BYTES)))
            : Dependency.newBuilder();
    return dependency.setSourceId(sourceId).setRecordId(fields.getIdentifier("recordId")).build();
  }

  private static Dependency.Builder readTarget(JsonFields fields) {
    return Dependency.newBuilder()
        .setTargetId(fields.getIdentifier("targetId"))
        .setTargetVersion(fields.getIdentifier("targetVersion"));
  }

  private static void writeDependency(JsonWriter json, Dependency dependency) throws IOException {
    json.put("recordId", dependency.getRecordId());
    json.put("targetId", dependency.getTargetId());
    json.put("targetVersion", dependency.getTargetVersion());
    json.put("content", dependency.getContent());
  }
}
