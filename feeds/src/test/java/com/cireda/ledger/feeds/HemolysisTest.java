package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The comments are model-written and model-labelled, in the style of laboratories' reports. */
class HemolysisTest {
  /** A tilde separates the lines of a comment. */
  static final List<String> AFFIRMATIONS =
      """
      Hemolyzed
      Hemolysis
      Slight hemolysis
      Gross hemolysis noted
      Specimen grossly hemolyzed
      ** Sample moderately haemolysed **
      Specimen was received hemolyzed
      Hemolyzed specimen: results may be affected
      Specimen hemolyzed (recollect if needed)
      Specimen hemolyzed - not reliable for potassium
      Specimen hemolyzed-please recollect
      Specimen hemolyzed, recollect if clinically indicated
      Specimen grossly hemolyzed, potassium not reliable
      Hemolyzed, do not use for dosing
      Specimen hemolyzed and was not recollected
      Specimen lipemic and hemolyzed
      Specimen hemolyzed/icteric
      Specimen is non-fasting: slight hemolysis
      Specimen condition: hemolyzed
      Potassium not reported, specimen hemolyzed
      Result verified, slight hemolysis
      Hemolysis: 2+
      Hemolysis = moderate
      Hemolysis (+)
      Hemolysis +++
      Hemolysis - slight
      Hemolysis:~Moderate
      Hemolysis 2+, lipemia none
      Lipemia: none, Hemolysis: 3+
      No lipemia~Specimen hemolyzed
      Specimen is~slightly hemolyzed
      """
          .lines()
          .toList();

  static final List<String> OTHER_COMMENTS =
      """
      No visible hemolysis
      Not hemolyzed
      Non-hemolyzed
      Non-hemolyzed specimen
      Nonhemolyzed
      Hemolysis-free specimen
      Hemolyzed-no
      Specimen not grossly hemolyzed
      Negative for hemolysis
      Hemolysis not detected
      Hemolysis: none
      Hemolysis:
      Hemolysis: normal
      Hemolysis (-)
      Hemolysis -
      Hemolysis: -
      Hemolysis (+/-)
      Hemolysis - absent
      Hemolysis - ruled out
      Hemolysis:~None detected
      Hemolysis~Negative
      Hemolysis index 0
      Hemolysis index: 2
      Hemolyzed?
      Hemolyzed: N
      Hemolyzed (-)
      Hemolyzed: N/A
      Specimen hemolyzed: not observed
      Specimen hemolyzed, no
      Specimen hemolyzed:~No
      Possible slight hemolysis
      No lipemia, icterus, hemolysis
      No icterus, lipemia, or gross hemolysis noted
      No fibrin, visible hemolysis
      Hemolysis, icterus and lipemia absent
      Gross hemolysis and lipemia were not observed
      Hemolyzed, icteric and lipemic specimens are rejected
      Interfering factors: lipemia, hemolysis
      Rejection criteria: gross hemolysis
      Specimens are checked for fibrin and hemolysis
      There is no evidence of~hemolysis
      RESULTS MAY BE AFFECTED BY~GROSS HEMOLYSIS
      Gross hemolysis~can raise potassium
      Hemolysis can raise potassium
      If potassium is high and specimen hemolyzed, recollect
      Recollect if hemolyzed
      """
          .lines()
          .toList();

  private static final List<String> REMARKS =
      List.of(
          "Verified by repeat analysis",
          "Critical value called to the nurse",
          "Patient was not fasting",
          "No previous result",
          "Recollect if clinically indicated",
          "Interpret with caution");

  @ParameterizedTest
  @FieldSource("AFFIRMATIONS")
  void readsAnAffirmation(String comment) {
    assertThat(isReported(comment)).isTrue();
  }

  @ParameterizedTest
  @FieldSource("OTHER_COMMENTS")
  void ignoresADenialOrAWarning(String comment) {
    assertThat(isReported(comment)).isFalse();
  }

  @Test
  void otherSentencesAndSpacingChangeNoReading() {
    var random = new Random(1);
    for (int count = 0; count < 3000; count++) {
      boolean expected = random.nextBoolean();
      var sentences = new ArrayList<String>();
      while (random.nextInt(3) > 0) {
        sentences.add(chooseItem(random.nextBoolean() ? REMARKS : OTHER_COMMENTS, random));
      }
      sentences.add(
          random.nextInt(sentences.size() + 1),
          chooseItem(expected ? AFFIRMATIONS : OTHER_COMMENTS, random));
      String comment =
          String.join(chooseItem(List.of(". ", "; ", ".~", ".~~"), random), sentences)
              .replace(" ", " ".repeat(1 + random.nextInt(2)));

      assertThat(isReported(comment)).as(comment).isEqualTo(expected);
    }
  }

  @Test
  void aRemarkInALaterClauseChangesNoReading() {
    for (String remark : REMARKS) {
      for (String separator : List.of(", ", " - ", " (", " and ", "~")) {
        for (String clause : List.of("Specimen hemolyzed", "Slight hemolysis", "Hemolysis: 2+")) {
          String comment = clause + separator + remark;
          assertThat(isReported(comment)).as(comment).isTrue();
          assertThat(isReported(comment.toUpperCase(Locale.ROOT))).as(comment).isTrue();
        }
        for (String clause : OTHER_COMMENTS) {
          assertThat(isReported(clause + separator + remark))
              .as(clause + separator + remark)
              .isFalse();
        }
      }
    }
  }

  private static boolean isReported(String comment) {
    return Hemolysis.isReported(List.of(comment.split("~", -1)));
  }

  private static String chooseItem(List<String> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
