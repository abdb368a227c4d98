package com.cireda.ledger.simulator.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.history.Attempt;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check must pass on a correct history and fail on a corrupted one. */
class CheckerTest {
  @TempDir Path directory;
  private final SampleHistory history = new SampleHistory();

  @Test
  void acceptsCorrectHistory() throws IOException {
    CheckReport report = history.checkHistory(directory);

    assertThat(report.violations()).isEmpty();
    assertThat(report.counts())
        .containsEntry("verdicts", 5L)
        .containsEntry("packagesVerified", 2L)
        .containsEntry("traceReads", 1L)
        .doesNotContainKey("undecided");
  }

  /** Replaces the first match of {@code pattern} in one step's reply, or in its package. */
  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          MALFORMED_REPLY         | visit                  | systemTime                             | time
          MALFORMED_REPLY         | facts                  | asOf                                   | time
          REAL_TIME_ORDER         | correction             | 00:00:30                               | 00:00:25
          REAL_TIME_ORDER         | withdrawn              | "00:00:31(?=[^']*'}])"                 | 00:00:29
          STALE_READ              | facts after correction | 00:00:32                               | 00:00:29
          AS_OF_CHANGED           | facts as of            | 'code':'860975'                        | "$0,'display':'x'"
          EXACTLY_ONCE            | resend                 | 00:00:20                               | 00:00:21
          EXACTLY_ONCE            | actions as of          | 'sequence':2                           | 'sequence':1
          DEVICE_ORDER            | withdrawn              | "00:00:31(?=[^']*'}])"                 | 00:00:19
          ATOMICITY               | accept                 | "00:00:20(?=[^']*'},\\{'sequence':2)"  | 00:00:19
          REFUSAL_APPLIED         | facts after correction | 'revision':2(.*)'value':60             | 'revision':9$1'value':90
          REFUSAL_APPLIED         | download d1            | 'acknowledgedThrough':0                | 'acknowledgedThrough':2
          LOST_WRITE              | withdrawn              | 'acknowledgedThrough':3                | 'acknowledgedThrough':1
          LOST_WRITE              | actions as of          | "\\[.*]"                               | []
          LOST_WRITE              | facts of target        | "\\[.*]"                               | []
          LOST_WRITE              | download d1            | 'home':'2027                           | 'home':'2026
          UNEXPECTED_DATA         | facts of origin        | 'sourceId':'clinic'                    | 'sourceId':'lab'
          UNEXPECTED_DATA         | facts after correction | 00:00:30                               | 00:00:28
          SILENT_WIN              | withdrawn              | 'conflict','reason':'withdrawn'        | 'applied'
          SILENT_WIN              | second device          | 'conflict','reason':'alreadyDecided'   | 'applied'
          SILENT_WIN              | recall                 | 'conflict','reason':'identityChanged'  | 'applied'
          UNEXPLAINED_CONFLICT    | withdrawn              | withdrawn                              | superseded
          UNEXPLAINED_CONFLICT    | second device          | alreadyDecided                         | withdrawn
          WRONG_VERDICT           | second device          | 'conflict','reason':'alreadyDecided'   | 'rejected','reason':'unknownPackage'
          PACKAGE_BINDING         | download d1            | 'deviceId':'d1'                        | 'deviceId':'d2'
          PACKAGE_BINDING         | download d1            | 'memberId':'a'                         | 'memberId':'z'
          PACKAGE_BINDING         | download d1            | 2027-01-11                             | 2027-01-09
          RECOMMENDATION_CONTENT  | download d1            | critical                               | warning
          RECOMMENDATION_CONTENT  | download d2            | 'version':1                            | 'version':2
          RECOMMENDATION_CONTENT  | download d2            | 'recordId':'order'                     | 'recordId':'other'
          RECOMMENDATION_CONTENT  | download d2            | "'watermarks':\\{'lab':'2027"          | "'watermarks':{'lab':'2026"
          RECOMMENDATION_CONTENT  | recommendations        | "(?s)'recommendations':\\[(.*)]"       | "'recommendations':[$1,$1]"
          RECOMMENDATION_CONTENT  | download d1            | 'value':24                             | 'value':25
          CONCLUSION_FROM_ABSENCE | silence                | "\\[]"                                 | "[{'recommendationId':'a:statin-gap','version':1,'severity':'info','disposition':'open'}]"
          FRESHNESS               | silence                | 'stale':true                           | 'stale':false
          FRESHNESS               | silence                | 'pharmacy'                             | 'lab'
          FRESHNESS               | download d1            | 'staleAt':'2027-01-08                  | 'staleAt':'2027-01-09
          FRESHNESS               | download d1            | "'watermarks':\\{'lab':'2027"          | "'watermarks':{'lab':'2028"
          FRESHNESS               | download d1            | "'watermarks':\\{'lab':'2027"          | "'watermarks':{'lab':'2026"
          FRESHNESS               | recommendations        | 'watermarks'                           | 'other'
          DISPOSITION             | recommendations        | accepted                               | open
          RECALL                  | recall                 | 'recalls'                              | 'other'
          RECALL                  | trace                  | recalledAt                             | other
          IDENTITY_TRACE          | trace                  | 'revision':2                           | 'revision':1
          IDENTITY_TRACE          | trace                  | 'version':1                            | 'version':2
          IDENTITY_TRACE          | trace                  | 'packageId':'p1'                       | 'packageId':'p9'
          IDENTITY_TRACE          | trace                  | 'sequence':3                           | 'sequence':2
          """)
  void detectsCorruptedReply(
      Violation.Kind expected, String stepName, String pattern, String replacement)
      throws IOException {
    ScriptedHistory.Step step = history.getStep(stepName);
    step.reply = step.reply.replaceFirst(pattern, replacement);
    step.payload = step.payload == null ? null : step.payload.replaceFirst(pattern, replacement);

    assertThat(listViolationKinds()).contains(expected);
  }

  @Test
  void detectsMissingRecallOfACitedPackage() throws IOException {
    ScriptedHistory.Step step = history.getStep("recall");
    step.request = step.request.replace("'held'", "'cited'");
    step.reply = step.reply.replace("'recalls'", "'other'");

    assertThat(listViolationKinds()).contains(Violation.Kind.RECALL);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void allowsRepeatedConclusionOnlyUnderANewRuleVersion(int ruleVersion, boolean isViolation)
      throws IOException {
    ScriptedHistory.Step first = history.getStep("download d1");
    ScriptedHistory.Step second = history.getStep("download d2");
    first.payload = first.payload.replace("'version':1", "'version':1,'ruleVersion':1");
    second.payload =
        second.payload.replace("'version':1", "'version':2,'ruleVersion':" + ruleVersion);

    assertThat(
            history.checkHistory(directory).violations().stream()
                .anyMatch(violation -> violation.detail().startsWith("Package p2")))
        .isEqualTo(isViolation);
  }

  @Test
  void detectsInvalidSignature() throws IOException {
    history.getStep("download d1").hasValidSignature = false;

    assertThat(listViolationKinds()).containsExactly(Violation.Kind.PACKAGE_SIGNATURE);
  }

  @Test
  void detectsNodeThatDoesNotAnswerTheAudit() throws IOException {
    try (var port = new ReservedPort();
        var observer =
            new ClusterObserver(
                new ClusterFile(
                    TestCertificate.create(directory.resolve("tls")).certFile().toString(),
                    "token",
                    List.of(
                        new ClusterFile.Node(
                            "n1",
                            null,
                            URI.create("https://127.0.0.1:" + port.getNumber()),
                            ""))))) {
      assertThat(history.checkHistory(directory, observer).violations())
          .extracting(Violation::kind)
          .containsExactly(Violation.Kind.AUDIT_INCOMPLETE);
    }
  }

  @Test
  void detectsEffectOfRefusedSync() throws IOException {
    history.getStep("accept").status = 429;

    assertThat(listViolationKinds()).containsExactly(Violation.Kind.REFUSAL_APPLIED);
  }

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
  void allowsUnsavedActionsOnlyBehindAResendToAHaltedPartition(
      boolean hasResend, boolean isHalted, boolean isViolation) throws IOException {
    ScriptedHistory.Step step = history.getStep("resend");
    step.request = step.request.replace("'sequence':2", "'sequence':" + (hasResend ? 3 : 4));
    step.request = step.request.replace("'sequence':1", "'sequence':" + (hasResend ? 2 : 3));
    step.status = 202;
    step.reply =
        "{'systemTime':'%s','acknowledgedThrough':2,%s'results':[]}"
            .formatted(SampleHistory.formatTime(21), isHalted ? "'unavailableCount':1," : "");

    assertThat(listViolationKinds())
        .isEqualTo(isViolation ? List.of(Violation.Kind.LOST_WRITE) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, true"})
  void detectsAcknowledgementOfOtherContentWithoutVerdicts(int cursor, boolean isViolation)
      throws IOException {
    ScriptedHistory.Step step = history.getStep("resend");
    step.request = step.request.replace("'accept'", "'decline'");
    step.status = 202;
    step.reply =
        "{'systemTime':'%s','acknowledgedThrough':%d,'unavailableCount':1,'results':[]}"
            .formatted(SampleHistory.formatTime(21), cursor);

    assertThat(listViolationKinds().contains(Violation.Kind.LOST_WRITE)).isEqualTo(isViolation);
  }

  @Test
  void detectsUnjustifiedSequenceGap() throws IOException {
    history.getStep("withdrawn").status = 409;
    history.getStep("withdrawn").reply = "{'code':'sequenceGap','acknowledgedThrough':2}";

    assertThat(listViolationKinds()).contains(Violation.Kind.EXACTLY_ONCE);
  }

  @ParameterizedTest
  @CsvSource({"504, false", "0, false", "503, true", "-1, true"})
  void allowsEarlyEffectOnlyAfterUnknownOutcome(int status, boolean isViolation)
      throws IOException {
    history.getStep("correction attempt").status = status;
    for (String name : List.of("facts after correction", "facts of target")) {
      history.getStep(name).reply = history.getStep(name).reply.replace("00:00:30", "00:00:28");
    }
    history.getStep("facts before correction").reply =
        history.getStep("facts after correction").reply.replace("00:00:32", "00:00:29");

    assertThat(listViolationKinds().isEmpty()).isEqualTo(!isViolation);
  }

  @ParameterizedTest
  @CsvSource({"504, false", "0, false", "200, true", "503, true"})
  void allowsOriginalTimeOnlyForResendAfterUnknownOutcome(int status, boolean isViolation)
      throws IOException {
    history.getStep("device d1").status = status;
    history.getStep("device d1 again").reply = history.getStep("device d1").reply;

    assertThat(listViolationKinds())
        .isEqualTo(isViolation ? List.of(Violation.Kind.REAL_TIME_ORDER) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"504, 28, false", "0, 28, false", "503, 28, true", "504, 22, true"})
  void allowsOriginalTimeForResentBatchOnlyAfterUnknownOutcome(
      int status, int second, boolean isViolation) throws IOException {
    history.getStep("correction attempt").status = status;
    for (String name : List.of("correction", "facts after correction", "facts of target")) {
      history.getStep(name).reply =
          history.getStep(name).reply.replace("00:00:30", "00:00:" + second);
    }
    history.getStep("facts before correction").reply =
        history.getStep("facts after correction").reply.replace("00:00:32", "00:00:29");

    List<Violation.Kind> kinds = listViolationKinds();
    assertThat(kinds.contains(Violation.Kind.REAL_TIME_ORDER)).isEqualTo(isViolation);
    assertThat(kinds.isEmpty()).isEqualTo(!isViolation);
  }

  @Test
  void allowsUnknownOutcomeToHaveNoEffect() throws IOException {
    history.getStep("correction attempt").status = 504;
    history.getStep("refused").status = Attempt.NO_REPLY;

    assertThat(listViolationKinds()).isEmpty();
  }

  @Test
  void takesVerdictsFromResendAfterLostReply() throws IOException {
    history.getStep("accept").status = Attempt.NO_REPLY;

    CheckReport report = history.checkHistory(directory);

    assertThat(report.violations()).isEmpty();
    assertThat(report.counts()).containsEntry("verdicts", 5L);
  }

  private List<Violation.Kind> listViolationKinds() throws IOException {
    return history.checkHistory(directory).violations().stream().map(Violation::kind).toList();
  }
}
