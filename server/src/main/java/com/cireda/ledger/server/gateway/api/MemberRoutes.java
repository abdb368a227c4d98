package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.patient.matching.MemberQuery;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.AdviceWriter;
import com.cireda.ledger.server.gateway.format.FactJson;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.format.VerdictJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.sync.VersionCache;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.matching.CandidateService;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.FactView;
import com.cireda.ledger.service.view.MemberView;
import com.cireda.ledger.service.view.Page;
import java.util.List;

/** As-of reads of members, their facts, recommendations and actions. */
public final class MemberRoutes {
  private final ReadService reads;
  private final CandidateService candidates;
  private final VersionCache versionCache;

  public MemberRoutes(Ledger ledger, VersionCache versionCache) {
    candidates = ledger.getCandidates();
    this.reads = ledger.getReads();
    this.versionCache = versionCache;
  }

  public List<Route> getRoutes() {
    String member = "/v1/members/{memberId}";
    return List.of(
        Route.get("/v1/members", Access.ANY_USER, this::listMembers),
        Route.get(member, Access.ANY_USER, this::getMember),
        Route.get(member + "/facts", Access.ANY_USER, this::listFacts),
        Route.get(member + "/recommendations", Access.ANY_USER, this::getAdvice),
        Route.get(member + "/actions", Access.ANY_USER, this::listActions),
        Route.get(
            "/v1/sources/{sourceId}/patients/{patientId}/facts",
            Access.ANY_USER,
            this::listPatientFacts));
  }

  private Reply listMembers(Request request) {
    String prefix = Queries.getFilter(request, "prefix");
    String name = request.findQuery("name", Texts::checkLabel).orElse("");
    String birthDate = request.findQuery("birthDate", MemberJson::checkBirthDate).orElse("");
    Page<Member> page =
        name.isEmpty() && birthDate.isEmpty()
            ? reads.listMembers(request.getCaller(), prefix, Queries.getPage(request))
            : candidates.searchMembers(
                request.getCaller(),
                MemberQuery.of(name, birthDate),
                prefix,
                Queries.getSmallPage(request));
    return Replies.ofPage(request, "members", page, MemberJson::writeMember);
  }

  private Reply getMember(Request request) {
    AsOf<MemberView> read =
        reads.getMember(
            request.getCaller(), request.getPathIdentifier("memberId"), Queries.findAsOf(request));
    long possibleCount =
        candidates.countPossiblePatients(request.getCaller(), read.value().member(), read.asOf());
    return Replies.ofRead(
        read,
        (json, view) -> {
          MemberJson.writeMember(json, view.member());
          json.putObjects("visits", view.visits(), MemberJson::writeVisit);
          if (possibleCount > 0) {
            json.put("possiblePatientCount", possibleCount);
          }
        });
  }

  private Reply listFacts(Request request) {
    String memberId = request.getPathIdentifier("memberId");
    return replyWithFacts(
        request,
        reads.listFacts(
            request.getCaller(),
            memberId,
            Queries.getFactFilter(request),
            Queries.getPage(request)));
  }

  private Reply listPatientFacts(Request request) {
    Identifier patient =
        Identifier.newBuilder()
            .setSourceId(request.getPathIdentifier("sourceId"))
            .setPatientId(request.getPathIdentifier("patientId"))
            .build();
    return replyWithFacts(
        request,
        reads.listFacts(
            request.getCaller(),
            patient,
            Queries.getFactFilter(request),
            Queries.getPage(request)));
  }

  private Reply getAdvice(Request request) {
    AdviceWriter advice = versionCache.createWriter();
    return Replies.ofRead(
        reads.getAdvice(
            request.getCaller(), request.getPathIdentifier("memberId"), Queries.findAsOf(request)),
        advice::writeAdvice);
  }

  private Reply listActions(Request request) {
    Page<ActionView> page =
        reads.listActions(
            request.getCaller(), request.getPathIdentifier("memberId"), Queries.getPage(request));
    return Replies.ofPage(request, "actions", page, VerdictJson::writeAction);
  }

  private static Reply replyWithFacts(Request request, Page<FactView> page) {
    return Replies.ofPage(
        request,
        "facts",
        page,
        (json, view) -> {
          FactJson.writeChartFact(json, view.fact());
          if (view.contradicted()) {
            json.put("contradicted", true);
          }
        });
  }
}
