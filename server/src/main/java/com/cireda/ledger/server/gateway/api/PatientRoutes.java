package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.format.PatientJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a feed needs to find the right patient, and the patients that need a steward. */
public final class PatientRoutes {
  private final Ledger ledger;
  private final Tokens tokens;

  public PatientRoutes(Ledger ledger, Tokens tokens) {
    this.ledger = ledger;
    this.tokens = tokens;
  }

  public List<Route> getRoutes() {
    String source = "/v1/sources/{sourceId}";
    Access access = Access.of(Role.ADMIN, Role.STEWARD, Role.SOURCE);
    return List.of(
        Route.postBatch(source + "/patients", access, this::registerPatients),
        Route.post(source + "/identity-events", access, this::applyEvent)
            .withPriority(Priority.IDENTITY),
        Route.get(source + "/patients/{patientId}/merged-ids", access, this::listMergedIds),
        Route.get(
            source + "/unlinked-patients",
            Access.of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SOURCE),
            this::listUnlinkedPatients),
        Route.get(source + "/token", Access.ADMIN, this::getToken),
        Route.get("/v1/identity/duplicates", Access.ANY_USER, this::listDuplicates));
  }

  private Reply registerPatients(Request request) {
    record Body(
        List<PatientStatement> statements, PatientService.Options options, Principal delegator) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.getObjects(
                    "patients", PatientJson.MAX_STATEMENT_COUNT, PatientJson::readStatement),
                new PatientService.Options(readEnroll(request, fields), fields.getFlag("confirm")),
                readDelegator(request, fields)));
    if (body.options().confirm() && isSource(request)) {
      throw Problem.FORBIDDEN.toException("confirm requires a steward's or an admin's token");
    }
    var result =
        ledger
            .getRequestServices(request.computeRequestId(), body.delegator())
            .patients()
            .registerPatients(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                body.statements(),
                body.options());
    return Replies.ofCommit(
        result.systemTime(),
        json -> json.putObjects("patients", result.value(), PatientJson::writeOutcome));
  }

  private Reply applyEvent(Request request) {
    record Body(IdentityEvent event, boolean enroll, Principal delegator) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                PatientJson.readEvent(fields),
                readEnroll(request, fields),
                readDelegator(request, fields)));
    var result =
        ledger
            .getRequestServices(request.computeRequestId(), body.delegator())
            .patients()
            .applyEvent(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                body.event(),
                body.enroll());
    ledger
        .getIngestion()
        .withdrawMergedClaims(
            request.getCaller(), request.getPathIdentifier("sourceId"), body.event().patientId());
    return Replies.ofCommit(result.systemTime(), json -> json.put("changed", result.value()));
  }

  /** Returns the source for which a user acts, or else the caller. */
  private Principal readDelegator(Request request, JsonFields fields) {
    Optional<Principal> source =
        fields.find("sourceToken", token -> tokens.verifyToken("Bearer " + token));
    if (source.isPresent()
        && (source.get().kind() != Credential.Kind.SOURCE
            || !source.get().id().equals(request.getPathIdentifier("sourceId")))) {
      throw Problem.FORBIDDEN.toException("sourceToken is not a token of this source");
    }
    return source.orElse(request.getCaller());
  }

  private Reply listMergedIds(Request request) {
    return Replies.ofRead(
        ledger
            .getPatients()
            .listMergedIds(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                request.getPathIdentifier("patientId"),
                findDeletion(request)),
        (json, ids) -> json.putStrings("patientIds", ids));
  }

  private static PatientService.@Nullable Deletion findDeletion(Request request) {
    return request
        .findQuery("recordId", Texts::checkLabel)
        .map(recordId ->
            new PatientService.Deletion(
                recordId,
                request.getQuery("revision", PatientRoutes::parseRevision),
                request.getQuery("occurredAt", Times::parseTime)))
        .orElse(null);
  }

  private static long parseRevision(String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw new InvalidValueException("must be a whole number of at most 18 digits");
    }
    return Long.parseLong(text);
  }

  private Reply listUnlinkedPatients(Request request) {
    return Replies.ofPage(
        request,
        "patients",
        ledger
            .getPatients()
            .listUnlinkedPatients(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                Queries.getPage(request)),
        (json, patient) -> {
          json.put("patientId", patient.patientId());
          json.put("factCount", patient.factCount());
          if (patient.stated().getSerializedSize() > 0) {
            json.putObject("stated", _ -> MemberJson.writeDemographics(json, patient.stated()));
          }
        });
  }

  private Reply getToken(Request request) {
    return Replies.ofRead(
        ledger
            .getAccess()
            .getSourcePrincipal(request.getCaller(), request.getPathIdentifier("sourceId")),
        (json, principal) -> json.put("token", tokens.issueToken(principal)));
  }

  private Reply listDuplicates(Request request) {
    return Replies.ofPage(
        request,
        "duplicates",
        ledger.getPatients().listDuplicates(request.getCaller(), Queries.getPage(request)),
        (json, duplicates) -> {
          json.put("sharedIdentifier", duplicates.type());
          json.putObjects("members", duplicates.members(), MemberJson::writeMember);
          if (duplicates.omittedCount() > 0) {
            json.put("omittedCount", duplicates.omittedCount());
          }
        });
  }

  /** Enrolment can link a source to an existing member, so a source needs the permission. */
  private boolean readEnroll(Request request, JsonFields fields) {
    boolean enroll = fields.getFlag("enroll");
    if (enroll
        && isSource(request)
        && ledger.getReads().listSources(request.getCaller(), OptionalLong.empty()).value().stream()
            .noneMatch(source ->
                source.getSourceId().equals(request.getCaller().id()) && source.getMayEnroll())) {
      ledger.refuseRequest(
          request.getCaller(),
          request.computeRequestId(),
          new LedgerException(
              LedgerException.Code.FORBIDDEN,
              "This source may not enroll; an admin can set mayEnroll with PUT /v1/sources/"
                  + request.getCaller().id()));
    }
    return enroll;
  }

  private static boolean isSource(Request request) {
    return request.getCaller().kind() == Credential.Kind.SOURCE;
  }
}
