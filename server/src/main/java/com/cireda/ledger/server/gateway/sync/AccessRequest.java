package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.model.Visit;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.sync.TabletService.VisitedMember;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.view.HeldPackage;
import java.util.List;
import java.util.Optional;

/**
 * A device's request for a member without a visit, or for the person whom it visited with {@code
 * packageId}.
 */
public record AccessRequest(
    String memberId, String reason, Optional<String> packageId, Optional<String> visitId) {
  /**
   * The outcome of a request that was not refused.
   *
   * @param memberId the visited person's current id; empty if the request had no package
   * @param visits if not empty, they were to different people and nothing was granted
   */
  public record Result(long systemTime, String memberId, List<Visit> visits) {}

  public Result grantAccess(Ledger ledger, Request request) {
    if (packageId.isEmpty()) {
      return new Result(recordAccess(ledger, request, memberId), "", List.of());
    }
    List<VisitedMember> candidates =
        ledger
            .getTablets()
            .listVisitedMembers(request.getCaller(), new HeldPackage(memberId, packageId.get()))
            .stream()
            .filter(candidate -> visitId.map(candidate.visit().getVisitId()::equals).orElse(true))
            .toList();
    if (candidates.isEmpty()) {
      throw new LedgerException(
          LedgerException.Code.NOT_FOUND, "visitId is not a visit of packageId");
    }
    VisitedMember visited = candidates.getFirst();
    if (candidates.stream().anyMatch(other -> !other.memberId().equals(visited.memberId()))) {
      return new Result(visited.asOf(), "", candidates.stream().map(VisitedMember::visit).toList());
    }
    long systemTime =
        visited.isInCaseload()
            ? visited.asOf()
            : recordAccess(ledger, request, visited.visit().getMemberId());
    return new Result(systemTime, visited.memberId(), List.of());
  }

  private long recordAccess(Ledger ledger, Request request, String accessedId) {
    return ledger
        .getRequestServices(request.computeRequestId())
        .setup()
        .grantUnscheduledAccess(request.getCaller(), accessedId, reason);
  }
}
