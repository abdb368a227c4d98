package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.model.Action;
import com.google.common.collect.Iterables;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives which clinician recorded an action of one device. */
public record DeviceAuthors(Assignments assignments, LostIntervals lostIntervals) {
  /**
   * The {@code author} of an action whose request named, without proof, another one than its
   * token's clinician. No clinicianId has a control character.
   */
  public static final String UNPROVEN_AUTHOR = "\n";

  /** Returns the stored author of {@code action}, or empty text if that is unproven. */
  public static String getProvenAuthor(Action action) {
    return action.getAuthor().equals(UNPROVEN_AUTHOR) ? "" : action.getAuthor();
  }

  public static DeviceAuthors of(Catalog catalog, String deviceId, long asOf) {
    return new DeviceAuthors(
        catalog.getCredentials().getAssignments(deviceId, asOf), catalog.getLostIntervals());
  }

  /**
   * Returns the clinician who received the package of {@code issuedAt}. If a restore lost that
   * package, it is the author that the action states, or else the device's only clinician from the
   * backup until {@code savedAt}, or else empty text.
   */
  public String findAuthor(Action action, long issuedAt, long savedAt) {
    LostIntervals.Interval lost = lostIntervals.findInterval(issuedAt, savedAt);
    if (lost == null) {
      return assignments.getClinicianId(issuedAt);
    }
    if (!action.getAuthor().isEmpty()) {
      return getProvenAuthor(action);
    }
    Set<String> clinicianIds = listClinicianIds(lost.backupTime(), savedAt);
    return clinicianIds.size() == 1 ? Iterables.getOnlyElement(clinicianIds) : "";
  }

  /** Lists the device's recorded clinicians from {@code firstTime} through {@code lastTime}. */
  public Set<String> listClinicianIds(long firstTime, long lastTime) {
    return assignments.history().stream()
        .mapToLong(assignment -> Math.clamp(assignment.systemTime(), firstTime, lastTime))
        .mapToObj(assignments::getClinicianId)
        .filter(clinicianId -> !clinicianId.isEmpty())
        .collect(Collectors.toSet());
  }
}
