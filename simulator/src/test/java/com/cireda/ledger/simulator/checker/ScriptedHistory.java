package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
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
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * A history of named steps that a test can corrupt. It starts with two devices, and a member with
 * metformin and a low eGFR.
 */
abstract class ScriptedHistory {
  private static final Instant START = Instant.parse("2027-01-07T00:00:00Z");
  private static final List<String> KINDS =
      List.of("lab", "pharmacy", "clinic", "claims", "adt", "home");
  private static final byte[] PRIVATE_KEY = new byte[Ed25519.SECRET_KEY_SIZE];
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();
  private static final Population POPULATION =
      new Population(new PopulationSpec(1, 0, new PopulationSize(6, 2, 1, 0, 0, 0, 0)));
  static final String ORDER =
      "'patientId':'p','recordId':'order','revision':1,'type':'medicationOrder','system':'http://www.nlm.nih.gov/research/umls/rxnorm','code':'860975','validFrom':'2027-01-01'";

  /** One attempt. The JSON uses single quotes; {@code payload} is signed into the reply. */
  static final class Step {
    String method;
    String path;
    String request;
    String reply;
    String payload;
    int status = 200;
    boolean hasValidSignature = true;

    /** If not null, the reply is recorded in condensed form, with this package. */
    PackageSummary summary;
  }

  private final Map<String, Step> steps = new LinkedHashMap<>();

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
            new Exchange(
                attempt,
                Body.of(toJson(step.request)),
                step.summary == null ? Body.of(encodeReply(step)) : condenseReply(step)));
      }
    }
  }

  ScriptedHistory() {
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

  static String formatEgfr(int revision, int value) {
    return "'patientId':'p','recordId':'egfr','revision':%d,'type':'lab','system':'http://loinc.org','code':'33914-3','value':%d,'validFrom':'2027-01-05T09:00:00Z'"
        .formatted(revision, value);
  }

  static String formatFact(String sourceId, String fields, int second) {
    return "{'sourceId':'%s',%s,'systemTime':'%s'}".formatted(sourceId, fields, formatTime(second));
  }

  static String formatPackage(String packageId, String deviceId, int second, String fields) {
    return "{'packageId':'%s','deviceId':'%s','memberId':'a','identityVersion':1,'systemTime':'%s','expiresAt':'%s','member':{'name':'Ada','birthDate':'1960-01-01'},'currentWatermarks':{%s},%s}"
        .formatted(
            packageId,
            deviceId,
            formatTime(second),
            formatTime(second + 96 * 3600),
            KINDS.stream()
                .map(kind -> "'%s':'%s'".formatted(kind, formatTime(0)))
                .collect(Collectors.joining(",")),
            fields);
  }

  final Step addRows(String name, String sourceId, String observations, int second) {
    return addWrite(
        name,
        "POST",
        "/v1/sources/" + sourceId + "/observations",
        "{'observations':" + observations + "}",
        second);
  }

  final Step addWrite(String name, String method, String path, String request, int second) {
    return addStep(name, method, path, request, "{'systemTime':'" + formatTime(second) + "'}");
  }

  final void addRead(String name, String path, int second, String fields) {
    addStep(name, "GET", path, "", "{'asOf':'" + formatTime(second) + "'," + fields + "}");
  }

  final Step addStep(String name, String method, String path, String request, String reply) {
    var step = new Step();
    step.method = method;
    step.path = path;
    step.request = request;
    step.reply = reply;
    steps.put(name, step);
    return step;
  }

  private static Body condenseReply(Step step) {
    SyncReply reply = SyncReply.parse(Body.Format.JSON, toJson(step.reply));
    return new SyncReply(
            reply.systemTime(),
            reply.acknowledgedThrough(),
            null,
            reply.results(),
            List.of(step.summary),
            List.of(),
            null,
            null)
        .toCondensedBody();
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
