package com.cireda.ledger.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply to a sync. After status 202, {@code results} and {@code packages} are empty. */
public record SyncReply(
    Instant systemTime,
    long acknowledgedThrough,
    List<Result> results,
    List<SignedPackage> packages,
    List<Recall> recalls,
    List<Notice> notices,
    @Nullable String clinicianId,
    @Nullable Instant visitsOmittedFrom) {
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

    /** Returns this verdict with its changes only counted. */
    public Result withoutFacts() {
      return new Result(
          sequence,
          outcome,
          reason,
          systemTime,
          replacement,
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

  /** An applied action that a split or a retraction undermined at {@code systemTime}. */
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
      boolean changesUnknown) {
    public Notice {
      changes = Json.getOrEmpty(changes);
    }

    /** Returns this notice with its changes only counted. */
    public Notice withoutFacts() {
      return new Notice(
          sequence,
          memberId,
          memberName,
          recommendationId,
          kind,
          summary,
          cause,
          systemTime,
          List.of(),
          changesOmitted + changes.size(),
          changesUnknown);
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
      @Nullable List<String> withdrawalCauses) {}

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
