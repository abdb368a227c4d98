package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.model.SessionReport;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Transactions;

/** Records the listeners that may have unsaved messages of a source, and so limit its watermark. */
public final class ListenerSessionService {
  private static final int MAX_SESSION_COUNT = 256;

  private final Transactions transactions;

  public ListenerSessionService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Registers, advances or ends a session. */
  public long saveReport(Principal principal, String sourceId, SessionReport report) {
    return transactions
        .commitExclusive(
            principal,
            Registers.formatListenerSessions(sourceId),
            snapshot -> {
              checkReport(snapshot.getSource(sourceId), report);
              var proposal = new Proposal();
              proposal
                  .editCatalog()
                  .getProgressBuilder()
                  .setSourceId(sourceId)
                  .setSessionReport(report);
              return proposal;
            })
        .systemTime();
  }

  private static void checkReport(Source source, SessionReport report) {
    if (report.hasDrainedThrough()
        && (!source.hasStatedWatermark()
            || report.getDrainedThrough() > source.getStatedWatermark())) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          "drainedThrough "
              + Transactions.formatTime(report.getDrainedThrough())
              + " is after every watermark that the source has stated");
    }
    if (!report.getEnded()
        && source.getListenerSessionsCount() >= MAX_SESSION_COUNT
        && source.getListenerSessionsList().stream()
            .noneMatch(session -> session.getSessionId().equals(report.getSessionId()))) {
      throw new LedgerException(
          LedgerException.Code.REQUEST_TOO_LARGE,
          "source '%s' has %s listener sessions; end those of stopped listeners, or resolve their quarantine items"
              .formatted(source.getSourceId(), MAX_SESSION_COUNT));
    }
  }
}
