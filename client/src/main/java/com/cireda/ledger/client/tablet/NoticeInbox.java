package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncReply.Notice;
import com.cireda.ledger.client.api.SyncRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The notices that a tablet has received.
 *
 * @param read kept for a while, because a later reply may repeat them
 * @param receivedThrough the system time through which the current clinician's notices have arrived
 * @param earlierCursors by earlier clinician, the system time after which their notices are unread
 * @param unsentReads by clinician, the read notices of which the cluster has not been told
 */
public record NoticeInbox(
    List<Notice> unread,
    List<Notice> read,
    @Nullable Instant receivedThrough,
    @Nullable String clinicianId,
    Map<String, Instant> earlierCursors,
    Map<String, List<Notice>> unsentReads) {
  static final NoticeInbox EMPTY = new NoticeInbox(List.of(), List.of(), null, null);

  /** Defaults the fields that an earlier release did not store. */
  public NoticeInbox {
    earlierCursors = Objects.requireNonNullElse(earlierCursors, Map.of());
    unsentReads =
        Objects.requireNonNullElse(
            unsentReads, clinicianId == null ? Map.of() : Map.of(clinicianId, read));
  }

  /** Creates the inbox of a device that has had one clinician. */
  public NoticeInbox(
      List<Notice> unread,
      List<Notice> read,
      @Nullable Instant receivedThrough,
      @Nullable String clinicianId) {
    this(unread, read, receivedThrough, clinicianId, Map.of(), Map.of());
  }

  /** Returns the {@code noticesAfter} of the next sync. */
  Instant getCursor() {
    Instant cursor = Objects.requireNonNullElse(receivedThrough, Instant.EPOCH);
    return clinicianId == null ? cursor : earlierCursors.getOrDefault(clinicianId, cursor);
  }

  /** Call once the current clinician's own token has received the reply of {@code systemTime}. */
  NoticeInbox withCursor(Instant systemTime) {
    var cursors = new HashMap<>(earlierCursors);
    cursors.remove(clinicianId);
    return new NoticeInbox(unread, read, systemTime, clinicianId, cursors, unsentReads);
  }

  /** Drops the notices of the earlier clinician, who gets the unread ones again on returning. */
  NoticeInbox withClinician(@Nullable String newClinicianId) {
    var cursors = new HashMap<>(earlierCursors);
    if (clinicianId != null && receivedThrough != null) {
      cursors.putIfAbsent(
          clinicianId,
          unread.stream()
              .map(notice -> notice.systemTime().minusMillis(1))
              .min(Comparator.naturalOrder())
              .orElse(receivedThrough));
    }
    return new NoticeInbox(List.of(), List.of(), null, newClinicianId, cursors, unsentReads);
  }

  /** Leaves the cursor, because a replaced token's reply omits the notices. */
  NoticeInbox withReply(SyncReply reply, String deviceId) {
    Set<String> knownKeys =
        Stream.concat(read.stream(), listUnsentReads().stream())
            .map(notice -> formatKey(notice, deviceId))
            .collect(Collectors.toCollection(HashSet::new));
    Instant horizon = reply.systemTime().minus(Outbox.RETENTION);
    // A program that takes conflicts from its verdicts never marks them as read.
    Stream<Notice> kept =
        unread.stream()
            .filter(notice -> notice.reason() == null || notice.systemTime().isAfter(horizon));
    return new NoticeInbox(
        Stream.concat(kept, reply.notices().stream())
            .filter(notice -> knownKeys.add(formatKey(notice, deviceId)))
            .map(notice -> notice.cause().equals("split") ? notice.withoutFacts() : notice)
            .toList(),
        read.stream().filter(notice -> notice.systemTime().isAfter(horizon)).toList(),
        receivedThrough,
        reply.clinicianId(),
        earlierCursors,
        unsentReads);
  }

  /**
   * Adds a notice for each of {@code actions} that {@code results} rejects. The cluster sends one
   * only for a package that a restore lost.
   */
  NoticeInbox withRejections(
      List<Action> actions, List<SyncReply.Result> results, String deviceId) {
    Map<Long, Action> actionsBySequence =
        actions.stream()
            .filter(action -> !Outbox.isPlaceholder(action))
            .collect(Collectors.toMap(Action::sequence, action -> action));
    var extended = new ArrayList<>(unread);
    for (SyncReply.Result result : results) {
      Action action = actionsBySequence.get(result.sequence());
      if (action != null
          && result.outcome().equals("rejected")
          && !"unknownPackage".equals(result.reason())) {
        extended.add(
            new Notice(
                action.sequence(),
                action.memberId(),
                "",
                action.recommendationId(),
                action.kind(),
                "",
                "rejection",
                result.systemTime(),
                List.of(),
                0,
                false,
                deviceId,
                action.packageId(),
                result.reason()));
      }
    }
    return new NoticeInbox(
        List.copyOf(extended), read, receivedThrough, clinicianId, earlierCursors, unsentReads);
  }

  /** Only a notice of the identity change itself keeps its summary, which says what to recheck. */
  NoticeInbox withoutRecalled(List<SyncReply.Recall> recalls) {
    Set<String> memberIds =
        recalls.stream().map(SyncReply.Recall::memberId).collect(Collectors.toSet());
    List<Notice> erased =
        unread.stream()
            .map(notice ->
                memberIds.contains(notice.memberId())
                    ? notice.withoutFacts(reportsIdentityChange(notice) ? notice.summary() : "")
                    : notice)
            .toList();
    return new NoticeInbox(erased, read, receivedThrough, clinicianId, earlierCursors, unsentReads);
  }

  private static boolean reportsIdentityChange(Notice notice) {
    return notice.cause().equals("split") || "identityChanged".equals(notice.reason());
  }

  /** Streams the packages of which an unread notice has something that a recall would erase. */
  Stream<SyncRequest.Held> streamCited() {
    return unread.stream()
        .filter(notice ->
            notice.packageId() != null
                && !notice.summary().isEmpty()
                && !reportsIdentityChange(notice))
        .map(notice ->
            new SyncRequest.Held(notice.memberId(), Objects.requireNonNull(notice.packageId())));
  }

  NoticeInbox withRead(Notice notice, String deviceId) {
    String key = formatKey(notice, deviceId);
    var mark =
        new Notice(
            notice.sequence(),
            "",
            "",
            "",
            "",
            "",
            "",
            notice.systemTime(),
            List.of(),
            0,
            false,
            notice.deviceId(),
            null,
            null);
    return new NoticeInbox(
            unread.stream().filter(other -> !formatKey(other, deviceId).equals(key)).toList(),
            Stream.concat(read.stream(), Stream.of(mark)).toList(),
            receivedThrough,
            clinicianId,
            earlierCursors,
            unsentReads)
        .withUnsentReads(Stream.concat(listUnsentReads().stream(), Stream.of(mark)).toList());
  }

  List<Notice> listUnsentReads() {
    return clinicianId == null ? List.of() : unsentReads.getOrDefault(clinicianId, List.of());
  }

  NoticeInbox withUnsentReads(List<Notice> notices) {
    var replaced = new HashMap<>(unsentReads);
    replaced.put(Objects.requireNonNullElse(clinicianId, ""), List.copyOf(notices));
    replaced.values().removeIf(List::isEmpty);
    return new NoticeInbox(unread, read, receivedThrough, clinicianId, earlierCursors, replaced);
  }

  private static String formatKey(Notice notice, String ownDeviceId) {
    return notice.sequence()
        + " "
        + notice.systemTime()
        + " "
        + Objects.requireNonNullElse(notice.deviceId(), ownDeviceId);
  }
}
