package com.cireda.ledger.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a sync.
 *
 * @param packages "none" to upload only, otherwise null
 * @param noticesAfter the system time of the last stored reply; null means that of the newest held
 *     package
 * @param lastVerdictTime the system time of the last retained verdict, which a restore may have
 *     lost
 */
public record SyncRequest(
    List<Action> actions,
    List<Held> held,
    @Nullable String packages,
    @Nullable Instant noticesAfter,
    @Nullable Instant lastVerdictTime) {
  public SyncRequest(
      List<Action> actions,
      List<Held> held,
      @Nullable String packages,
      @Nullable Instant noticesAfter) {
    this(actions, held, packages, noticesAfter, null);
  }

  public SyncRequest(List<Action> actions, List<Held> held, @Nullable String packages) {
    this(actions, held, packages, null);
  }

  /** A package that the device holds. */
  public record Held(String memberId, String packageId) {}
}
