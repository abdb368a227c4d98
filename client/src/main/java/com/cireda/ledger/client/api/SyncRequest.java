package com.cireda.ledger.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param cited earlier packages of which the device keeps facts or summaries
 * @param clinicianNotices whether notices cover the clinician's other devices, and conflicts
 * @param chart whether each package has a chart
 * @param authorId the clinician who recorded all of {@code actions}, if that is known
 */
public record SyncRequest(
    List<Action> actions,
    List<Held> held,
    @Nullable String packages,
    @Nullable Instant noticesAfter,
    @Nullable Instant lastVerdictTime,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Held> cited,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean clinicianNotices,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean chart,
    @Nullable String authorId) {
  public SyncRequest {
    cited = Json.getOrEmpty(cited);
  }

  public SyncRequest(
      List<Action> actions,
      List<Held> held,
      @Nullable String packages,
      @Nullable Instant noticesAfter,
      @Nullable Instant lastVerdictTime,
      List<Held> cited,
      boolean clinicianNotices,
      boolean chart) {
    this(
        actions,
        held,
        packages,
        noticesAfter,
        lastVerdictTime,
        cited,
        clinicianNotices,
        chart,
        null);
  }

  public SyncRequest(
      List<Action> actions,
      List<Held> held,
      @Nullable String packages,
      @Nullable Instant noticesAfter,
      @Nullable Instant lastVerdictTime) {
    this(actions, held, packages, noticesAfter, lastVerdictTime, List.of(), false);
  }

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

  public SyncRequest(
      List<Action> actions,
      List<Held> held,
      @Nullable String packages,
      @Nullable Instant noticesAfter,
      @Nullable Instant lastVerdictTime,
      List<Held> cited,
      boolean clinicianNotices) {
    this(actions, held, packages, noticesAfter, lastVerdictTime, cited, clinicianNotices, false);
  }

  public SyncRequest withChart() {
    return new SyncRequest(
        actions,
        held,
        packages,
        noticesAfter,
        lastVerdictTime,
        cited,
        clinicianNotices,
        true,
        authorId);
  }

  /** A package that the device holds. */
  public record Held(String memberId, String packageId) {}
}
