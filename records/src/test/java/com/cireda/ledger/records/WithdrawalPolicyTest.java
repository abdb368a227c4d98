package com.cireda.ledger.records;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WithdrawalPolicyTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          SAME_ID,      SAME,      ORIGINAL,           DIFFERENT, LATER,   WITHDRAW
          SAME_ID,      SAME,      CHANGE,             DIFFERENT, UNKNOWN, DISPUTE
          SAME_ID,      SAME,      CHANGE,             DIFFERENT, EARLIER, KEEP
          SAME_ID,      UNCERTAIN, ORIGINAL,           DIFFERENT, LATER,   DISPUTE
          MERGED_ID,    SAME,      CHANGE,             MATCHING,  LATER,   WITHDRAW
          MERGED_ID,    SAME,      CHANGE,             UNSTATED,  LATER,   WITHDRAW
          MERGED_ID,    SAME,      CHANGE,             DIFFERENT, LATER,   DISPUTE
          MERGED_ID,    SAME,      ORIGINAL,           MATCHING,  LATER,   KEEP
          MERGED_ID,    UNCERTAIN, CHANGE,             MATCHING,  LATER,   DISPUTE
          MERGED_ID,    UNCERTAIN, CHANGE,             DIFFERENT, LATER,   KEEP
          LINKED_ID,    SAME,      CHANGE,             MATCHING,  LATER,   DISPUTE
          OTHER_MEMBER, SAME,      PATIENT_CORRECTION, MATCHING,  LATER,   WITHDRAW
          OTHER_MEMBER, UNCERTAIN, PATIENT_CORRECTION, MATCHING,  LATER,   DISPUTE
          OTHER_MEMBER, SAME,      CHANGE,             UNSTATED,  LATER,   KEEP
          """)
  void onlyDeterminedInputWithdraws(
      WithdrawalPolicy.Patient patient,
      WithdrawalPolicy.Key key,
      WithdrawalPolicy.Mark mark,
      WithdrawalPolicy.Content content,
      WithdrawalPolicy.Order order,
      WithdrawalPolicy.Decision expected) {
    assertThat(
            WithdrawalPolicy.decide(
                new WithdrawalPolicy.Evidence(patient, key, mark, content, order)))
        .isEqualTo(expected);
  }
}
