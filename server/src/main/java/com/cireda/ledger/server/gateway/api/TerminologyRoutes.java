package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.format.FactJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.rules.TerminologyService;
import com.cireda.ledger.service.view.CodeReport;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;

/** The drug table, and each source's code map and unclassified codes. */
public final class TerminologyRoutes {
  private static final int MAX_BODY_BYTES = 8 << 20;
  private static final int MAX_MAPPING_COUNT = 50_000;

  private final Ledger ledger;
  private final TerminologyService terminology;

  public TerminologyRoutes(Ledger ledger) {
    this.ledger = ledger;
    terminology = ledger.getTerminology(null);
  }

  public List<Route> getRoutes() {
    String source = "/v1/sources/{sourceId}";
    Access readers = Access.of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SOURCE);
    return List.of(
        Route.get("/v1/terminology", Access.ANY_USER, this::getTerminology),
        Route.post("/v1/terminology", Access.ADMIN, request -> importTable(request, false))
            .withMaxBodyBytes(MAX_BODY_BYTES),
        Route.of(
                HttpMethod.PUT,
                "/v1/terminology",
                Access.ADMIN,
                request -> importTable(request, true))
            .withMaxBodyBytes(MAX_BODY_BYTES),
        Route.get(source + "/code-map", readers, this::getCodeMap),
        Route.of(HttpMethod.PUT, source + "/code-map", Access.ADMIN_OR_STEWARD, this::putCodeMap)
            .withMaxBodyBytes(MAX_BODY_BYTES),
        Route.get(source + "/unclassified-codes", readers, this::reportUnclassified));
  }

  private Reply getTerminology(Request request) {
    return Replies.ofRead(
        terminology.getTerminology(request.getCaller(), Queries.findAsOf(request)),
        (json, table) -> {
          json.put("release", table.getRelease());
          json.put("conceptCount", table.countConcepts());
          json.put("ndcCount", table.countNdcs());
        });
  }

  private Reply importTable(Request request, boolean replaces) {
    return Replies.ofCommit(
        ledger
            .getTerminology(request.computeRequestId())
            .importTable(request.getCaller(), ByteString.copyFrom(request.getBody()), replaces));
  }

  private Reply getCodeMap(Request request) {
    return Replies.ofRead(
        terminology.getCodeMap(
            request.getCaller(), request.getPathIdentifier("sourceId"), Queries.findAsOf(request)),
        (json, codeMap) ->
            json.putObjects(
                "mappings", codeMap.getMappingsList(), TerminologyRoutes::writeMapping));
  }

  private Reply putCodeMap(Request request) {
    List<CodeMap.Mapping> mappings =
        request.decodeBody(
            body -> body.getObjects("mappings", MAX_MAPPING_COUNT, TerminologyRoutes::readMapping));
    return Replies.ofCommit(
        ledger
            .getTerminology(request.computeRequestId())
            .putCodeMap(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                CodeMap.newBuilder().addAllMappings(mappings).build()));
  }

  private Reply reportUnclassified(Request request) {
    return Replies.ofRead(
        terminology.reportUnclassified(
            request.getCaller(), request.getPathIdentifier("sourceId"), Queries.findAsOf(request)),
        (json, report) -> {
          json.put("complete", report.isComplete());
          json.putObjects("codes", report.items(), TerminologyRoutes::writeReportItem);
        });
  }

  /** With {@code ignore}, a target is left unread, and so is refused as an unknown field. */
  private static CodeMap.Mapping readMapping(JsonFields fields) {
    var mapping =
        CodeMap.Mapping.newBuilder()
            .setSystem(fields.get("system", FactJson::checkCode))
            .setCode(fields.get("code", FactJson::checkCode));
    fields.find("factType", FactJson.TYPES::parse).ifPresent(mapping::setFactType);
    if (!fields.getFlag("ignore")) {
      mapping
          .setTargetSystem(fields.get("targetSystem", FactJson::checkCode))
          .setTargetCode(fields.get("targetCode", FactJson::checkCode));
    }
    return mapping.build();
  }

  private static void writeMapping(JsonWriter json, CodeMap.Mapping mapping) throws IOException {
    json.put("system", mapping.getSystem());
    json.put("code", mapping.getCode());
    if (mapping.getFactType() != Fact.Type.TYPE_UNSPECIFIED) {
      json.put("factType", mapping.getFactType());
    }
    json.putIfNotEmpty("targetSystem", mapping.getTargetSystem());
    json.putIfNotEmpty("targetCode", mapping.getTargetCode());
    if (mapping.getTargetCode().isEmpty()) {
      json.put("ignore", true);
    }
  }

  private static void writeReportItem(JsonWriter json, CodeReport.Item item) throws IOException {
    json.put("type", item.type());
    FactJson.writeCoding(json, item.coding());
    json.put("count", item.recordCount());
  }
}
