package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.engine.patient.IdentityEvent.Kind.LINK;
import static com.cireda.ledger.engine.patient.IdentityEvent.Kind.MERGE;
import static com.cireda.ledger.engine.patient.IdentityEvent.Kind.UNLINK;
import static com.cireda.ledger.service.simulation.IdentityLedger.HOUR;
import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.patient.IdentityEvent.Kind;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentityEventTest {
  private final IdentityLedger ledger = new IdentityLedger("a", "b", "c");

  @ParameterizedTest
  @CsvSource({"b, c", "c, b"})
  void unlinkSeparatesOnlyItsOwnPair(String patientId, String otherPatientId) {
    sendEvent(LINK, "a", "b", 4);
    sendEvent(LINK, patientId, otherPatientId, 3);
    sendEvent(UNLINK, "a", "b", 2);
    assertThat(ledger.readHolder("b"))
        .isEqualTo(ledger.readHolder("c"))
        .isNotEqualTo(ledger.readHolder("a"));
    sendEvent(UNLINK, "b", "c", 1);
    assertThat(Stream.of("a", "b", "c").map(ledger::readHolder)).containsExactly("a", "b", "c");
  }

  @Test
  void unlinkOfPatientsWhoAreStillLinkedThroughAThirdIsRefused() {
    sendEvent(LINK, "a", "b", 4);
    sendEvent(LINK, "b", "c", 3);
    sendEvent(LINK, "a", "c", 2);
    assertThatThrownBy(() -> sendEvent(UNLINK, "a", "b", 1)).hasMessageContaining("still join");
  }

  @Test
  void repeatedMergeWithoutEffectDoesNotUndoASplit() {
    ledger.mergeMember("b", "a");
    sendEvent(MERGE, "a", "b", 3);
    ledger.restoreMember("b");
    assertThat(sendEvent(MERGE, "a", "b", 3)).isFalse();
    assertThat(sendEvent(MERGE, "a", "b", 2)).isTrue();
  }

  @Test
  void unlinkDoesNotUndoAMergeOfLinkedPatients() {
    sendEvent(LINK, "a", "b", 3);
    sendEvent(MERGE, "a", "b", 2);
    assertThatThrownBy(() -> sendEvent(UNLINK, "a", "b", 1)).hasMessageContaining("undo a merge");
  }

  @Test
  void unlinkDoesNotUndoAStewardsLaterMerge() {
    sendEvent(LINK, "a", "b", 3);
    ledger.restoreMember("b");
    ledger.mergeMember("b", "a");
    assertThatThrownBy(() -> sendEvent(UNLINK, "a", "b", 1)).hasMessageContaining("undo a merge");
  }

  @Test
  void linkThatArrivesAfterItsUnlinkIsOutdated() {
    sendEvent(UNLINK, "a", "b", 1);
    assertThat(sendEvent(LINK, "a", "b", 2)).isFalse();
  }

  @Test
  void eventsOfOneTimeApplyOnceInTheirOrder() {
    for (boolean isFirstImport : new boolean[] {true, false}) {
      assertThat(sendEvent(LINK, "a", "b", 2)).isEqualTo(isFirstImport);
      assertThat(sendEvent(UNLINK, "a", "b", 1)).isEqualTo(isFirstImport);
      assertThat(sendEvent(LINK, "a", "b", 1)).isEqualTo(isFirstImport);
    }
    assertThatThrownBy(
            () -> applyEvent(null, new IdentityEvent(UNLINK, "a", "b", NOW - HOUR, "other")))
        .hasMessageContaining("new or a resend");
  }

  @Test
  void futureEventNeverSilencesALaterOne() {
    assertThatThrownBy(() -> sendEvent(LINK, "a", "b", -48)).hasMessageContaining("future");
    sendEvent(LINK, "a", "b", -6);
    assertThatThrownBy(() -> sendEvent(UNLINK, "a", "b", 0)).hasMessageContaining("future");
  }

  @Test
  void unlinkEnrolsOnlyWithThePermission() {
    String patientId = "p".repeat(128);
    sendEvent(LINK, "a", patientId, 2);
    assertThatThrownBy(() -> sendEvent(UNLINK, "a", patientId, 1))
        .hasMessageContaining("may not enroll");
    ledger
        .ledger
        .getPatients()
        .applyEvent(ROOT, "ehr", new IdentityEvent(UNLINK, "a", patientId, NOW, ""), false);
    assertThat(ledger.readHolder(patientId)).isNotEqualTo("a").hasSizeLessThanOrEqualTo(128);
  }

  @Test
  void resentEventGetsTheFirstReply() {
    var event = new IdentityEvent(MERGE, "a", "unlinked", NOW, "");
    assertThat(applyEvent("key", event)).isTrue();
    assertThat(applyEvent("key", event)).isTrue();
    assertThat(applyEvent(null, event)).isFalse();
  }

  @Test
  void sourceReversesADeathThatItReportedUnderARetiredId() {
    var deceased = IdentityLedger.addDeath(IdentityLedger.MARY, 5);
    ledger.sendUpdate("ehr", "b", deceased);
    sendEvent(MERGE, "a", "b", 1);
    ledger.sendUpdate("ehr", "a", deceased);
    ledger.sendUpdate("ehr", "a", IdentityLedger.MARY);
    assertThat(ledger.readDemographics("a")).isEqualTo(IdentityLedger.MARY);
  }

  @Test
  void linkThatTwoSourcesReportCanBeUndone() {
    sendEvent(LINK, "a", "b", 2);
    ledger
        .ledger
        .getPatients()
        .applyEvent(ROOT, "lab", new IdentityEvent(LINK, "a", "b", NOW, ""), false);
    assertThat(sendEvent(UNLINK, "a", "b", 1)).isTrue();
  }

  @Test
  void unlinkLeavesAPatientWhoReturnedByAStewardsMerge() {
    sendEvent(LINK, "a", "c", 4);
    sendEvent(LINK, "b", "c", 3);
    sendEvent(UNLINK, "a", "c", 2);
    ledger.mergeMember("a", "b");
    sendEvent(UNLINK, "b", "c", 1);
    assertThat(Stream.of("a", "b", "c").map(ledger::readHolder)).containsExactly("b", "b", "c");
  }

  private boolean sendEvent(Kind kind, String patientId, String otherPatientId, int hoursAgo) {
    return applyEvent(
        null, new IdentityEvent(kind, patientId, otherPatientId, NOW - hoursAgo * HOUR, "event"));
  }

  private boolean applyEvent(String requestId, IdentityEvent event) {
    return ledger
        .ledger
        .getRequestServices(requestId)
        .patients()
        .applyEvent(ledger.sources.get("ehr"), "ehr", event, false)
        .value();
  }
}
