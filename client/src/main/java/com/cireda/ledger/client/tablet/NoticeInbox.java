package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncReply.Notice;
import java.time.Instant;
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
 */
public record NoticeInbox(
    List<Notice> unread,
    List<Notice> read,
    @Nullable Instant receivedThrough,
    @Nullable String clinicianId,
    Map<String, Instant> earlierCursors) {
  static final NoticeInbox EMPTY = new NoticeInbox(List.of(), List.of(), null, null, Map.of());

  /** Defaults the field that an earlier release did not store. */
  public NoticeInbox {
    earlierCursors = Objects.requireNonNullElse(earlierCursors, Map.of());
  }

  /** Creates the inbox of a device that has had one clinician. */
  public NoticeInbox(
      List<Notice> unread,
      List<Notice> read,
      @Nullable Instant receivedThrough,
      @Nullable String clinicianId) {
    this(unread, read, receivedThrough, clinicianId, Map.of());
  }

  /** Returns the {@code noticesAfter} of the next sync. */
  @Nullable Instant getCursor() {
    return clinicianId == null
        ? receivedThrough
        : earlierCursors.getOrDefault(clinicianId, receivedThrough);
  }

  /** Call once the current clinician's own token has received the reply of {@code systemTime}. */
  NoticeInbox withCursor(Instant systemTime) {
    var cursors = new HashMap<>(earlierCursors);
    cursors.remove(clinicianId);
    return new NoticeInbox(unread, read, systemTime, clinicianId, cursors);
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
    // A clinician without a cursor may have decided on an earlier installation.
    Instant start = receivedThrough == null ? null : receivedThrough.minus(Outbox.RETENTION);
    return new NoticeInbox(List.of(), List.of(), start, newClinicianId, cursors);
  }

  /** Leaves the cursor, because a replaced token's reply omits the notices. */
  NoticeInbox withReply(SyncReply reply) {
    Set<String> knownKeys =
        read.stream().map(NoticeInbox::getKey).collect(Collectors.toCollection(HashSet::new));
    Instant horizon = reply.systemTime().minus(Outbox.RETENTION);
    return new NoticeInbox(
        Stream.concat(unread.stream(), reply.notices().stream())
            .filter(notice -> knownKeys.add(getKey(notice)))
            .toList(),
        read.stream().filter(notice -> notice.systemTime().isAfter(horizon)).toList(),
        receivedThrough,
        reply.clinicianId(),
        earlierCursors);
  }

  NoticeInbox withRead(Notice notice) {
    return new NoticeInbox(
        unread.stream().filter(other -> !other.equals(notice)).toList(),
        Stream.concat(read.stream(), Stream.of(notice.withoutFacts())).toList(),
        receivedThrough,
        clinicianId,
        earlierCursors);
  }

  private static String getKey(Notice notice) {
    return notice.sequence() + " " + notice.systemTime();
  }
}
