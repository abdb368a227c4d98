package com.cireda.ledger.simulator.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check of findings, charts and renewals must fail on a corrupted history. */
class VisitCheckTest {
  @TempDir Path directory;
  private final VisitHistory history = new VisitHistory();

  @Test
  void acceptsCorrectHistory() throws IOException {
    CheckReport report = history.checkHistory(directory);

    assertThat(report.violations()).isEmpty();
    assertThat(report.counts())
        .containsEntry("findings", 5L)
        .containsEntry("retractions", 2L)
        .containsEntry("charts", 6L)
        .containsEntry("chartSummaries", 3L)
        .containsEntry("renewals", 1L)
        .doesNotContainKey("undecided");
  }

  /** Replaces the first match of {@code pattern} in one step's reply, or in its package. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          finding refused                 | WRONG_VERDICT          | confirmation | 'applied'                                | 'rejected','reason':'unknownPackage'
          own confirmation supersedes     | UNEXPLAINED_CONFLICT   | confirmation | "3,'outcome':'applied'"                  | "3,'outcome':'conflict','reason':'superseded'"
          other device continues          | SILENT_WIN             | other device | 'conflict','reason':'superseded'         | 'applied'
          decision precedes batched stop  | SILENT_WIN             | stop         | 'conflict','reason':'superseded'         | 'applied'
          later finding supersedes        | UNEXPLAINED_CONFLICT   | reversal     | 'applied'                                | 'conflict','reason':'superseded'
          retraction finds nothing        | WRONG_VERDICT          | retraction   | 'applied'                                | 'rejected','reason':'unknownObservation'
          second retraction applies       | SILENT_WIN             | retraction   | 'rejected','reason':'unknownObservation' | 'applied'
          finding makes no version        | RECOMMENDATION_CONTENT | confirmation | 'version':2                              | 'version':1
          finding makes two versions      | RECOMMENDATION_CONTENT | confirmation | 'version':2                              | 'version':3
          evidence lacks finding          | RECOMMENDATION_CONTENT | confirmation | ",\\{[^{]*d1/2[^}]*}"                    | ""
          evidence lacks stop             | RECOMMENDATION_CONTENT | stop         | "\\{[^{]*d1/6[^}]*}"                     | ""
          finding has other author        | RECOMMENDATION_CONTENT | confirmation | 'author':'c'                             | 'author':'x'
          continued decision is lost      | DISPOSITION            | confirmation | accepted                                 | open
          stop keeps decision             | DISPOSITION            | stop         | 'open'                                   | 'dismissed'
          reversal keeps decision         | DISPOSITION            | reversal     | 'open'                                   | 'accepted'
          chart lacks own vital           | CHART_CONTENT          | confirmation | "\\{[^{]*d1/1'[^}]*}"                    | ""
          chart lacks stop                | CHART_CONTENT          | stop         | "(?s)('chart'.*),\\{[^{]*d1/6[^}]*}"     | $1
          chart has earlier statement     | CHART_CONTENT          | stop         | d1/5(.*?)00:00:29                        | d1/2$100:00:19
          chart has other value           | CHART_CONTENT          | confirmation | 'value':72                               | 'value':73
          chart has other start           | CHART_CONTENT          | confirmation | ('value':72.*?):19                       | $1:20
          finding is lost                 | LOST_WRITE             | facts        | ",\\{[^{]*d1/5[^}]*}"                    | ""
          """)
  void detectsCorruptedReply(
      String unusedName,
      Violation.Kind expected,
      String stepName,
      String pattern,
      String replacement)
      throws IOException {
    ScriptedHistory.Step step = history.getStep(stepName);
    step.reply = step.reply.replaceFirst(pattern, replacement);
    step.payload = step.payload == null ? null : step.payload.replaceFirst(pattern, replacement);

    assertThat(listViolationKinds()).contains(expected);
  }

  @Test
  void detectsRetractedFindingInChart() throws IOException {
    ScriptedHistory.Step step = history.getStep("retraction");
    String earlier = history.getStep("reversal").payload;
    step.payload =
        step.payload.substring(0, step.payload.indexOf("'chart'"))
            + earlier.substring(earlier.indexOf("'chart'"));

    assertThat(listViolationKinds()).containsExactly(Violation.Kind.CHART_CONTENT);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "chart lacks own finding,     CHART_CONTENT,          summary,              p4, 30, 3, dismissed, 20",
    "chart is from a later time,  CHART_CONTENT,          summary,              p4, 30, 3, dismissed, 40",
    "chart lacks row of feed,     CHART_CONTENT,          summary after result, p8, 70, 5, open,      50",
    "confirmation reopens,        DISPOSITION,            summary,              p4, 30, 3, open,      30",
    "renewal with changed chart,  CHART_CONTENT,          renewal,              p3, 35, 3, dismissed, 20",
    "renewal with changed advice, RECOMMENDATION_CONTENT, renewal,              p3, 35, 2, dismissed, 30",
    "renewal with later decision, DISPOSITION,            renewal,              p3, 35, 3, accepted,  30",
  })
  void detectsOutdatedSummary(
      String unusedName,
      Violation.Kind expected,
      String stepName,
      String packageId,
      int second,
      int version,
      String disposition,
      int chartSecond)
      throws IOException {
    history.getStep(stepName).summary =
        VisitHistory.createSummary(packageId, second, version, disposition, chartSecond);

    assertThat(listViolationKinds()).contains(expected);
  }

  private List<Violation.Kind> listViolationKinds() throws IOException {
    return history.checkHistory(directory).violations().stream().map(Violation::kind).toList();
  }
}
