package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.Claims;
import com.cireda.ledger.log.SubmitException;
import com.cireda.ledger.log.format.proto.SubmitReply;
import org.junit.jupiter.api.Test;

class SubmissionTest {
  private final Submission submission = new Submission(new byte[0], Claims.NONE, 0);

  @Test
  void refusedAttemptsLeaveTheEntryNotCommitted() {
    failAttempt(submission.beginAttempt(1, 10), SubmitReply.Result.TOO_OLD);
    Submission.Attempt second = submission.beginAttempt(1, 20);
    assertThat(second.afterIndex()).isEqualTo(20);
    failAttempt(second, SubmitReply.Result.REFUSED);
    assertThat(abandonSubmission()).isEqualTo(SubmitException.Outcome.NOT_COMMITTED);
  }

  @Test
  void oneUnansweredAttemptFixesTheSearchRangeAndMakesTheOutcomeUnknown() {
    submission.beginAttempt(1, 10);
    assertThat(submission.beginAttempt(1, 20)).isNull();
    Submission.Attempt second = submission.beginAttempt(2, 30);
    assertThat(second.afterIndex()).isEqualTo(10);
    failAttempt(second, SubmitReply.Result.REFUSED);
    assertThat(abandonSubmission()).isEqualTo(SubmitException.Outcome.UNKNOWN);
  }

  private void failAttempt(Submission.Attempt attempt, SubmitReply.Result result) {
    submission.failAttempt(attempt, SubmitReply.newBuilder().setResult(result).build());
  }

  private SubmitException.Outcome abandonSubmission() {
    submission.abandon("timeout");
    return ((SubmitException) submission.getResult().exceptionNow()).getOutcome();
  }
}
