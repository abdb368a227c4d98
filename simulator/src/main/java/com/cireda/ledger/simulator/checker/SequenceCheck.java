package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
import com.cireda.ledger.simulator.checker.wire.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks one device's actions for exactly-once effect, order, atomicity and justified refusals. */
final class SequenceCheck {
  private final String deviceId;
  private final List<SyncAttempt> attempts;
  private final Findings findings;
  private final NavigableMap<Long, SentAction> decided = new TreeMap<>();

  private SequenceCheck(String deviceId, List<SyncAttempt> attempts, Findings findings) {
    this.deviceId = deviceId;
    this.attempts = attempts;
    this.findings = findings;
  }

  /** Checks {@code attempts} and returns each action that was or may have been saved. */
  static List<SentAction> checkSequences(
      String deviceId, List<SyncAttempt> attempts, Findings findings) {
    var check = new SequenceCheck(deviceId, attempts, findings);
    for (SyncAttempt attempt : attempts) {
      SyncReply reply = attempt.reply();
      if (reply != null) {
        check.checkCursor(attempt, reply);
        if (attempt.isFinal()) {
          check.collectVerdicts(attempt, reply);
        } else if (!attempt.operation().isSuccessful()) {
          check.checkSequenceError(attempt, reply);
        }
      }
    }
    attempts.forEach(check::checkAcknowledgedContent);
    check.checkCommits();
    return Stream.concat(check.decided.values().stream(), check.listUnresolved()).toList();
  }

  private void collectVerdicts(SyncAttempt attempt, SyncReply reply) {
    List<Action> actions = attempt.request().actions();
    if (!reply.results().stream()
        .map(Verdict::sequence)
        .toList()
        .equals(actions.stream().map(Action::sequence).toList())) {
      findings.reportViolation(
          Violation.Kind.ATOMICITY, attempt.operation() + " lacks one result per action");
      return;
    }
    for (int index = 0; index < actions.size(); index++) {
      Verdict verdict = reply.results().get(index);
      var sent =
          new SentAction(deviceId, actions.get(index), verdict.getLabel(), verdict.systemTime());
      SentAction original = decided.putIfAbsent(verdict.sequence(), sent);
      if (original != null && !original.equals(sent)) {
        findings.reportViolation(
            Violation.Kind.EXACTLY_ONCE,
            "%s was %s; its resend %s was %s"
                .formatted(original, original.verdict(), sent, sent.verdict()));
      }
      if (verdict.systemTime() > reply.systemTime()) {
        findings.reportViolation(
            Violation.Kind.REAL_TIME_ORDER, sent + " is later than " + attempt.operation());
      }
      if (sent.action().isWellFormed() == verdict.getLabel().equals("rejected/invalid")) {
        findings.reportViolation(
            Violation.Kind.WRONG_VERDICT,
            "%s is %s: %s".formatted(sent, sent.verdict(), sent.action()));
      }
    }
  }

  /** A 202 has no verdicts, so its cursor alone says that the request's content is saved. */
  private void checkAcknowledgedContent(SyncAttempt attempt) {
    SyncReply reply = attempt.reply();
    if (reply == null || attempt.isFinal() || !attempt.operation().isSuccessful()) {
      return;
    }
    long cursor = Objects.requireNonNullElse(reply.acknowledgedThrough(), 0L);
    for (Action action : attempt.request().actions()) {
      SentAction saved = decided.get(action.sequence());
      if (action.sequence() <= cursor && saved != null && !saved.action().equals(action)) {
        findings.reportViolation(
            Violation.Kind.LOST_WRITE,
            "%s acknowledged %s, but %s was saved".formatted(attempt.operation(), action, saved));
      }
    }
  }

  /** A resend that a halted partition cannot compare has none of its actions acknowledged. */
  private boolean mayBeBlocked(SyncAttempt attempt, SyncReply reply) {
    return !attempt.isFinal()
        && reply.unavailableCount() != null
        && !attempt.request().actions().isEmpty()
        && attempts.stream()
            .anyMatch(other ->
                !other.equals(attempt)
                    && !attempt.precedes(other)
                    && other.operation().mayHaveCommitted()
                    && other.getLastSequence() >= attempt.getFirstSequence());
  }

  /** The cursor covers every earlier acknowledgement, and nothing that was only refused. */
  private void checkCursor(SyncAttempt attempt, SyncReply reply) {
    boolean mayBeBlocked = mayBeBlocked(attempt, reply);
    long lowest =
        attempt.operation().isSuccessful() && !mayBeBlocked ? attempt.getLastSequence() : 0;
    long highest = 0;
    for (SyncAttempt other : attempts) {
      if (other.precedes(attempt)
          && other.reply() != null
          && other.reply().acknowledgedThrough() != null) {
        lowest = Math.max(lowest, other.reply().acknowledgedThrough());
      }
      if (!attempt.precedes(other) && other.operation().mayHaveCommitted()) {
        highest = Math.max(highest, other.getLastSequence());
      }
    }
    if (mayBeBlocked) {
      lowest = Math.min(lowest, attempt.getFirstSequence() - 1);
    }
    Long cursor = reply.acknowledgedThrough();
    if (cursor == null) {
      findings.reportViolation(
          Violation.Kind.MALFORMED_REPLY, attempt.operation() + " lacks acknowledgedThrough");
    } else if (cursor < lowest || cursor > highest) {
      findings.reportViolation(
          cursor < lowest ? Violation.Kind.LOST_WRITE : Violation.Kind.REFUSAL_APPLIED,
          "%s has acknowledgedThrough %d, expected %d to %d"
              .formatted(attempt.operation(), cursor, lowest, highest));
    }
  }

  private void checkSequenceError(SyncAttempt attempt, SyncReply reply) {
    List<Action> actions = attempt.request().actions();
    boolean isJustified =
        "sequenceGap".equals(reply.code())
            ? attempt.getLastSequence()
                        - Objects.requireNonNullElse(reply.acknowledgedThrough(), 0L)
                    > actions.size()
                || attempt.getLastSequence() - attempt.getFirstSequence() >= actions.size()
            : hasReusedSequence(actions);
    if (!isJustified) {
      findings.reportViolation(
          Violation.Kind.EXACTLY_ONCE,
          "%s returned %s without cause for sequences %d to %d"
              .formatted(
                  attempt.operation(),
                  reply.code(),
                  attempt.getFirstSequence(),
                  attempt.getLastSequence()));
    }
  }

  private boolean hasReusedSequence(List<Action> actions) {
    Map<Long, Action> bySequence = new HashMap<>();
    actions.forEach(action -> bySequence.put(action.sequence(), action));
    return attempts.stream()
        .filter(other -> other.operation().mayHaveCommitted())
        .flatMap(other -> other.request().actions().stream())
        .anyMatch(action -> !action.equals(bySequence.getOrDefault(action.sequence(), action)));
  }

  /** Each system time must hold a suffix of one request, and times must follow sequence order. */
  private void checkCommits() {
    SentAction first = null;
    for (SentAction sent : decided.values()) {
      first = first == null ? sent : first;
      var next = decided.higherEntry(sent.action().sequence());
      if (next == null || next.getValue().time() != sent.time()) {
        checkCommit(first, sent);
        first = null;
      }
      if (next != null && next.getValue().time() < sent.time()) {
        findings.reportViolation(
            Violation.Kind.DEVICE_ORDER, next.getValue() + " precedes " + sent);
      }
    }
  }

  private void checkCommit(SentAction first, SentAction last) {
    long firstSequence = first.action().sequence();
    List<Operation> carriers =
        attempts.stream()
            .filter(attempt ->
                attempt.getFirstSequence() <= firstSequence
                    && attempt.getLastSequence() >= last.action().sequence())
            // The request may continue past the last verdict seen, if no reply covered the rest.
            .filter(attempt ->
                attempt.getLastSequence() == last.action().sequence()
                    || !decided.containsKey(last.action().sequence() + 1))
            .map(SyncAttempt::operation)
            .toList();
    List<Operation> timely =
        carriers.stream().filter(operation -> operation.floor() < last.time()).toList();
    if (carriers.isEmpty()) {
      findings.reportViolation(
          Violation.Kind.ATOMICITY, last + " was saved without the rest of its request");
    } else if (timely.isEmpty()) {
      findings.reportViolation(
          Violation.Kind.REAL_TIME_ORDER,
          last + " is not later than a reply that preceded its request");
    } else if (timely.stream().noneMatch(Operation::mayHaveCommitted)) {
      findings.reportViolation(
          Violation.Kind.REFUSAL_APPLIED, last + " can only come from " + timely.getFirst());
    }
    if (firstSequence > 1
        && !decided.containsKey(firstSequence - 1)
        && attempts.stream()
            .noneMatch(attempt ->
                attempt.operation().mayHaveCommitted()
                    && attempt.getFirstSequence() < firstSequence
                    && attempt.getLastSequence() >= firstSequence - 1)) {
      findings.reportViolation(Violation.Kind.DEVICE_ORDER, first + " was saved after a gap");
    }
  }

  private Stream<SentAction> listUnresolved() {
    return attempts.stream()
        .filter(attempt -> attempt.operation().mayHaveCommitted())
        .flatMap(attempt ->
            attempt.request().actions().stream()
                .filter(action -> !decided.containsKey(action.sequence()))
                .map(action ->
                    new SentAction(deviceId, action, null, attempt.operation().floor() + 1)));
  }
}
