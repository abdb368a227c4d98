package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.ExtraField;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.Verdict;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An action and its verdict. Use {@link #getMemberId}: the stored action leaves it out.
 *
 * @param clinicianId empty until it is derived, and if it is unknown
 */
public record ActionView(
    String eventMemberId,
    String deviceId,
    String clinicianId,
    long systemTime,
    Action action,
    Verdict verdict) {
  public static ActionView of(String memberId, MemberEvent event, DecidedAction decided) {
    return new ActionView(
        memberId,
        event.getDeviceId(),
        "",
        event.getSystemTime(),
        decided.getAction(),
        decided.getVerdict());
  }

  public static List<ActionView> listAll(String memberId, MemberEvent event) {
    return ActionBatches.unpackActions(memberId, event).stream()
        .map(decided -> of(memberId, event, decided))
        .toList();
  }

  /** Returns the member id as the device sent it. */
  public String getMemberId() {
    return action.getMemberId().isEmpty() ? eventMemberId : action.getMemberId();
  }

  /** Returns why the action is invalid, or else which fields were not understood; mostly empty. */
  public String getDetail() {
    if (action.getExtraFieldsCount() == 0 || !action.getInvalidCause().isEmpty()) {
      return action.getInvalidCause();
    }
    return action.getExtraFieldsList().stream()
        .map(ExtraField::getName)
        .collect(Collectors.joining(", ", "unknown fields, saved under extraFields: ", ""));
  }

  public ActionView withoutDetail() {
    return new ActionView(
        eventMemberId,
        deviceId,
        clinicianId,
        systemTime,
        action.toBuilder().clearInvalidCause().clearExtraFields().build(),
        verdict);
  }

  public VersionId getCitedVersionId() {
    return VersionId.of(getMemberId(), action);
  }

  public ActionView withClinicianId(String id) {
    return new ActionView(eventMemberId, deviceId, id, systemTime, action, verdict);
  }

  public ActionView withAbridgedText() {
    return new ActionView(
        eventMemberId,
        deviceId,
        clinicianId,
        systemTime,
        ActionReviews.abridgeText(action),
        verdict);
  }
}
