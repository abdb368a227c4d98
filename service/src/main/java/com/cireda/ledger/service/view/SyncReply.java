package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * The answer to a sync.
 *
 * @param clinicianId the device's current clinician; empty unless {@link #hasDownload}
 * @param complete false when the actions are saved but their verdicts were not ready in time
 * @param notableResults at least those that were not applied at {@code systemTime} without a detail
 * @param replacements the versions that the {@code SUPERSEDED} verdicts name
 * @param explanations by sequence, for the conflicts that a change of facts or identity caused
 * @param notices applied actions of this device that were undermined later
 * @param signingKeyGeneration the generation that signs {@code packages}
 * @param visitsOmittedFrom present if {@code packages} lacks visits that start then or later
 * @param isUploadOnly whether the caller may only upload, as with a token that a reassignment
 *     replaced
 * @param unavailableCount present if an incomplete reply has every recall, and the packages of all
 *     members whose partitions serve; it counts the packages of the others
 * @param tokenExpiresAt when the device's current token expires, or zero
 */
public record SyncReply(
    long systemTime,
    String clinicianId,
    long acknowledgedThrough,
    boolean complete,
    List<ActionView> results,
    List<ActionView> notableResults,
    Map<VersionId, RecommendationVersion> replacements,
    Map<Long, Explanation> explanations,
    List<PackageView> packages,
    List<Recall> recalls,
    List<ExplainedReview> notices,
    int signingKeyGeneration,
    OptionalLong visitsOmittedFrom,
    boolean isUploadOnly,
    OptionalInt unavailableCount,
    long tokenExpiresAt) {
  /** Returns the reply to a sync that is saved, but whose verdicts were not ready in time. */
  public static SyncReply ofIncomplete(long systemTime, long acknowledgedThrough) {
    return new SyncReply(
        systemTime,
        "",
        acknowledgedThrough,
        false,
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        0,
        OptionalLong.empty(),
        false,
        OptionalInt.empty(),
        0);
  }

  /** Whether {@code packages} and {@code recalls} are valid. */
  public boolean hasDownload() {
    return complete || unavailableCount.isPresent();
  }

  /** Returns the id of the version that superseded the one that {@code result} cites. */
  public static VersionId getReplacementId(ActionView result) {
    VersionId cited = result.getCitedVersionId();
    return new VersionId(cited.memberId(), cited.ruleId(), result.verdict().getVersion());
  }
}
