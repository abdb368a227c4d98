package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Finding;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Finds the equal findings that would replace a chart's item once it is retracted. */
final class HiddenCopies {
  /** An older answer about a drug is that of an earlier visit, and no copy. */
  private static final Duration VISIT_DURATION = Duration.ofHours(4);

  private HiddenCopies() {}

  /** Returns each with its {@code recordId}. None is known unless {@code entries} has the item. */
  static List<Finding> listCopies(
      Finding item, String memberId, String deviceId, List<OutboxEntry> entries) {
    var standing = new ArrayList<Finding>();
    for (OutboxEntry entry : entries) {
      Action action = entry.action();
      Finding finding = action.observation();
      if (finding == null || !action.memberId().equals(memberId) || !isEqual(finding, item)) {
        continue;
      }
      if (action.kind().equals("retract")) {
        standing.removeIf(copy ->
            finding.recordId() == null
                ? Objects.equals(copy.validFrom(), finding.validFrom())
                : finding.recordId().equals(copy.recordId()));
      } else if (entry.result() != null && entry.result().outcome().equals("applied")) {
        standing.add(finding.withRecordId(deviceId + "/" + action.sequence()));
      }
    }
    return standing.stream()
        .filter(shown -> Objects.equals(shown.recordId(), item.recordId()))
        .flatMap(shown -> standing.stream().filter(copy -> isHiddenBy(copy, shown)))
        .toList();
  }

  /** A chart lists each measurement, so no vital sign has a copy. */
  private static boolean isEqual(Finding first, Finding second) {
    return !first.type().equals("vital")
        && first.type().equals(second.type())
        && first.system().equals(second.system())
        && first.code().equals(second.code())
        && Objects.equals(first.display(), second.display())
        && first.negated() == second.negated();
  }

  private static boolean isHiddenBy(Finding copy, Finding shown) {
    Instant start = Objects.requireNonNullElse(copy.validFrom(), Instant.EPOCH);
    Instant shownStart = Objects.requireNonNullElse(shown.validFrom(), Instant.EPOCH);
    return !copy.equals(shown)
        && !start.isAfter(shownStart)
        && (copy.type().equals("allergy") || start.isAfter(shownStart.minus(VISIT_DURATION)));
  }
}
