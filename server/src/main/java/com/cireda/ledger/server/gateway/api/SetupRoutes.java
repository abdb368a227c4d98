package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.Visit;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.format.ObservationJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.identity.SetupService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Enrolment, visits and the simulated clock. */
public final class SetupRoutes {
  /** Up to this size, an enrolment answers after the automatic links that it causes. */
  private static final int MAX_INTERACTIVE_MEMBER_COUNT = 100;

  private final Ledger ledger;
  private final boolean hasSimulatedClock;

  public SetupRoutes(Ledger ledger, boolean hasSimulatedClock) {
    this.ledger = ledger;
    this.hasSimulatedClock = hasSimulatedClock;
  }

  public List<Route> getRoutes() {
    Access schedulers = Access.of(Role.ADMIN, Role.SCHEDULER);
    return List.of(
        Route.postBatch("/v1/members", Access.ADMIN_OR_STEWARD, this::enrollMembers),
        Route.postBatch("/v1/visits", schedulers, this::putVisits),
        Route.get("/v1/visits", Access.ANY_SESSION, this::listVisits),
        Route.post("/v1/admin/clock", Access.ADMIN, this::advanceClock));
  }

  private Reply enrollMembers(Request request) {
    List<MemberPatch> members =
        request.decodeBody(body ->
            body.getObjects("members", ObservationJson.MAX_ROW_COUNT, MemberJson::readMember));
    long systemTime = getSetup(request).applyEnrolments(request.getCaller(), members);
    if (members.size() <= MAX_INTERACTIVE_MEMBER_COUNT) {
      ledger.getCandidates().awaitMatcher(systemTime);
    }
    return Replies.ofCommit(systemTime);
  }

  private Reply putVisits(Request request) {
    List<Visit> visits =
        request.decodeBody(body ->
            body.getObjects("visits", ObservationJson.MAX_ROW_COUNT, MemberJson::readVisit));
    long systemTime = getSetup(request).putVisits(request.getCaller(), visits);
    List<String> clinicianIds = ledger.getCaseloads().listCliniciansWithoutDevice(visits);
    return Replies.ofCommit(
        systemTime,
        json -> {
          if (!clinicianIds.isEmpty()) {
            json.putStrings("clinicianIdsWithoutDevice", clinicianIds);
          }
        });
  }

  private Reply listVisits(Request request) {
    String clinicianId = Queries.getFilter(request, "clinicianId");
    String memberId = Queries.getMemberFilter(request);
    if (clinicianId.isEmpty() && memberId.isEmpty()) {
      throw Problem.INVALID_REQUEST
          .toException("clinicianId or memberId is required")
          .withProperty("field", "clinicianId");
    }
    return Replies.ofPage(
        request,
        "visits",
        ledger
            .getCaseloads()
            .listVisits(
                request.getCaller(),
                clinicianId,
                memberId,
                Queries.getTimeRange(request),
                Queries.getPage(request)),
        (json, visit) -> {
          MemberJson.writeVisit(json, visit);
          json.put("memberId", visit.getMemberId());
        });
  }

  private Reply advanceClock(Request request) {
    Duration advance = request.decodeBody(body -> body.get("advance", Times::parseDuration));
    if (!hasSimulatedClock) {
      throw Problem.CLOCK_NOT_SIMULATED.toException(
          "The cluster was not started with --clock simulated");
    }
    return Replies.ofCommit(
        getSetup(request)
            .advanceClock(request.getCaller(), TimeUnit.MICROSECONDS.convert(advance)));
  }

  private SetupService getSetup(Request request) {
    return ledger.getRequestServices(request.computeRequestId()).setup();
  }
}
