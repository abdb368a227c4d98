package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.rules.Rule;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A short correct history, defined step by step, whose named steps a test can corrupt. */
final class SampleHistory extends ScriptedHistory {
  private static final int SILENT_SECOND = 50 * 86_400;

  private static final String DIABETES =
      "'patientId':'p','recordId':'diabetes','revision':1,'type':'condition','system':'http://snomed.info/sct','code':'44054006','validFrom':'2020'";

  SampleHistory() {
    addDecisions();
    addCorrection();
    addSplit();
    addSilence();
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
          formatPackage("p" + device, "d" + device, second, formatView("open"));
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
}
