package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static com.cireda.ledger.core.simulation.IdentityLedger.createResult;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.testing.KnownIssue;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Batches commit between the plan of a split and its entry. */
class SplitRaceTest {
  private final IdentityLedger ledger = new IdentityLedger("a", "b");
  private int revision;

  SplitRaceTest() {
    sendNextRevision("b");
    ledger.mergeMember("b", "a");
  }

  @Test
  @KnownIssue("TS6")
  void aConcurrentFactOutdatesThePreview() {
    var previewAsOf = OptionalLong.of(ledger.readSnapshot().asOf());
    var gateway = new Ledger(ledger.cluster.connectGateway(_ -> {}, () -> sendNextRevision("b")));
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("b")
            .addAllIdentifiers(IdentityLedger.listIdentifiers("b"))
            .build();

    assertThatThrownBy(() -> gateway.getIdentity().commitChange(ROOT, split, previewAsOf))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.PREVIEW_OUTDATED);
  }

  @Test
  @KnownIssue("TS7")
  void aSplitCommitsWhileBothPatientsReviseOneRecord() {
    Runnable reviseRecord =
        () -> {
          sendNextRevision("a");
          sendNextRevision("b");
        };

    assertThatCode(() -> ledger.restoreMember("b", reviseRecord)).doesNotThrowAnyException();
  }

  private void sendNextRevision(String patientId) {
    revision++;
    ledger.sendRows(
        createResult(patientId, "result").setRevision(revision).setValue(revision).build());
  }
}
