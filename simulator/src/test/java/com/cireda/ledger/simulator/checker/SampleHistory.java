package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.history.Attempt;
import com.cireda.ledger.simulator.history.Body;
import com.cireda.ledger.simulator.history.Exchange;
import com.cireda.ledger.simulator.history.HistoryWriter;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.population.PopulationSize;
import com.cireda.ledger.simulator.population.PopulationSpec;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** A short correct history, defined step by step, whose named steps a test can corrupt. */
final class SampleHistory {
  private static final Instant START = Instant.parse("2027-01-07T00:00:00Z");
  private static final List<String> KINDS =
      List.of("lab", "pharmacy", "clinic", "claims", "adt", "home");
  private static final byte[] PRIVATE_KEY = new byte[Ed25519.SECRET_KEY_SIZE];
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();
  private static final Population POPULATION =
      new Population(new PopulationSpec(1, 0, new PopulationSize(6, 2, 1, 0, 0, 0, 0)));
  private static final int SILENT_SECOND = 50 * 86_400;

  private static final String ORDER =
      "'patientId':'p','recordId':'order','revision':1,'type':'medicationOrder','system':'http://www.nlm.nih.gov/research/umls/rxnorm','code':'860975','validFrom':'2027-01-01'";
  private static final String DIABETES =
      "'patientId':'p','recordId':'diabetes','revision':1,'type':'condition','system':'http://snomed.info/sct','code':'44054006','validFrom':'2020'";

  /** One attempt. The JSON uses single quotes; {@code payload} is signed into the reply. */
  static final class Step {
    String method;
    String path;
    String request;
    String reply;
    String payload;
    int status = 200;
    boolean hasValidSignature = true;
  }

  private final Map<String, Step> steps = new LinkedHashMap<>();

  SampleHistory() {
    addSetup();
    addDecisions();
    addCorrection();
    addSplit();
    addSilence();
  }

  Step getStep(String name) {
    return Objects.requireNonNull(steps.get(name), name);
  }

  static String formatTime(int second) {
    return Micros.format(Micros.of(START.plusSeconds(second)));
  }

  CheckReport checkHistory(Path directory) throws IOException {
    writeSteps(directory);
    return Checker.checkHistory(directory, POPULATION, START, new Findings());
  }

  CheckReport checkHistory(Path directory, ClusterReader reader) throws IOException {
    writeSteps(directory);
    return Checker.checkHistory(directory, POPULATION, START, reader);
  }

  private void writeSteps(Path directory) throws IOException {
    try (var writer = new HistoryWriter(directory, "clock")) {
      long nanos = 0;
      for (Step step : steps.values()) {
        var attempt = new Attempt("n1", step.method, step.path, ++nanos, ++nanos, step.status);
        writer.appendExchange(
            new Exchange(attempt, Body.of(toJson(step.request)), Body.of(encodeReply(step))));
      }
    }
  }

  private void addSetup() {
    byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(PRIVATE_KEY, 0, publicKey, 0);
    addStep(
        "keys",
        "GET",
        SigningKeys.PATH,
        "",
        "{'keys':[{'kid':'k','x':'%s'}]}".formatted(BASE64.encodeToString(publicKey)));
    for (String kind : KINDS) {
      addWrite(
          "source " + kind,
          "PUT",
          "/v1/sources/" + kind,
          "{'kind':'%s','maxLag':'PT24H'}".formatted(kind),
          1);
    }
    KINDS.forEach(
        kind -> addRows("watermark " + kind, kind, "[],'watermark':'" + formatTime(0) + "'", 2));
    addWrite(
        "member",
        "POST",
        "/v1/members",
        "{'members':[{'memberId':'a','name':'Ada','birthDate':'1960-01-01','sex':'female','identifiers':[{'sourceId':'lab','patientId':'p'},{'sourceId':'clinic','patientId':'p'}]}]}",
        3);
    addWrite("device d1", "POST", "/v1/devices", "{'deviceId':'d1','clinicianId':'c'}", 4);
    addWrite("device d2", "POST", "/v1/devices", "{'deviceId':'d2','clinicianId':'c'}", 5);
    addWrite("device d1 again", "POST", "/v1/devices", "{'deviceId':'d1','clinicianId':'c'}", 5);
    addWrite(
        "visit",
        "POST",
        "/v1/visits",
        "{'visits':[{'visitId':'v','clinicianId':'c','memberId':'a','start':'%s'}]}"
            .formatted(formatTime(3600)),
        5);
    addRows("order", "clinic", "[{" + ORDER + "}]", 6);
    addRead(
        "no advice",
        "/v1/members/a/recommendations",
        6,
        "'stale':false,'staleAt':'%s'".formatted(formatTime(86_400)));
    addRows("egfr", "lab", "[{" + formatEgfr(1, 24) + "}]", 7);
  }

  private void addDecisions() {
    for (int device = 1; device <= 2; device++) {
      int second = 10 + device;
      addStep(
                  "download d" + device,
                  "POST",
                  "/v1/devices/d" + device + "/sync",
                  "{}",
                  "{'systemTime':'%s','acknowledgedThrough':0}".formatted(formatTime(second)))
              .payload =
          "{'packageId':'p%d','deviceId':'d%d','memberId':'a','identityVersion':1,'systemTime':'%s','expiresAt':'%s','member':{'name':'Ada','birthDate':'1960-01-01'},'currentWatermarks':{%s},%s}"
              .formatted(
                  device,
                  device,
                  formatTime(second),
                  formatTime(second + 96 * 3600),
                  KINDS.stream()
                      .map(kind -> "'%s':'%s'".formatted(kind, formatTime(0)))
                      .collect(Collectors.joining(",")),
                  formatView("open"));
    }
    addUpload("accept", 1, 20, 20, "'outcome':'applied'", 1, 2);
    addRead("facts before resend", "/v1/members/a/facts", 20, formatFacts(1, 24, 7));
    addUpload("resend", 1, 21, 20, "'outcome':'applied'", 1, 2);
    addUpload("second device", 2, 22, 22, "'outcome':'conflict','reason':'alreadyDecided'", 1);
    addRead("recommendations", "/v1/members/a/recommendations", 23, formatView("accepted"));
    addRead("facts", "/v1/members/a/facts", 24, formatFacts(1, 24, 7));
  }

  private void addCorrection() {
    addRows("refused", "lab", "[{" + formatEgfr(9, 90) + "}]", 29).status = 429;
    addRows("correction attempt", "lab", "[{" + formatEgfr(2, 60) + "}]", 29).status = 503;
    addRead("facts before correction", "/v1/members/a/facts", 29, formatFacts(1, 24, 7));
    addRows("correction", "lab", "[{" + formatEgfr(2, 60) + "}]", 30);
    addUpload("withdrawn", 1, 31, 31, "'outcome':'conflict','reason':'withdrawn'", 3);
    addRead("facts after correction", "/v1/members/a/facts", 32, formatFacts(2, 60, 30));
    addRead("facts as of", "/v1/members/a/facts?asOf=" + formatTime(24), 24, formatFacts(1, 24, 7));
    String item = "{'deviceId':'d%d','sequence':%d,%s,'systemTime':'%s'}";
    addRead(
        "actions as of",
        "/v1/members/a/actions?asOf=" + formatTime(21),
        21,
        "'actions':["
            + item.formatted(1, 1, "'outcome':'applied'", formatTime(20))
            + ","
            + item.formatted(1, 2, "'outcome':'applied'", formatTime(20))
            + "]");
  }

  private void addSplit() {
    addWrite(
        "split",
        "POST",
        "/v1/identity/splits",
        "{'changeId':'s','memberId':'a','intoMemberId':'b','identifiers':[{'sourceId':'lab','patientId':'p'}]}",
        40);
    Step recall =
        addUpload("recall", 2, 41, 41, "'outcome':'conflict','reason':'identityChanged'", 2);
    String held = "[{'memberId':'a','packageId':'p2'}],";
    recall.request = "{'held':" + held + recall.request.substring(1);
    recall.reply = "{'recalls':" + held + recall.reply.substring(1);
    addRead(
        "facts of target",
        "/v1/members/b/facts",
        42,
        "'facts':[%s]".formatted(formatFact("lab", formatEgfr(2, 60), 30)));
    addRead(
        "facts of origin",
        "/v1/members/a/facts",
        42,
        "'facts':[%s]".formatted(formatFact("clinic", ORDER, 6)));
    addRead(
        "trace",
        "/v1/identity/changes/s/trace",
        43,
        """
        'facts':[{'sourceId':'lab','recordId':'egfr','revision':1},{'sourceId':'lab','recordId':'egfr','revision':2}],
        'recommendationVersions':[{'recommendationId':'a:metformin-renal','version':1}],
        'packages':[{'packageId':'p1','deviceId':'d1'},{'packageId':'p2','deviceId':'d2','recalledAt':'%s'}],
        'actions':[{'deviceId':'d1','sequence':1},{'deviceId':'d1','sequence':2},{'deviceId':'d1','sequence':3},
                   {'deviceId':'d2','sequence':1},{'deviceId':'d2','sequence':2}]
        """
            .formatted(formatTime(41)));
  }

  private void addSilence() {
    addRows("diabetes", "clinic", "[{" + DIABETES + "}]", SILENT_SECOND);
    String cannotAssess =
        Stream.of(Rule.values())
            .map(rule ->
                "{'ruleId':'%s','sources':['%s']}"
                    .formatted(rule.getId(), String.join("','", rule.getNeededKinds())))
            .collect(Collectors.joining(","));
    addRead(
        "silence",
        "/v1/members/a/recommendations",
        SILENT_SECOND + 1,
        "'stale':true,'staleAt':'%s','cannotAssess':[%s],'recommendations':[]"
            .formatted(formatTime(86_400), cannotAssess));
  }

  private static String formatEgfr(int revision, int value) {
    return "'patientId':'p','recordId':'egfr','revision':%d,'type':'lab','system':'http://loinc.org','code':'33914-3','value':%d,'validFrom':'2027-01-05T09:00:00Z'"
        .formatted(revision, value);
  }

  private static String formatFact(String sourceId, String fields, int second) {
    return "{'sourceId':'%s',%s,'systemTime':'%s'}".formatted(sourceId, fields, formatTime(second));
  }

  private static String formatFacts(int revision, int value, int second) {
    return "'facts':[%s,%s]"
        .formatted(
            formatFact("clinic", ORDER, 6), formatFact("lab", formatEgfr(revision, value), second));
  }

  private static String formatView(String disposition) {
    return """
    'stale':false,'staleAt':'%s','recommendations':[{'recommendationId':'a:metformin-renal','version':1,
    'severity':'critical','disposition':'%s','staleAt':'%1$s','watermarks':{'lab':'%3$s','pharmacy':'%3$s','clinic':'%3$s'},
    'supporting':[%4$s,%5$s]}]
    """
        .formatted(
            formatTime(86_400),
            disposition,
            formatTime(0),
            formatFact("clinic", ORDER, 6),
            formatFact("lab", formatEgfr(1, 24), 7));
  }

  private Step addUpload(
      String name,
      int device,
      int replySecond,
      int verdictSecond,
      String verdict,
      int... sequences) {
    return addStep(
        name,
        "POST",
        "/v1/devices/d" + device + "/sync",
        "{'packages':'none','actions':[%s]}"
            .formatted(
                IntStream.of(sequences)
                    .mapToObj(sequence ->
                        "{'sequence':%d,'memberId':'a','packageId':'p%d','recommendationId':'a:metformin-renal','recommendationVersion':1,'kind':'accept','occurredAt':'2027-01-07T00:00:15Z'}"
                            .formatted(sequence, device))
                    .collect(Collectors.joining(","))),
        "{'systemTime':'%s','acknowledgedThrough':%d,'results':[%s]}"
            .formatted(
                formatTime(replySecond),
                sequences[sequences.length - 1],
                IntStream.of(sequences)
                    .mapToObj(sequence ->
                        "{'sequence':%d,%s,'systemTime':'%s'}"
                            .formatted(sequence, verdict, formatTime(verdictSecond)))
                    .collect(Collectors.joining(","))));
  }

  private Step addRows(String name, String sourceId, String observations, int second) {
    return addWrite(
        name,
        "POST",
        "/v1/sources/" + sourceId + "/observations",
        "{'observations':" + observations + "}",
        second);
  }

  private Step addWrite(String name, String method, String path, String request, int second) {
    return addStep(name, method, path, request, "{'systemTime':'" + formatTime(second) + "'}");
  }

  private void addRead(String name, String path, int second, String fields) {
    addStep(name, "GET", path, "", "{'asOf':'" + formatTime(second) + "'," + fields + "}");
  }

  private Step addStep(String name, String method, String path, String request, String reply) {
    var step = new Step();
    step.method = method;
    step.path = path;
    step.request = request;
    step.reply = reply;
    steps.put(name, step);
    return step;
  }

  private static byte[] encodeReply(Step step) throws IOException {
    if (step.payload == null) {
      return toJson(step.reply);
    }
    String header = BASE64.encodeToString(toJson("{'alg':'EdDSA','kid':'k','b64':false}"));
    byte[] input = toJson(header + "." + step.payload + (step.hasValidSignature ? "" : " "));
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    Ed25519.sign(PRIVATE_KEY, 0, input, 0, input.length, signature, 0);
    ObjectNode reply = Json.parse(toJson(step.reply), ObjectNode.class);
    reply
        .putArray("packages")
        .addObject()
        .put("protected", header)
        .put("payload", step.payload.replace('\'', '"'))
        .put("signature", BASE64.encodeToString(signature));
    return Json.MAPPER.writeValueAsBytes(reply);
  }

  private static byte[] toJson(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }
}
