package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.model.Refusal;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import org.jspecify.annotations.Nullable;

/** The recorded refusals of requests with an idempotency key (journal/late-attempts.md). */
public final class Refusals {
  private Refusals() {}

  /** Throws the refusal that another attempt of the request got. */
  public static void checkNotRefused(Catalog catalog, @Nullable String requestId) {
    Refusal refusal =
        requestId == null ? null : catalog.getAppliedRequests().findRefusal(requestId);
    if (refusal != null) {
      throw new LedgerException(Code.valueOf(refusal.getCode()), refusal.getMessage());
    }
  }

  /** Status 5xx asks for a resend, and a revoked token stays revoked, so neither is recorded. */
  public static boolean needsRecord(Catalog catalog, String requestId, LedgerException refusal) {
    return refusal.getCode().getStatus() < 500
        && refusal.getCode() != Code.UNAUTHENTICATED
        && catalog
            .getEnvironments()
            .get(catalog.getPosition().systemTime())
            .isEnabled(EngineFeature.RECORDED_REFUSALS)
        && catalog.getAppliedRequests().findRefusal(requestId) == null;
  }

  public static Refusal encodeRefusal(String requestId, LedgerException refusal) {
    return Refusal.newBuilder()
        .setRequestId(requestId)
        .setCode(refusal.getCode().name())
        .setMessage(String.valueOf(refusal.getMessage()))
        .build();
  }
}
