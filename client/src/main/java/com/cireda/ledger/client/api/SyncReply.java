package com.cireda.ledger.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a sync. After status 202, {@code results} is empty, and so is {@code packages}
 * unless a partition has halted.
 */
public record SyncReply(
    Instant systemTime,
    long acknowledgedThrough,
    List<Result> results,
    List<SignedPackage> packages,
    List<Recall> recalls,
    List<Notice> notices,
    @Nullable String clinicianId,
    @Nullable Instant visitsOmittedFrom,
    boolean tokenReplaced,
    @Nullable Instant tokenExpiresAt) {
  public SyncReply {
    results = Json.getOrEmpty(results);
    packages = Json.getOrEmpty(packages);
    recalls = Json.getOrEmpty(recalls);
    notices = Json.getOrEmpty(notices);
  }

  /** The verdict on one action. {@code outcome} is applied, conflict or rejected. */
  public record Result(
      long sequence,
      String outcome,
      @Nullable String reason,
      Instant systemTime,
      @Nullable Replacement replacement,
      @Nullable String detail,
      List<FactChange> changes,
      int changesOmitted,
      boolean changesUnknown) {
    public Result {
      changes = Json.getOrEmpty(changes);
    }

    /** Returns this verdict with its changes only counted, and without the replacing advice. */
    public Result withoutFacts() {
      return new Result(
          sequence,
          outcome,
          reason,
          systemTime,
          replacement == null ? null : replacement.withoutSummary(),
          detail,
          List.of(),
          changesOmitted + changes.size(),
          changesUnknown);
    }
  }

  /** {@code change} is corrected, newerResult, removed or added. */
  public record FactChange(
      String change,
      Recommendation.@Nullable Evidence before,
      Recommendation.@Nullable Evidence after) {}

  /**
   * An action of {@code deviceId} that needs its clinician's attention since {@code systemTime}.
   *
   * @param cause split or retraction if it was applied and undermined; otherwise conflict, restore
   *     or, from a tablet's own verdict, rejection
   * @param deviceId null, like {@code packageId}, in a notice that an earlier release stored
   * @param reason why it was not applied
   */
  public record Notice(
      long sequence,
      String memberId,
      String memberName,
      String recommendationId,
      String kind,
      String summary,
      String cause,
      Instant systemTime,
      List<FactChange> changes,
      int changesOmitted,
      boolean changesUnknown,
      @Nullable String deviceId,
      @Nullable String packageId,
      @Nullable String reason) {
    public Notice {
      changes = Json.getOrEmpty(changes);
    }

    /** Returns this notice with its changes only counted. */
    public Notice withoutFacts() {
      return withoutFacts(summary);
    }

    /** Also replaces the summary, which can quote a fact. */
    public Notice withoutFacts(String newSummary) {
      return new Notice(
          sequence,
          memberId,
          memberName,
          recommendationId,
          kind,
          newSummary,
          cause,
          systemTime,
          List.of(),
          changesOmitted + changes.size(),
          changesUnknown,
          deviceId,
          packageId,
          reason);
    }
  }

  /** What replaced the recommendation version that a conflicting action cited. */
  public record Replacement(
      @Nullable Integer version,
      @Nullable String severity,
      @Nullable String summary,
      @Nullable Integer identityVersion,
      @Nullable Decision decision,
      @Nullable Instant withdrawnAt,
      @Nullable List<String> withdrawalCauses) {
    private Replacement withoutSummary() {
      return new Replacement(
          version, severity, null, identityVersion, decision, withdrawnAt, withdrawalCauses);
    }
  }

  /** A decision on {@code version} of a recommendation. */
  public record Decision(
      String kind,
      String deviceId,
      Instant systemTime,
      int version,
      @Nullable Instant occurredAt,
      @Nullable Instant deferUntil) {}

  /** An instruction to delete a held package. */
  public record Recall(String memberId, String packageId, String reason) {}
}
