package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.IdentityJson;
import com.cireda.ledger.server.gateway.format.MatchJson;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.matching.CandidateFilter;
import com.cireda.ledger.service.matching.CandidateService;
import com.cireda.ledger.service.matching.MatchService;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Candidates for a link or a merge, and a steward's decisions about them. */
public final class MatchRoutes {
  private static final EnumNames<MatchGrade> GRADES =
      new EnumNames<>(List.of(MatchGrade.PROBABLE, MatchGrade.POSSIBLE));

  private final Ledger ledger;
  private final CandidateService candidates;

  public MatchRoutes(Ledger ledger) {
    this.ledger = ledger;
    candidates = ledger.getCandidates();
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get("/v1/identity/candidates", Access.ANY_USER, this::listCandidates),
        Route.get("/v1/identity/counts", Access.ANY_USER, this::getCounts),
        Route.get("/v1/identity/preview", Access.ANY_USER, this::previewMatch),
        Route.postBatch("/v1/identity/links", Access.ADMIN_OR_STEWARD, this::linkPatients),
        Route.post("/v1/identity/distinctions", Access.ADMIN_OR_STEWARD, this::distinguishPeople));
  }

  private Reply listCandidates(Request request) {
    var filter =
        new CandidateFilter(
            Queries.getFilter(request, "sourceId"),
            Queries.getFilter(request, "memberId"),
            request.findQuery("grade", GRADES::parse).orElse(null));
    return Replies.ofPage(
        request,
        "candidates",
        candidates.listCandidates(request.getCaller(), filter, Queries.getSmallPage(request)),
        MatchJson::writeCandidate);
  }

  private Reply getCounts(Request request) {
    return Replies.ofRead(
        candidates.getCounts(request.getCaller(), Queries.findAsOf(request)),
        (json, counts) -> json.putObjects("sources", counts.entrySet(), MatchJson::writeCounts));
  }

  private Reply previewMatch(Request request) {
    String memberId = request.getQuery("memberId", Texts::checkIdentifier);
    String otherMemberId = Queries.getFilter(request, "otherMemberId");
    if (otherMemberId.isEmpty()) {
      Identifier identifier =
          Identifier.newBuilder()
              .setSourceId(request.getQuery("sourceId", Texts::checkIdentifier))
              .setPatientId(request.getQuery("patientId", Texts::checkIdentifier))
              .build();
      return Replies.ofRead(
          candidates.previewLink(
              request.getCaller(), memberId, identifier, Queries.findAsOf(request)),
          MatchJson::writePreview);
    }
    if (!Queries.getFilter(request, "patientId").isEmpty()) {
      throw Problem.INVALID_REQUEST
          .toException("patientId must be absent with otherMemberId")
          .withProperty("field", "patientId");
    }
    return Replies.ofRead(
        candidates.previewMerge(
            request.getCaller(), otherMemberId, memberId, Queries.findAsOf(request)),
        MatchJson::writePreview);
  }

  private Reply linkPatients(Request request) {
    record Body(List<Link> links, boolean confirm, String reason, OptionalLong previewAsOf) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.getObjects("links", MatchJson.MAX_LINK_COUNT, MatchJson::readLink),
                fields.getFlag("confirm"),
                fields.get("reason", Texts::checkReason),
                IdentityJson.readPreviewTime(fields)));
    var result =
        ledger
            .getMatches(request.computeRequestId())
            .linkPatients(
                request.getCaller(),
                body.links(),
                body.confirm(),
                body.reason(),
                body.previewAsOf());
    return Replies.ofCommit(
        result.systemTime(),
        json -> json.putObjects("links", result.value(), MatchJson::writeOutcome));
  }

  private Reply distinguishPeople(Request request) {
    MatchService matches = ledger.getMatches(request.computeRequestId());
    LongSupplier write =
        request.<LongSupplier>decodeBody(fields -> {
          String memberId = fields.getIdentifier("memberId");
          String reason = fields.get("reason", Texts::checkReason);
          Optional<String> otherId = fields.find("otherMemberId", Texts::checkIdentifier);
          if (otherId.isPresent()) {
            return () ->
                matches.distinguishMembers(request.getCaller(), memberId, otherId.get(), reason);
          }
          Identifier patient = MemberJson.readIdentifier(fields);
          return () -> matches.distinguishPatient(request.getCaller(), memberId, patient, reason);
        });
    return Replies.ofCommit(write.getAsLong());
  }
}
