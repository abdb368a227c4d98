package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.FactTimeline;
import com.cireda.ledger.simulator.checker.model.MemberState;
import com.cireda.ledger.simulator.checker.model.Row;
import com.cireda.ledger.simulator.checker.model.SourceState;
import com.cireda.ledger.simulator.checker.model.Window;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Observation;
import com.cireda.ledger.simulator.checker.wire.Timestamp;
import com.cireda.ledger.simulator.checker.wire.Trace;
import com.cireda.ledger.simulator.checker.wire.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the answers of facts, actions and sources reads with the recorded writes. */
record ReadCheck(Catalog catalog, Findings findings) {
  private record FactsReply(List<Observation> facts) {}

  private record SourceItem(String sourceId, @Timestamp @Nullable Long watermark, boolean stale) {}

  private record SourcesReply(List<SourceItem> sources) {}

  private record ActionItem(
      String deviceId,
      long sequence,
      String outcome,
      @Nullable String reason,
      @Timestamp long systemTime) {}

  private record ActionsReply(List<ActionItem> actions) {}

  void checkSources(Read read) {
    findings.addCount("sourceReads", 1);
    Map<String, SourceItem> items =
        Json.convert(read.loadAnswer(), SourcesReply.class).sources.stream()
            .collect(Collectors.toMap(SourceItem::sourceId, item -> item));
    for (SourceState source : catalog.sources().getStates(read.getTime())) {
      SourceItem item = items.get(source.sourceId());
      if (item == null) {
        findings.reportViolation(
            Violation.Kind.LOST_WRITE, read + " lacks source " + source.sourceId());
        continue;
      }
      FreshnessCheck.checkWatermark(findings, read, source, item.watermark);
      if (item.stale
          ? !source.isPossiblyBehind(read.getTime())
          : source.isCertainlyBehind(read.getTime())) {
        findings.reportViolation(
            Violation.Kind.FRESHNESS,
            "%s shows stale %s for %s".formatted(read, item.stale, source));
      }
    }
  }

  void checkFacts(Read read, MemberState member, FactTimeline timeline) {
    findings.addCount("factReads", 1);
    long time = read.getTime();
    Map<Fact, Long> shown = new HashMap<>();
    for (Observation row :
        read.pages().stream()
            .flatMap(page -> page.parseReply(FactsReply.class).facts.stream())
            .toList()) {
      if (!Fact.REASSIGNED.equals(row.status())
          && shown.put(catalog.sources().parseFact(row), row.systemTime()) != null) {
        findings.reportViolation(
            Violation.Kind.EXACTLY_ONCE, read + " repeats record " + row.recordId());
      }
    }
    for (List<Row> revisions : timeline.listRecords(member.identifiers()).toList()) {
      boolean isDecided =
          revisions.stream()
              .allMatch(row -> row.window().isPossibleAt(time) == row.window().isCertainAt(time));
      boolean isHistory = "true".equals(read.getRoute().query().get("history"));
      List<Row> expected =
          isHistory
              ? revisions
              : FactTimeline.selectEffective(revisions, row -> row.window().isCertainAt(time));
      for (Row row : revisions) {
        boolean isSelected =
            expected.contains(row)
                && isValidAt(row.fact(), read)
                && !row.fact().status().equals(Fact.REASSIGNED);
        Long arrivalTime = shown.remove(row.fact());
        if (arrivalTime != null) {
          checkShownRow(read, row, arrivalTime, isSelected || !isDecided);
        } else if (isSelected && row.window().isCertainAt(time) && (isHistory || isDecided)) {
          findings.reportViolation(Violation.Kind.LOST_WRITE, read + " lacks " + row);
        }
      }
    }
    shown
        .keySet()
        .forEach(fact ->
            findings.reportViolation(Violation.Kind.UNEXPECTED_DATA, read + " shows " + fact));
  }

  private void checkShownRow(Read read, Row row, long arrivalTime, boolean isSelected) {
    Window window = row.window();
    if (window.earliest() == Micros.NEVER) {
      findings.reportViolation(
          Violation.Kind.REFUSAL_APPLIED,
          read + " shows " + row.fact() + ", which was only refused");
    } else if (!isSelected || arrivalTime < window.earliest() || arrivalTime > read.getTime()) {
      findings.reportViolation(
          Violation.Kind.UNEXPECTED_DATA,
          "%s shows %s with systemTime %d".formatted(read, row, arrivalTime));
    } else if (arrivalTime > window.latest()) {
      findings.reportViolation(
          Violation.Kind.LOST_WRITE,
          "%s shows %s with the later systemTime %d".formatted(read, row, arrivalTime));
    }
  }

  private static boolean isValidAt(Fact fact, Read read) {
    String validAt = read.getRoute().query().get("validAt");
    return validAt == null
        || (fact.validFrom() <= Micros.parse(validAt) && Micros.parse(validAt) < fact.validTo());
  }

  /** Checks an actions read against all {@code actions} that name its member. */
  void checkActions(Read read, List<SentAction> actions) {
    findings.addCount("actionReads", 1);
    Map<Trace.ActionKey, ActionItem> shown = new HashMap<>();
    for (ActionItem item : Json.convert(read.loadAnswer(), ActionsReply.class).actions) {
      if (shown.put(new Trace.ActionKey(item.deviceId, item.sequence), item) != null) {
        findings.reportViolation(Violation.Kind.EXACTLY_ONCE, read + " repeats " + item);
      }
    }
    for (SentAction sent : actions) {
      ActionItem item = sent.time() <= read.getTime() ? shown.remove(sent.getKey()) : null;
      if (sent.verdict() == null) {
        continue;
      }
      if (item != null) {
        String label =
            new Verdict(item.sequence, item.outcome, item.reason, item.systemTime).getLabel();
        findings.expectEqual(
            Violation.Kind.EXACTLY_ONCE,
            () -> read + ": " + sent,
            List.of(label, item.systemTime),
            List.of(sent.verdict(), sent.time()));
      } else if (sent.time() <= read.getTime() && sent.action().isWellFormed()) {
        findings.reportViolation(Violation.Kind.LOST_WRITE, read + " lacks " + sent);
      }
    }
    shown
        .values()
        .forEach(item ->
            findings.reportViolation(Violation.Kind.UNEXPECTED_DATA, read + " shows " + item));
  }
}
