package com.cireda.ledger.service.identity.legacy;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Releases before 0.3.0 recorded a source's identity event only in the id of the change that it
 * caused.
 */
public final class UnrecordedPairs {
  static final int PAGE_SIZE = 64;
  private static final Pattern CHANGE_SUFFIX =
      Pattern.compile("(\\d{12})-(LINK|UNLINK|MERGE|RENAME)");

  /** {@code time} has whole seconds. */
  record Event(IdentityEvent.Kind kind, long time, String changeId) {}

  private UnrecordedPairs() {}

  public static PatientPair inferPair(Snapshot snapshot, String pairId, String changePrefix) {
    Directory directory = snapshot.catalog().getDirectory();
    var pair = PatientPair.newBuilder().setPairId(pairId);
    List<IdentityChange> page = directory.listChanges(changePrefix, "", snapshot.asOf(), PAGE_SIZE);
    while (!page.isEmpty()) {
      parseEvents(page, changePrefix).forEach(event -> addEvent(pair, event));
      page =
          directory.listChanges(
              changePrefix, page.getLast().getChangeId(), snapshot.asOf(), PAGE_SIZE);
    }
    return pair.build();
  }

  static List<Event> parseEvents(List<IdentityChange> changes, String changePrefix) {
    return changes.stream()
        .map(change -> CHANGE_SUFFIX.matcher(change.getChangeId().substring(changePrefix.length())))
        .filter(Matcher::matches)
        .map(suffix ->
            new Event(
                IdentityEvent.Kind.valueOf(suffix.group(2)),
                TimeUnit.SECONDS.toMicros(Long.parseLong(suffix.group(1))),
                changePrefix + suffix.group()))
        .toList();
  }

  private static void addEvent(PatientPair.Builder pair, Event event) {
    PatientPair.Kind kind = event.kind().toPairKind();
    if (event.time() != pair.getOccurredAt()) {
      pair.clearEvents();
    }
    pair.setOccurredAt(event.time()).setIsTruncated(true).addEventsBuilder().setKind(kind);
    pair.setLinkChangeId(kind == PatientPair.Kind.LINK ? event.changeId() : "");
    if (kind == PatientPair.Kind.MERGE) {
      pair.setMergedAt(event.time());
    }
  }
}
