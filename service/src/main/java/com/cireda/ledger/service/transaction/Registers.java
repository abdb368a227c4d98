package com.cireda.ledger.service.transaction;

import com.cireda.ledger.model.Credential;

/** The log registers through which an entry is voided when what its gateway read has changed. */
public final class Registers {
  /** Changed by revocations, key rotations and clock advances; every client entry depends on it. */
  public static final String EPOCH = "epoch";

  /** The log reads it as the system time of the entry whose condition it checks. */
  public static final String SYSTEM_TIME = "log:systemTime";

  public static final String RULES = "rules";
  public static final String REVIEW_INDEX = "reviewIndex";

  /** Changed by entries that add facts or actions without the claims of {@link SplitGuard}. */
  static final String UNCLAIMED_WRITES = "writes";

  private Registers() {}

  /** Holds the device's highest acknowledged sequence. */
  public static String formatCursor(String deviceId) {
    return "cursor/" + deviceId;
  }

  public static String formatSchedule(String clinicianId) {
    return "schedule/" + clinicianId;
  }

  /** Changed by link changes that do not claim the unlinked charts of their identifiers. */
  public static String formatLinks(String sourceId) {
    return "links/" + sourceId;
  }

  /** Changed by batches that may append to unlinked charts without claiming them. */
  public static String formatUnlinkedFacts(String sourceId) {
    return "unlinked/" + sourceId;
  }

  public static String formatCredential(Credential.Kind kind, String id) {
    return "credential/" + kind.getNumber() + '/' + id;
  }

  public static String formatDependencies(String sourceId) {
    return "dependencies/" + sourceId;
  }

  public static String formatListenerSessions(String sourceId) {
    return "listeners/" + sourceId;
  }
}
