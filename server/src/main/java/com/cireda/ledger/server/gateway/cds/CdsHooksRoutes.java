package com.cireda.ledger.server.gateway.cds;

import com.cireda.ledger.engine.patient.DemographicMatch.Agreement;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.server.gateway.api.Replies;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.format.SyncJson;
import com.cireda.ledger.server.gateway.format.VerdictJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.SyncReply;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user's token reads cards. A device's token gets cards from a recorded package, and its feedback
 * is revalidated like a tablet's actions.
 */
public final class CdsHooksRoutes {
  private static final String HOOK = "patient-view";
  private static final String SERVICE_ID = "cireda-recommendations";

  /** Feedback consumes sequence numbers, which would collide with those of a tablet's outbox. */
  private static final String DEVICE_PREFIX = "cds-";

  private record Call(String patientId, Demographics patient) {}

  private final Ledger ledger;

  public CdsHooksRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  public List<Route> getRoutes() {
    return Stream.concat(
            createRoutes("", _ -> null),
            createRoutes("/cds/{source}", request -> request.getPathIdentifier("source")))
        .toList();
  }

  private Stream<Route> createRoutes(
      String baseUrl, Function<Request, @Nullable String> getSourceId) {
    String service = baseUrl + "/cds-services/" + SERVICE_ID;
    return Stream.of(
        Route.get(baseUrl + "/cds-services", Access.PUBLIC, _ -> listServices()),
        Route.post(
            service,
            Access.of(Role.ADMIN, Role.AUDITOR, Role.DEVICE),
            request -> viewPatient(request, getSourceId.apply(request))),
        Route.post(service + "/feedback", Access.of(Role.DEVICE), this::recordFeedback));
  }

  private static Reply listServices() {
    return Reply.ofJson(json ->
        json.putObjects(
            "services",
            List.of(SERVICE_ID),
            (_, id) -> {
              json.put("id", id);
              json.put("hook", HOOK);
              json.put("title", "Cireda Ledger recommendations");
              json.put(
                  "description",
                  "A member's open recommendations, with their evidence and freshness.");
              json.put(
                  "usageRequirements",
                  "Calls need a Cireda Ledger bearer token, and context.patientId must be a member id or, under the base URL /cds/SOURCE, a patient id of that source.");
              json.putObject("prefetch", _ -> json.put("patient", "Patient/{{context.patientId}}"));
            }));
  }

  private Reply viewPatient(Request request, @Nullable String sourceId) {
    boolean isDevice = request.getCaller().kind() == Credential.Kind.DEVICE;
    Principal caller = isDevice ? getDevice(request) : request.getCaller();
    Call call = request.decodeBody(CdsHooksRoutes::readCall);
    Map<String, Member> candidates = ledger.getPatients().findMembers(caller, call.patientId());
    if (!isDevice) {
      Member member = PatientResolver.resolveMember(candidates, sourceId, call.patient());
      Advice advice =
          ledger.getReads().getAdvice(caller, member.getMemberId(), OptionalLong.empty()).value();
      PatientResolver.checkSameIdentity(member, advice.member());
      return Reply.ofJson(json -> Cards.writeCards(json, advice, null, /* isUnconfirmed= */ false));
    }
    PackageView issued =
        issuePackage(
            caller, PatientResolver.findDeviceCandidates(candidates, sourceId, call.patient()));
    boolean isUnconfirmed =
        PatientResolver.isAmbiguous(candidates, sourceId)
            && PatientResolver.compareNames(call.patient(), issued.advice().member())
                == Agreement.UNKNOWN;
    return Reply.ofJson(json ->
        Cards.writeCards(json, issued.advice(), issued.issued().getPackageId(), isUnconfirmed));
  }

  /** Every refusal is the same, so that it says nothing about a member outside the caseload. */
  private PackageView issuePackage(Principal device, Map<String, Member> candidatesById) {
    ProblemException refusal =
        Problem.PATIENT_UNAVAILABLE.toException(
            "context.patientId and prefetch.patient do not identify one member with whom the device's clinician has a current visit");
    SyncReply reply;
    try {
      reply = ledger.getSync().issuePackage(device, candidatesById::containsKey);
    } catch (LedgerException e) {
      throw e.getCode() == LedgerException.Code.NOT_FOUND ? refusal : e;
    }
    if (!reply.complete() && reply.packages().isEmpty()) {
      throw new LedgerException(
          LedgerException.Code.OUTCOME_UNKNOWN, "the member's partition has halted");
    }
    PackageView issued = reply.packages().stream().findAny().orElseThrow(() -> refusal);
    Member member = issued.advice().member();
    PatientResolver.checkSameIdentity(
        Objects.requireNonNull(candidatesById.get(member.getMemberId())), member);
    return issued;
  }

  private Reply recordFeedback(Request request) {
    List<Action> actions =
        request.decodeBody(body ->
            body.ignoreUnknownFields()
                .getObjects("feedback", SyncJson.MAX_ACTION_COUNT, CdsHooksRoutes::readFeedback));
    var outcome = new FeedbackRecorder(ledger).recordFeedback(getDevice(request), actions);
    SyncReply reply = outcome.reply();
    return Replies.ofCommit(
            reply.systemTime(),
            json -> json.putObjects("results", outcome.results(), VerdictJson::writeAction))
        .withStatus(reply.complete() ? 200 : 202);
  }

  private static Principal getDevice(Request request) {
    if (!request.getCaller().id().startsWith(DEVICE_PREFIX)) {
      throw Problem.FORBIDDEN.toException(
          "A CDS client's deviceId must start with '" + DEVICE_PREFIX + "'");
    }
    return request.getCaller();
  }

  private static Call readCall(JsonFields body) {
    body.ignoreUnknownFields().get("hook", hook -> Texts.checkChoice(hook, HOOK));
    body.getIdentifier("hookInstance");
    String patientId =
        body.getObject(
            "context",
            context -> {
              context.ignoreUnknownFields().get("userId", Texts::checkLabel);
              return context.getIdentifier("patientId");
            });
    return new Call(
        patientId,
        body.findObject(
                "prefetch",
                prefetch ->
                    prefetch
                        .ignoreUnknownFields()
                        .findObject("patient", PatientResolver::readPatient))
            .flatMap(patient -> patient)
            .orElse(Demographics.getDefaultInstance()));
  }

  private static Action readFeedback(JsonFields item) {
    String outcome =
        item.ignoreUnknownFields()
            .get("outcome", text -> Texts.checkChoice(text, "accepted", "overridden"));
    Action.Builder action =
        item.get("card", CardId::parse)
            .toAction()
            .setKind(outcome.equals("accepted") ? Action.Kind.ACCEPT : Action.Kind.DISMISS)
            .setOccurredAt(item.get("outcomeTimestamp", Times::parseTime));
    return item.findObject("overrideReason", reason -> readOverrideReason(reason, action))
        .orElse(action)
        .build();
  }

  private static Action.Builder readOverrideReason(JsonFields fields, Action.Builder action) {
    fields.ignoreUnknownFields().find("userComment", Texts::checkNote).ifPresent(action::setNote);
    fields.findObject("reason", CdsHooksRoutes::readCoding).ifPresent(action::setOverrideReason);
    return action;
  }

  /** Returns {@code SYSTEM|CODE}. Reasons are the client's own, so a code alone has no meaning. */
  private static String readCoding(JsonFields coding) {
    String code = coding.ignoreUnknownFields().get("code", Texts::checkLabel);
    return coding.find("system", Texts::checkLabel).map(system -> system + "|" + code).orElse(code);
  }
}
