package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.summary.WireFacts;
import com.cireda.ledger.model.ReadNotice;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.ActionJson;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.LedgerException;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The read marks and the unscheduled access that an incremental sync carries. */
record AttachedWrites(List<ReadNotice> readNotices, @Nullable AccessRequest access) {
  static AttachedWrites decode(Wire.Incremental wire) {
    if (wire.getReadNoticesCount() > SyncCodec.MAX_READ_NOTICE_COUNT) {
      throw Problem.REQUEST_TOO_LARGE.toException(
          "read_notices must have at most " + SyncCodec.MAX_READ_NOTICE_COUNT + " elements");
    }
    return new AttachedWrites(
        wire.getReadNoticesList().stream().map(AttachedWrites::decodeReadNotice).toList(),
        wire.hasAccess() ? decodeAccess(wire.getAccess()) : null);
  }

  boolean isEmpty() {
    return readNotices.isEmpty() && access == null;
  }

  /** Returns the outcome of the access. Its refusal does not fail the sync. */
  Wire.IncrementalReply.@Nullable AccessResult commitWrites(Ledger ledger, Request request) {
    if (!readNotices.isEmpty()) {
      var _ = ledger.getTablets().markNoticesRead(request.getCaller(), readNotices);
    }
    if (access == null) {
      return null;
    }
    var wire = Wire.IncrementalReply.AccessResult.newBuilder();
    try {
      AccessRequest.Result result = access.grantAccess(ledger, request);
      WireFacts.setIfNotEmpty(result.memberId(), wire::setMemberId);
      result
          .visits()
          .forEach(visit ->
              wire.addVisitsBuilder().setVisitId(visit.getVisitId()).setStart(visit.getStart()));
    } catch (LedgerException e) {
      if (e.getCode().getStatus() >= 500) {
        throw e;
      }
      wire.setStatus(e.getCode().getStatus())
          .setCode(EnumNames.format(e.getCode()))
          .setDetail(String.valueOf(e.getMessage()));
    }
    return wire.build();
  }

  private static ReadNotice decodeReadNotice(Wire.Incremental.ReadNotice notice) {
    if (notice.getSequence() < 1
        || Times.clampTime(notice.getSystemTime()) != notice.getSystemTime()) {
      throw Problem.INVALID_REQUEST.toException(
          "read_notices has a sequence or system_time that is out of range");
    }
    return ReadNotice.newBuilder()
        .setDeviceId(
            checkText("read_notices.device_id", notice.getDeviceId(), Texts::checkIdentifier))
        .setSequence(notice.getSequence())
        .setSystemTime(notice.getSystemTime())
        .build();
  }

  private static AccessRequest decodeAccess(Wire.Incremental.Access access) {
    return new AccessRequest(
        checkText("access.member_id", access.getMemberId(), Texts::checkIdentifier),
        checkText("access.reason", access.getReason(), Texts::checkReason),
        access.hasPackageId()
            ? Optional.of(
                checkText("access.package_id", access.getPackageId(), ActionJson::checkReference))
            : Optional.empty(),
        access.hasVisitId()
            ? Optional.of(
                checkText("access.visit_id", access.getVisitId(), ActionJson::checkReference))
            : Optional.empty());
  }

  private static String checkText(String field, String text, UnaryOperator<String> check) {
    try {
      return check.apply(text);
    } catch (InvalidValueException e) {
      throw Problem.INVALID_REQUEST.toException(field + " " + e.getMessage());
    }
  }
}
