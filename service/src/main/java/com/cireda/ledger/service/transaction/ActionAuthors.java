package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.view.ActionView;

/** Derives the clinicians of one device's actions, which state no author. */
public record ActionAuthors(Snapshot snapshot, Assignments assignments) {
  public ActionAuthors(Snapshot snapshot, String deviceId) {
    this(snapshot, snapshot.getAssignments(deviceId));
  }

  public ActionView addClinician(ActionView action) {
    return action.withClinicianId(findClinicianId(action));
  }

  /**
   * Returns the clinician who received the action's package, since the device may be reassigned
   * before it syncs. Without a valid or a lost package the result is empty, unless the device is
   * known to have had one clinician from the cited time until the sync.
   */
  public String findClinicianId(ActionView action) {
    long citedTime = PackageIds.parseSystemTime(action.action().getPackageId());
    Verdict.Reason reason = action.verdict().getReason();
    if (!action.action().getAuthor().isEmpty()) {
      return DeviceAuthors.getProvenAuthor(action.action());
    }
    if (reason != Verdict.Reason.INVALID && reason != Verdict.Reason.UNKNOWN_PACKAGE) {
      return assignments.getClinicianId(citedTime);
    }
    long syncTime = action.systemTime();
    LostIntervals lostIntervals = snapshot.catalog().getLostIntervals();
    var authors = new DeviceAuthors(assignments, lostIntervals);
    if (lostIntervals.findInterval(citedTime, syncTime) != null
        && snapshot
            .catalog()
            .getEnvironments()
            .get(syncTime)
            .isEnabled(EngineFeature.RECORDED_AUTHORS)) {
      return authors.findAuthor(action.action(), citedTime, syncTime);
    }
    long earliestTime = citedTime < syncTime ? Math.max(citedTime, 0) : 0;
    String uploaderId = assignments.getClinicianId(syncTime);
    boolean isCertain =
        lostIntervals.findLastRestoreTime(syncTime) <= earliestTime
            && authors.listClinicianIds(earliestTime, syncTime).size() <= 1;
    return isCertain || !snapshot.getEnvironment().isEnabled(EngineFeature.UNKNOWN_AUTHORS)
        ? uploaderId
        : "";
  }
}
