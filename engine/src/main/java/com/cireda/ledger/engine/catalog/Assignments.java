package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.model.Credential;
import java.util.List;
import java.util.OptionalLong;

/** The history of one device's credential, oldest first. */
public record Assignments(List<Assignment> history) {
  /** The generation under which a gateway uploads relayed actions. No token has it. */
  public static final int RELAY_GENERATION = -1;

  /** A credential that is in force from {@code systemTime} until the next one. */
  public record Assignment(long systemTime, Credential credential) {}

  public Credential getCurrent() {
    return history.getLast().credential();
  }

  public boolean hasHad(String clinicianId) {
    return history.stream()
        .anyMatch(item -> item.credential().getClinicianId().equals(clinicianId));
  }

  /** Returns the clinician at {@code systemTime}; empty text before the device's registration. */
  public String getClinicianId(long systemTime) {
    for (Assignment assignment : history.reversed()) {
      if (assignment.systemTime() <= systemTime) {
        return assignment.credential().getClinicianId();
      }
    }
    return "";
  }

  /**
   * Returns when a reassignment replaced the token of {@code generation}, unless a revocation ended
   * it.
   */
  public OptionalLong findReassignmentTime(int generation) {
    if (generation == RELAY_GENERATION) {
      return OptionalLong.of(Long.MAX_VALUE);
    }
    for (Assignment item : history) {
      if (item.credential().getGeneration() > generation) {
        return isUnrevoked(generation) ? OptionalLong.of(item.systemTime()) : OptionalLong.empty();
      }
    }
    return OptionalLong.empty();
  }

  public boolean isRevoked(int generation) {
    return history.stream()
        .anyMatch(item ->
            item.credential().getGeneration() >= generation && item.credential().getRevoked());
  }

  /** Whether the token of {@code generation} was issued, and no revocation has followed. */
  public boolean isUnrevoked(int generation) {
    return history.stream().anyMatch(item -> item.credential().getGeneration() == generation)
        && !isRevoked(generation);
  }
}
