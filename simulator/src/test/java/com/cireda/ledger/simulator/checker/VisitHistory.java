package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.wire.ChartSummary;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A correct history of visit syncs. The packages of the steps "summary" and "renewal" are
 * summaries.
 */
final class VisitHistory extends ScriptedHistory {
  private static final String METFORMIN =
      "'type':'medicationStatement','system':'http://www.nlm.nih.gov/research/umls/rxnorm','code':'860975'";
  private static final String TAKING = METFORMIN + ",'validTo':'2027-02-07T00:00:00Z'";
  private static final String NOT_TAKING = METFORMIN + ",'negated':true";
  private static final String PULSE =
      "'type':'vital','system':'http://loinc.org','code':'8867-4','unit':'/min','value':72";
  private static final String APPLIED = "applied";

  private final Map<String, Integer> lastSequences = new HashMap<>();
  private final String order = formatFact("clinic", ORDER, 6);
  private final String egfr = formatFact("lab", formatEgfr(1, 24), 7);
  private final String pulse = formatFinding("d1/1", PULSE, 20);
  private final String firstTaking = formatFinding("d1/2", TAKING, 20);
  private final String stop = formatFinding("d1/6", NOT_TAKING, 40);
  private final String lastTaking = formatFinding("d1/9", TAKING, 50);

  /** An action without its sequence and times, and its verdict. */
  private record Upload(String fields, String verdict) {}

  VisitHistory() {
    addSync("download d1", "d1", 11, "").payload =
        formatPackage("p1", "d1", 11, formatView(1, "open", "", "", ""));
    addSync("download d2", "d2", 12, "").payload =
        formatPackage("p2", "d2", 12, formatView(1, "open", "", "", ""));
    addSync(
                "confirmation",
                "d1",
                20,
                "p1",
                createFinding(PULSE),
                createFinding(TAKING),
                createDecision("accept", 1, APPLIED))
            .payload =
        formatPackage("p3", "d1", 20, formatView(2, "accepted", firstTaking, "", pulse));
    Step upload =
        addSync("other device", "d2", 21, "p2", createDecision("accept", 1, "conflict/superseded"));
    upload.request = "{'packages':'none'," + upload.request.substring(1);
    addSync("summary", "d1", 30, "p3", createDecision("dismiss", 2, APPLIED), createFinding(TAKING))
            .summary =
        createSummary("p4", 30, 3, "dismissed", 30);
    addSync("renewal", "d1", 35, "").summary = createSummary("p4", 35, 3, "dismissed", 30);
    addSync(
                "stop",
                "d1",
                40,
                "p4",
                createFinding(NOT_TAKING),
                createDecision("accept", 3, "conflict/superseded"))
            .payload =
        formatPackage("p5", "d1", 40, formatView(4, "open", "", stop, pulse));
    addSync("reversal", "d1", 50, "p5", createDecision("accept", 4, APPLIED), createFinding(TAKING))
            .payload =
        formatPackage("p6", "d1", 50, formatView(5, "open", lastTaking, stop, pulse));
    String retraction = "'kind':'retract','observation':{'recordId':'d1/1'," + PULSE + "}";
    addSync(
                "retraction",
                "d1",
                60,
                "p6",
                new Upload(retraction, APPLIED),
                new Upload(retraction, "rejected/unknownObservation"))
            .payload =
        formatPackage("p7", "d1", 60, formatView(5, "open", lastTaking, stop, ""));
    addRead(
        "facts",
        "/v1/members/a/facts",
        61,
        "'facts':"
            + formatList(
                order, egfr, firstTaking, formatFinding("d1/5", TAKING, 30), stop, lastTaking));
    addRows(
        "result",
        "lab",
        "[{'patientId':'p','recordId':'sodium','revision':1,'type':'lab','system':'http://loinc.org','code':'2951-2','value':140,'validFrom':'2027-01-06T09:00:00Z'}]",
        65);
    addSync("summary after result", "d1", 70, "").summary = createSummary("p8", 70, 5, "open", 65);
  }

  /** The package of the step "renewal", at second 35, is a renewed one. */
  static PackageSummary createSummary(
      String packageId, int second, int version, String disposition, int chartSecond) {
    return new PackageSummary(
        packageId,
        "a",
        1,
        Micros.parse(formatTime(second)),
        false,
        0,
        List.of(new Trace.Version("a:metformin-renal", version)),
        List.of(disposition),
        second == 35,
        new ChartSummary(Micros.parse(formatTime(chartSecond)), 0));
  }

  private static Upload createFinding(String observation) {
    return new Upload("'kind':'observe','observation':{" + observation + "}", APPLIED);
  }

  private static Upload createDecision(String kind, int version, String verdict) {
    return new Upload(
        "'kind':'%s','recommendationId':'a:metformin-renal','recommendationVersion':%d"
            .formatted(kind, version),
        verdict);
  }

  private Step addSync(
      String name, String deviceId, int second, String packageId, Upload... uploads) {
    List<String> actions = new ArrayList<>();
    List<String> results = new ArrayList<>();
    for (Upload upload : uploads) {
      int sequence = lastSequences.merge(deviceId, 1, Integer::sum);
      actions.add(
          "{'sequence':%d,'memberId':'a','packageId':'%s','occurredAt':'%s',%s}"
              .formatted(sequence, packageId, formatTime(second - 1), upload.fields));
      results.add(
          "{'sequence':%d,'outcome':'%s','systemTime':'%s'}"
              .formatted(
                  sequence, upload.verdict.replace("/", "','reason':'"), formatTime(second)));
    }
    return addStep(
        name,
        "POST",
        "/v1/devices/" + deviceId + "/sync",
        "{'actions':" + actions + "}",
        "{'systemTime':'%s','acknowledgedThrough':%d,'results':%s}"
            .formatted(formatTime(second), lastSequences.getOrDefault(deviceId, 0), results));
  }

  private static String formatFinding(String recordId, String observation, int second) {
    return formatFact(
        "cireda:visit",
        "'patientId':'a','recordId':'%s','revision':1,'author':'c',%s,'validFrom':'%s'"
            .formatted(recordId, observation, formatTime(second - 1)),
        second);
  }

  /** An empty string stands for no fact. */
  private String formatView(
      int version, String disposition, String taking, String notTaking, String vital) {
    String statement =
        taking.isEmpty() && !notTaking.isEmpty() ? formatFinding("d1/5", TAKING, 30) : taking;
    return """
    'stale':false,'staleAt':'%s','recommendations':[{'recommendationId':'a:metformin-renal','version':%d,
    'severity':'critical','disposition':'%s','staleAt':'%1$s','watermarks':{'lab':'%4$s','pharmacy':'%4$s','clinic':'%4$s'},
    'supporting':%5$s,'contradicting':%6$s}],
    'chart':{'medications':{'items':%7$s},'results':{'items':%8$s},'vitals':{'items':%9$s}}
    """
        .formatted(
            formatTime(86_400),
            version,
            disposition,
            formatTime(0),
            formatList(order, egfr, taking),
            formatList(notTaking),
            formatList(order, statement, notTaking),
            formatList(egfr),
            formatList(vital));
  }

  private static String formatList(String... items) {
    return Stream.of(items)
        .filter(item -> !item.isEmpty())
        .collect(Collectors.joining(",", "[", "]"));
  }
}
