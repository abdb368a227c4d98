package com.cireda.ledger.client.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The payload of a package: what one device may show for one member. */
public record MemberPackage(
    String packageId,
    String deviceId,
    String memberId,
    int identityVersion,
    Instant systemTime,
    Instant expiresAt,
    Demographics member,
    List<ScheduledVisit> visits,
    Map<String, @Nullable Instant> currentWatermarks,
    boolean stale,
    @Nullable Instant staleAt,
    List<Recommendation.StaleReason> staleReasons,
    List<CannotAssess> cannotAssess,
    List<Recommendation> recommendations,
    @Nullable Instant reassessAt,
    @Nullable Chart chart) {
  public MemberPackage {
    visits = Json.getOrEmpty(visits);
    staleReasons = Json.getOrEmpty(staleReasons);
    cannotAssess = Json.getOrEmpty(cannotAssess);
    recommendations = Json.getOrEmpty(recommendations);
  }

  /** What the clinician needs to recognise the member. */
  public record Demographics(
      String name, String birthDate, String sex, @Nullable String deceasedAt) {}

  /** A visit of the device's clinician. */
  public record ScheduledVisit(String visitId, Instant start) {}

  /**
   * A rule whose silence proves nothing, with the sources it lacks and the records it cannot read.
   */
  public record CannotAssess(
      String ruleId,
      List<String> sources,
      List<String> missingKinds,
      boolean indeterminate,
      @Nullable String title,
      List<Recommendation.Evidence> records,
      int recordCount) {
    public CannotAssess {
      records = Json.getOrEmpty(records);
      sources = Json.getOrEmpty(sources);
      missingKinds = Json.getOrEmpty(missingKinds);
    }
  }
}
