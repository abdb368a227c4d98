package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.KnownContent;
import com.cireda.ledger.simulator.checker.wire.StatedFinding;
import com.cireda.ledger.simulator.checker.wire.SyncRequest.HeldPackage;
import com.cireda.ledger.simulator.history.Body;
import java.util.List;
import java.util.Objects;

/**
 * An encoded sync.
 *
 * @param recordedBody what stands for it in the history
 * @param content what the device held when it was encoded, and what its replies add
 */
record PreparedSync(Request request, Body recordedBody, KnownContent content) {
  /** The history gets the request as it is sent, whose digests the reply may refer to. */
  static PreparedSync ofIncremental(Request request, KnownContent content) {
    Body.Encoding encoding =
        request.compressedBody() == null ? Body.Encoding.IDENTITY : Body.Encoding.ZSTD;
    return new PreparedSync(
        request, new Body(Body.Format.COMPACT, encoding, request.getWireBody()), content);
  }

  /** The history gets only the fields that a verdict depends on. */
  static PreparedSync ofCondensed(Request request, SyncRequest sync, KnownContent content) {
    List<Action> actions = sync.actions().stream().map(PreparedSync::condenseAction).toList();
    List<HeldPackage> held =
        sync.held().stream()
            .map(item -> new HeldPackage(item.memberId(), item.packageId()))
            .toList();
    return new PreparedSync(
        request,
        new com.cireda.ledger.simulator.checker.wire.SyncRequest(actions, held, null, List.of())
            .toCondensedBody(),
        content);
  }

  private static Action condenseAction(com.cireda.ledger.client.api.Action action) {
    Finding finding = action.observation();
    return new Action(
        action.sequence(),
        action.memberId(),
        action.packageId(),
        action.recommendationId(),
        action.recommendationVersion(),
        action.kind(),
        finding == null ? Action.ANY_TIME : action.occurredAt().toString(),
        null,
        null,
        null,
        finding == null
            ? null
            : new StatedFinding(
                finding.type(),
                finding.system(),
                finding.code(),
                finding.display(),
                finding.value(),
                finding.unit(),
                finding.negated(),
                Objects.toString(finding.validFrom(), null),
                Objects.toString(finding.validTo(), null),
                finding.recordId()));
  }
}
