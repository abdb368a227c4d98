package com.cireda.ledger.cli.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The largest legal request of each operation, in an order in which the writes give the reads full
 * pages. Caller K has the user uK, the source sK and the devices cds-K and tK.
 *
 * <p>In a template, single quotes stand for double quotes, {@code <name>} for a value of the
 * caller, {@code #} for an item's index, and {@code ~N} for N characters that differ by item.
 */
final class RouteCases {
  private static final int MIB = 1 << 20;
  private static final Pattern VARIABLE = Pattern.compile("[<{](\\w+)[>}]");
  private static final Pattern FILLER = Pattern.compile("~(\\d+)");

  private static final String IDENTIFIER = "{'sourceId': 's0', 'patientId': 'split-<k>-#'}";
  private static final String SPLIT =
      "{'changeId': 'split<k>', 'memberId': 'pair<k>', 'intoMemberId': 'part<k>', 'reason': '~16384', 'identifiers': [*]}";
  private static final String HOOK =
      "{'hook': 'patient-view', 'hookInstance': 'h', 'context': {'userId': 'u', 'patientId': 'big'}, 'extension': [*]}";
  private static final String FEEDBACK =
      "{'card': '<card>', 'outcome': 'overridden', 'outcomeTimestamp': '<now>', 'overrideReason': {'userComment': '~700'}}";
  private static final String SEALED = "{'sequence': 1#, 'clinicianId': 't<k>', 'sealed': '~%d'}";

  private enum Caller {
    NOBODY,
    USER,
    SOURCE,
    CDS,
    TABLET,
    LEAVER
  }

  /** By default the user sends no body, gets status 200 and leaves an audit record. */
  static final class RouteCase {
    private final String operationId;
    private Caller caller = Caller.USER;
    private String query = "";
    private int maxBodyBytes;
    private String body = "";
    private String item = "";
    private int itemCount;
    private int expectedStatus = 200;
    private boolean isAudited = true;
    private final Map<String, String> pathValues = new HashMap<>();

    private RouteCase(String operationId) {
      this.operationId = operationId;
    }

    String getOperationId() {
      return operationId;
    }

    int getExpectedStatus() {
      return expectedStatus;
    }

    boolean isAudited() {
      return isAudited;
    }

    String formatActor(int callerIndex) {
      return switch (caller) {
            case SOURCE -> "source:s";
            case LEAVER -> "user:x";
            default -> "user:u";
          }
          + callerIndex;
    }

    /** A device's requests are recorded as its packages and actions. */
    private RouteCase setCaller(Caller newCaller) {
      caller = newCaller;
      isAudited &= List.of(Caller.USER, Caller.SOURCE, Caller.LEAVER).contains(caller);
      return this;
    }

    private RouteCase setQuery(String newQuery) {
      query = newQuery;
      return this;
    }

    private RouteCase setPathValue(String name, String value) {
      pathValues.put(name, value);
      return this;
    }

    private RouteCase setBody(String template) {
      return setBody(MIB, template);
    }

    /** Spaces fill the body up to {@code byteCount}. */
    private RouteCase setBody(int byteCount, String template) {
      maxBodyBytes = byteCount;
      body = template;
      return this;
    }

    /** The items replace the body's asterisk. */
    private RouteCase setItems(int count, String template) {
      itemCount = count;
      item = template;
      return this;
    }

    private RouteCase expectRefusal(int status) {
      expectedStatus = status;
      return skipAudit();
    }

    private RouteCase skipAudit() {
      isAudited = false;
      return this;
    }
  }

  private final List<RouteCase> cases = new ArrayList<>();
  private final List<Map<String, String>> valuesByCaller = new ArrayList<>();
  private RecordingClient client;

  RouteCases() {
    addBatches();
    addDeviceRequests();
    addIdentityChanges();
    addAdministration();
    addReads();
    addRuleChanges();
    addNodeOperations();
  }

  List<RouteCase> listCases() {
    return cases;
  }

  private RouteCase addCase(String operationId) {
    cases.add(new RouteCase(operationId));
    return cases.getLast();
  }

  private void addBatches() {
    addCase("enrolMembers")
        .setBody(16 * MIB, "{'members': [*]}")
        .setItems(
            10_000,
            "{'memberId': 'm#', 'name': '~1024', 'birthDate': '1950-01-01', 'sex': 'female', 'identifiers': [{'sourceId': 's0', 'patientId': 'm#-~120'}, {'sourceId': 's1', 'patientId': 'm#-~120'}]}");
    addCase("putVisits")
        .setBody(16 * MIB, "{'visits': [*]}")
        .setItems(
            10_000,
            "{'visitId': '~128', 'clinicianId': 'busy', 'memberId': 'm#', 'start': '<now>'}");
    addCase("ingest")
        .setCaller(Caller.SOURCE)
        .skipAudit()
        .setBody(16 * MIB, "{'observations': [*]}")
        .setItems(
            10_000,
            "{'patientId': 'big', 'recordId': 'r#', 'revision': 1, 'type': 'lab', 'system': 'urn:local', 'code': 'c#', 'display': '~1450', 'validFrom': '<now>'}");
    addCase("registerPatients")
        .setCaller(Caller.SOURCE)
        .skipAudit()
        .setBody(16 * MIB, "{'patients': [*]}")
        .setItems(
            1000,
            "{'patientId': 'p#', 'name': '~1024', 'birthDate': '1950-01-01', 'sex': 'female', 'aliases': ["
                + "{'name': '~1024'}, ".repeat(7)
                + "{'name': '~1024'}]}");
    addCase("saveDependencies")
        .setCaller(Caller.SOURCE)
        .skipAudit()
        .setBody(16 * MIB, "{'dependencies': [*]}")
        .setItems(
            1000,
            "{'recordId': 'd#', 'targetId': 't#', 'targetVersion': '1', 'content': '~16384'}");
    addCase("listOutdatedDependencies")
        .setCaller(Caller.SOURCE)
        .setBody(16 * MIB, "{'targets': [*]}")
        .setItems(1000, "{'targetId': 't#', 'targetVersion': '~128'}");
    addCase("saveListenerSession")
        .setCaller(Caller.SOURCE)
        .skipAudit()
        .setBody("{'sessionId': '~128', 'ended': true}");
    addCase("lookUpIdentifiers")
        .setBody(16 * MIB, "{'identifiers': [*]}")
        .setItems(10_000, "{'sourceId': 's0', 'patientId': 'm#-~120'}");
  }

  private void addDeviceRequests() {
    addCase("sync")
        .setCaller(Caller.TABLET)
        .setBody(8 * MIB, "{'chart': true, 'actions': [*]}")
        .setItems(
            1000,
            "{'sequence': 1#, 'memberId': 'big', 'packageId': '<packageId>', 'recommendationId': '{recommendationId}', 'recommendationVersion': 1, 'kind': 'accept', 'occurredAt': '<now>', 'note': '~8000'}");
    addCase("relayActions")
        .setCaller(Caller.TABLET)
        .setBody(
            8 * MIB, "{'originDeviceId': 'r<k>', 'relayGrant': '<relayGrant>', 'actions': [*]}")
        .setItems(1000, SEALED.formatted(8200));
    // The refusal follows the decryption of every action.
    addCase("uploadSealedActions")
        .setCaller(Caller.NOBODY)
        .setBody("{'uploadGrant': '<uploadGrant>', 'actions': [*]}")
        .setItems(1000, SEALED.formatted(960))
        .expectRefusal(403);
    addCase("grantUnscheduledAccess")
        .setCaller(Caller.TABLET)
        .setBody("{'memberId': 'm<k>', 'reason': '~16384'}");
    addCase("markNoticesRead")
        .setCaller(Caller.TABLET)
        .setBody("{'notices': [*]}")
        .setItems(500, "{'deviceId': '~128', 'sequence': 1#, 'systemTime': '<now>'}");
    addCase("awaitNews").setCaller(Caller.TABLET).setBody("{'after': '<now>', 'waitSeconds': 1}");
    addCase("issueStorageKey").setCaller(Caller.TABLET);
    for (String suffix : List.of("", "ForSource")) {
      addCase("callPatientView" + suffix)
          .setCaller(Caller.CDS)
          .setBody(HOOK)
          .setItems(300_000, "{}");
      addCase("sendCdsFeedback" + suffix)
          .setCaller(Caller.CDS)
          .setBody("{'feedback': [*]}")
          .setItems(1000, suffix.isEmpty() ? FEEDBACK : FEEDBACK.replace("~700", "~701"));
    }
  }

  private void addIdentityChanges() {
    addCase("previewSplit").setBody(SPLIT).setItems(1000, IDENTIFIER);
    addCase("splitMember").setBody(SPLIT).setItems(1000, IDENTIFIER);
    addCase("mergeMembers")
        .setBody(
            "{'changeId': 'merge<k>', 'fromMemberId': 'part<k>', 'intoMemberId': 'big', 'reason': '~16384'}")
        .setPathValue("k", "0");
    addCase("linkPatients")
        .setBody(16 * MIB, "{'confirm': true, 'reason': '~16384', 'links': [*]}")
        .setItems(1000, "{'sourceId': 's<k>', 'patientId': 'link-~120', 'memberId': 'm#'}");
    addCase("distinguishPatient")
        .setBody("{'memberId': 'm<k>', 'otherMemberId': 'big', 'reason': '~16384'}");
    addCase("applyIdentityEvent")
        .setCaller(Caller.SOURCE)
        .skipAudit()
        .setBody(
            "{'kind': 'merge', 'patientId': 'link-~120', 'otherPatientId': 'unseen', 'occurredAt': '<now>'}");
  }

  private void addAdministration() {
    addCase("putSource")
        .setPathValue("sourceId", "new<k>")
        .setBody("{'kind': 'lab', 'scope': 'linked'}");
    addCase("putDevice").setBody("{'deviceId': '<k>-~120', 'clinicianId': '~128'}");
    addCase("putUser").setBody("{'userId': '<k>-~120', 'role': 'auditor'}");
    addCase("issueSignInCode").setBody("{'kind': 'user', 'id': '<k>-~120'}");
    addCase("revokeCredential").setBody("{'kind': 'user', 'id': '<k>-~120'}");
    addCase("revokeOwnToken").setCaller(Caller.LEAVER).setBody("{}");
    addCase("setAccessLimit").setBody("{'maxCount': 1000}");
    addCase("confirmRestore");
    addCase("rotateSigningKeys").setBody("{'generation': 1}");
    addCase("advanceClock").setBody("{'advance': 'PT1S'}");
    addCase("putSubscription").setBody("{'url': '<nodeUrl>/~900', 'since': '<now>'}");
    addCase("listSubscriptions").skipAudit();
    addCase("deleteSubscription");
    addCase("resolveQuarantined")
        .setPathValue("quarantineId", "q<k>")
        .setBody("{'reason': '~16384'}");
    addCase("resolveReview").setBody("{'note': '~16384'}");
    // These need a code or a provider, and are refused once their body is parsed.
    addCase("redeemSignInCode")
        .setCaller(Caller.NOBODY)
        .setBody(1 << 10, "{'code': '~1000'}")
        .expectRefusal(401);
    addCase("signInWithProvider")
        .setCaller(Caller.NOBODY)
        .setBody(32 << 10, "{'kind': 'user', 'idToken': '~16384'}")
        .expectRefusal(404);
    addCase("refreshSession")
        .setCaller(Caller.NOBODY)
        .setBody(32 << 10, "{'token': '~1024', 'refreshToken': '~16384'}")
        .expectRefusal(401);
    addCase("releaseAccount").setBody("{'username': '~128'}").expectRefusal(404);
  }

  private void addReads() {
    splitWords(
            """
            listQuarantined listQuarantinedFacts listArchivedMessages
            listDuplicates listCandidates listMembers getMember getRecommendations listActions
            listVersions listLatestVersions listMemberEdits listPackages getPackage readDevice
            listAudit listIdentityChanges traceIdentityChange listRecommendations exportMember
            listReviews listMergedIds
            """)
        .forEach(this::addCase);
    addCase("listDisputedReadings").setPathValue("quarantineId", "dispute");
    addCase("getRenewal");
    addCase("listUnlinkedPatients").setPathValue("sourceId", "s1");
    addCase("listFacts").setQuery("history=true");
    addCase("listPatientFacts").setPathValue("sourceId", "s1").setQuery("history=true");
    addCase("listSentRows").setQuery("recordId=r1");
    addCase("previewMatch").setQuery("memberId=big&sourceId=s1&patientId=big");
    addCase("getChanges").setQuery("from=<now>");
    addCase("listVisits").setQuery("clinicianId=busy");
    addCase("listEvents").setQuery("since=<now>");
    addCase("getLatestRevision").setCaller(Caller.SOURCE).setQuery("recordId=r1");
    addCase("getLatestUpdate").setCaller(Caller.SOURCE);
    // These return no patient data.
    splitWords(
            """
            getAccessLimit listSources getSource getSourceToken getMatchCounts listDevices listUsers
            getSession countDecisions countReviews listUnclassifiedCodes getBundledRules getStatus
            getFingerprint
            """)
        .forEach(id -> addCase(id).skipAudit());
    splitWords(
            """
            getSealingKey getKeySet describeProvider discoverCdsServices getHealth getReadiness
            discoverCdsServicesForSource getMetrics getSyncSchema getOpenApi
            """)
        .forEach(id -> addCase(id).setCaller(Caller.NOBODY));
  }

  /** Each of these has every member evaluated again, so they follow the reads. */
  private void addRuleChanges() {
    addCase("putCodeMap")
        .setBody(8 * MIB, "{'mappings': [*]}")
        .setItems(50_000, "{'system': 'urn:local', 'code': 'c#-~100', 'ignore': true}");
    splitWords("validateRules previewRules activateRules")
        .forEach(id -> addCase(id).setBody("<rules>"));
    addCase("upgradeRules").setBody("{'replace': true}");
    // The bundled table, which has a quarter of the limit, and padding.
    splitWords("importTerminology replaceTerminology")
        .forEach(id -> addCase(id).setBody(8 * MIB, "<drugTable>"));
    splitWords("getCodeMap getRules getTerminology").forEach(id -> addCase(id).skipAudit());
  }

  private void addNodeOperations() {
    addCase("compact");
    addCase("startBackup");
    addCase("getBackup").skipAudit();
    // A valid change would need further nodes.
    addCase("addNode")
        .setBody("{'zone': '~128', 'host': '~128', 'httpPort': 1, 'logPort': 1, 'peerPort': 1}")
        .expectRefusal(400);
    addCase("drainNode").expectRefusal(404);
    addCase("removeNode").skipAudit();
    addCase("vouchForDisk").setQuery("nodeId=other").expectRefusal(400);
    addCase("prepareGrowth").skipAudit();
  }

  private static Iterable<String> splitWords(String text) {
    return Splitter.onPattern("\\s").omitEmptyStrings().split(text);
  }

  /** Registers the callers, and stores what no case writes. */
  void createCallers(RecordingClient newClient, int callerCount) {
    client = newClient;
    String now = client.read("/v1/sources").requireBody().required("asOf").asText();
    for (int caller = 0; caller < callerCount; caller++) {
      var values = new HashMap<String, String>();
      valuesByCaller.add(values);
      values.putAll(
          Map.of(
              "k",
              "" + caller,
              "now",
              now,
              "memberId",
              "big",
              "patientId",
              "big",
              "sourceId",
              "s0",
              "source",
              "s0",
              "changeId",
              "merge0",
              "clinicianId",
              "t<k>",
              "deviceId",
              "t<k>",
              "name",
              "b"));
      values.putAll(
          Map.of(
              "recommendationId",
              "big:metformin-renal",
              "subscriptionId",
              "w<k>",
              "nodeId",
              "n9",
              "nodeUrl",
              client.getNodes().getFirst().url().toString()));
      values.put("ADMIN", client.getAdminToken());
      for (Map.Entry<Caller, String> user :
          Map.of(Caller.USER, "u", Caller.LEAVER, "x").entrySet()) {
        putToken(
            caller,
            user.getKey(),
            "POST /v1/users",
            "{'userId': '%s<k>', 'role': 'admin'}".formatted(user.getValue()));
      }
      putToken(
          caller, Caller.SOURCE, "PUT /v1/sources/s<k>", "{'kind': 'clinic', 'scope': 'linked'}");
      putToken(
          caller, Caller.CDS, "POST /v1/devices", "{'deviceId': 'cds-<k>', 'clinicianId': 't<k>'}");
      putToken(
          caller, Caller.TABLET, "POST /v1/devices", "{'deviceId': 't<k>', 'clinicianId': 't<k>'}");
    }
    createPatient();
    IntStream.range(0, callerCount).forEach(this::createCaseload);
    createQuarantine();
  }

  private void putToken(int caller, Caller kind, String target, String body) {
    String token = sendSetup(caller, "ADMIN", target, body).required("token").asText();
    valuesByCaller.get(caller).put(kind.name(), token);
  }

  private void createPatient() {
    sendSetup(
        0,
        "ADMIN",
        "POST /v1/members",
        "{'members': [{'memberId': 'big', 'name': 'Big Chart', 'birthDate': '1950-01-01', 'sex': 'female', 'identifiers': [{'sourceId': 's0', 'patientId': 'big'}]}]}");
    sendSetup(
        0,
        "SOURCE",
        "POST /v1/sources/s0/observations",
        """
        {'observations': [
         {'patientId': 'big', 'recordId': 'order', 'revision': 1, 'type': 'medicationOrder', 'system': 'RxNorm', 'code': '860975', 'validFrom': '<now>'},
         {'patientId': 'big', 'recordId': 'egfr', 'revision': 1, 'type': 'lab', 'system': 'LOINC', 'code': '33914-3', 'value': 24, 'unit': 'mL/min/{1.73_m2}', 'validFrom': '<now>'}]}
        """);
  }

  private void createCaseload(int caller) {
    Map<String, String> values = valuesByCaller.get(caller);
    sendSetup(
        caller,
        "ADMIN",
        "POST /v1/members",
        "{'members': [{'memberId': 'pair<k>', 'name': 'Pair <k>', 'birthDate': '1950-01-01', 'sex': 'female', 'identifiers': [%s]}]}"
            .formatted(joinItems(1000, IDENTIFIER)));
    sendSetup(
        caller,
        "ADMIN",
        "POST /v1/visits",
        "{'visits': [{'visitId': 'v<k>', 'clinicianId': 't<k>', 'memberId': 'big', 'start': '<now>'}]}");
    JsonNode download = sendSetup(caller, "TABLET", "POST /v1/devices/t<k>/sync", "{}");
    values.put(
        "packageId",
        Device.parsePackage(new Outcome(200, download, false)).parsePayload().packageId());
    values.put(
        "card",
        sendSetup(caller, "CDS", "POST /cds-services/cireda-recommendations", HOOK.replace("*", ""))
            .required("cards")
            .findValuesAsText("uuid")
            .getFirst());
    values.put(
        "ORIGIN",
        sendSetup(
                caller, "ADMIN", "POST /v1/devices", "{'deviceId': 'r<k>', 'clinicianId': 't<k>'}")
            .required("token")
            .asText());
    JsonNode keys = sendSetup(caller, "ORIGIN", "POST /v1/devices/r<k>/storage-key", "{}");
    List.of("relayGrant", "uploadGrant")
        .forEach(name -> values.put(name, keys.required(name).asText()));
  }

  private void createQuarantine() {
    String target = "POST /v1/sources/s0/observations";
    String text = "'patientIds': ['quarantined'], 'content': '~100000'}";
    sendSetup(
        0,
        "SOURCE",
        target,
        "{'observations': [], 'quarantine': [%s], 'archive': [%s]}"
            .formatted(
                joinItems(64, "{'quarantineId': 'q#', 'cause': 'Unreadable', " + text),
                joinItems(64, "{'messageId': 'a#', " + text)));
    sendSetup(
        0,
        "SOURCE",
        target,
        "{'observations': [], 'quarantine': [{'quarantineId': 'dispute', 'cause': 'In doubt', 'patientIds': ['big'], 'disputedRecordIds': ['order']}]}");
  }

  private JsonNode sendSetup(int caller, String tokenName, String target, String body) {
    Map<String, String> values = valuesByCaller.get(caller);
    List<String> parts = Splitter.on(' ').splitToList(expandValues(target, values));
    byte[] json = expandValues(body, values).replace('\'', '"').getBytes(UTF_8);
    return client
        .send(Request.of(parts.getFirst(), parts.getLast(), values.get(tokenName), json))
        .requireBody();
  }

  Request createRequest(
      RouteCase routeCase, int caller, String method, String path, boolean hasLimit) {
    var values = new HashMap<>(valuesByCaller.get(caller));
    if (routeCase.caller == Caller.SOURCE) {
      values.put("sourceId", "s<k>");
    }
    values.putAll(routeCase.pathValues);
    if (path.contains("{reviewId}")) {
      JsonNode page = client.read("/v1/reviews?limit=" + (caller + 1)).requireBody();
      values.put("reviewId", page.required("items").required(caller).required("reviewId").asText());
    }
    String query = routeCase.query + (hasLimit ? "&limit=10000" : "");
    return Request.of(
        method,
        expandValues(path + (query.isEmpty() ? "" : "?" + query), values),
        values.get(routeCase.caller.name()),
        createBody(routeCase, values));
  }

  private byte[] createBody(RouteCase routeCase, Map<String, String> values) {
    if (routeCase.body.equals("<drugTable>")) {
      return Arrays.copyOf(readDrugTable(), routeCase.maxBodyBytes);
    }
    String text =
        routeCase.body.equals("<rules>")
            ? client.read("/v1/rules").requireBody().required("bundle").asText() + "\n#"
            : fillText(expandValues(routeCase.body, values), 0)
                .replace("*", joinItems(routeCase.itemCount, expandValues(routeCase.item, values)))
                .replace('\'', '"');
    byte[] content = text.getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(content, routeCase.maxBodyBytes);
    Arrays.fill(padded, content.length, padded.length, (byte) ' ');
    return padded;
  }

  private static byte[] readDrugTable() {
    try {
      return Resources.toByteArray(
          Resources.getResource("com/cireda/ledger/engine/terminology/drug-table.pb.gz"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String joinItems(int count, String template) {
    IntFunction<String> createItem =
        index -> fillText(template, index).replace("1#", "" + (index + 1)).replace("#", "" + index);
    return IntStream.range(0, count).mapToObj(createItem).collect(Collectors.joining(","));
  }

  private static String expandValues(String template, Map<String, String> values) {
    return VARIABLE
        .matcher(template)
        .replaceAll(
            match -> Matcher.quoteReplacement(expandValues(values.get(match.group(1)), values)));
  }

  private static String fillText(String template, int index) {
    String digest = Hashing.sha256().hashInt(index).toString();
    return FILLER
        .matcher(template)
        .replaceAll(match -> {
          int length = Integer.parseInt(match.group(1));
          return digest.repeat(length / digest.length() + 1).substring(0, length);
        });
  }
}
