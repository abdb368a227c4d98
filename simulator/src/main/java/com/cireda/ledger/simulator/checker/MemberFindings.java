package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Row;
import com.cireda.ledger.simulator.checker.model.Schedule;
import com.cireda.ledger.simulator.checker.model.Window;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.StatedFinding;
import com.cireda.ledger.simulator.checker.wire.Trace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The facts that one member's findings and retractions make, by docs/visits.md. */
final class MemberFindings {
  private static final long CLOCK_TOLERANCE = Micros.HOUR / 12;

  private final String memberId;
  private final Schedule schedule;
  private final Map<String, ShownState> packagesById = new HashMap<>();
  private final Map<Long, Long> lastSequenceByTime = new HashMap<>();
  private final List<Row> rows = new ArrayList<>();
  private final List<Recorded> effective = new ArrayList<>();
  private final Map<Trace.ActionKey, Fact> factsByAction = new HashMap<>();
  private final Map<Trace.ActionKey, String> retractionVerdicts = new HashMap<>();

  /** From this time on, a finding may await review or be retracted without a known verdict. */
  private long undecidedTime = Micros.NEVER;

  private record Recorded(Fact fact, StatedFinding stated, long statedTime) {}

  /** {@code actions} and {@code packages} are those of the member. */
  MemberFindings(
      String memberId, List<SentAction> actions, List<ShownState> packages, Schedule schedule) {
    this.memberId = memberId;
    this.schedule = schedule;
    packages.forEach(shown -> packagesById.put(shown.packageId(), shown));
    List<SentAction> sentFindings =
        actions.stream()
            .filter(sent -> sent.action().isFinding() && sent.action().isWellFormed())
            .sorted(
                Comparator.comparingLong(SentAction::time)
                    .thenComparingLong(sent -> sent.action().sequence()))
            .toList();
    sentFindings.forEach(sent -> lastSequenceByTime.put(sent.time(), sent.action().sequence()));
    sentFindings.forEach(this::addAction);
  }

  List<Row> getRows() {
    return rows;
  }

  long getUndecidedTime() {
    return undecidedTime;
  }

  /** Returns the finding that {@code sent} added or withdrew, or null if it had no effect. */
  @Nullable Fact findFact(SentAction sent) {
    return factsByAction.get(sent.getKey());
  }

  /** Returns the verdict of {@code sent}, given that its package lets it apply. */
  String getExpectedVerdict(SentAction sent) {
    return retractionVerdicts.getOrDefault(sent.getKey(), SentAction.APPLIED);
  }

  private void addAction(SentAction sent) {
    StatedFinding stated = Objects.requireNonNull(sent.action().observation());
    if (sent.verdict() == null) {
      undecidedTime = Math.min(undecidedTime, sent.time());
      return;
    }
    if (sent.verdict().startsWith("conflict")) {
      undecidedTime = Math.min(undecidedTime, sent.time());
    }
    if (sent.action().isRetraction()) {
      retractFinding(sent, stated);
    } else if (sent.isApplied()) {
      Recorded recorded = createFinding(sent, stated);
      effective.add(recorded);
      factsByAction.put(sent.getKey(), recorded.fact);
      rows.add(new Row(recorded.fact, new Window(sent.time(), sent.time())));
    }
  }

  private Recorded createFinding(SentAction sent, StatedFinding stated) {
    long sequence = sent.action().sequence();
    long occurredAt = Micros.parse(Objects.requireNonNull(sent.action().occurredAt()));
    long statedTime = stated.validFrom() == null ? occurredAt : Micros.parse(stated.validFrom());
    ShownState cited = packagesById.get(sent.action().packageId());
    long issuedAt = cited == null ? Micros.MIN : cited.time();
    long start = statedTime;
    long end = stated.validTo() == null ? Micros.NEVER : Micros.parse(stated.validTo());
    if (statedTime > sent.time()) {
      start =
          Math.max(
              issuedAt,
              sent.time() - lastSequenceByTime.getOrDefault(sent.time(), sequence) + sequence);
    } else if (Math.max(statedTime, occurredAt) < issuedAt
        && Math.abs(statedTime - occurredAt) <= CLOCK_TOLERANCE) {
      start = Math.min(issuedAt + sequence, sent.time());
      end += end <= start ? start - statedTime : 0;
    }
    var fact =
        new Fact(
            Fact.FINDING_SOURCE_ID,
            memberId,
            sent.deviceId() + "/" + sequence,
            1,
            Fact.ACTIVE,
            stated.type(),
            stated.system(),
            stated.code(),
            stated.value(),
            null,
            Objects.requireNonNullElse(stated.unit(), ""),
            "=",
            start,
            start,
            null,
            end,
            end,
            null,
            stated.negated(),
            List.of(),
            schedule.getClinicianId(sent.deviceId()));
    return new Recorded(fact, stated, statedTime);
  }

  private void retractFinding(SentAction sent, StatedFinding stated) {
    String author = schedule.getClinicianId(sent.deviceId());
    List<Recorded> fitting =
        effective.stream()
            .filter(item -> item.fact.author().equals(author) && fitsFinding(stated, item))
            .toList();
    long distinctCount =
        fitting.stream().map(item -> List.of(item.stated, item.statedTime)).distinct().count();
    if (distinctCount != 1) {
      retractionVerdicts.put(
          sent.getKey(),
          distinctCount == 0 ? "rejected/unknownObservation" : "conflict/observationInDoubt");
    } else if (sent.isApplied()) {
      Fact fact = fitting.getLast().fact;
      effective.remove(fitting.getLast());
      factsByAction.put(sent.getKey(), fact);
      rows.add(
          new Row(
              Fact.ofTombstone(fact.sourceId(), memberId, fact.recordId(), 2, "retracted"),
              new Window(sent.time(), sent.time())));
    }
  }

  private static boolean fitsFinding(StatedFinding retraction, Recorded item) {
    StatedFinding finding = item.stated;
    if (!retraction.code().equals(finding.code())
        || !retraction.system().equals(finding.system())
        || !retraction.type().equals(finding.type())) {
      return false;
    }
    if (retraction.recordId() != null) {
      return retraction.recordId().equals(item.fact.recordId());
    }
    return Objects.equals(retraction.value(), finding.value())
        && retraction.negated() == finding.negated()
        && (retraction.display() == null || retraction.display().equals(finding.display()))
        && (retraction.unit() == null || retraction.unit().equals(finding.unit()))
        && (retraction.validTo() == null || retraction.validTo().equals(finding.validTo()))
        && (retraction.validFrom() == null
            || List.of(item.statedTime, item.fact.validFrom())
                .contains(Micros.parse(retraction.validFrom())));
  }
}
