package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncReply.Notice;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The notices that a tablet has received.
 *
 * @param read kept for a while, because a later reply may repeat them
 * @param receivedThrough the system time of the last complete reply
 */
public record NoticeInbox(
    List<Notice> unread,
    List<Notice> read,
    @Nullable Instant receivedThrough,
    @Nullable String clinicianId) {
  static final NoticeInbox EMPTY = new NoticeInbox(List.of(), List.of(), null, null);

  /** Drops the notices of the earlier clinician. */
  NoticeInbox withClinician(@Nullable String newClinicianId) {
    return new NoticeInbox(List.of(), List.of(), receivedThrough, newClinicianId);
  }

  NoticeInbox withReply(SyncReply reply) {
    Set<String> knownKeys =
        read.stream().map(NoticeInbox::getKey).collect(Collectors.toCollection(HashSet::new));
    Instant horizon = reply.systemTime().minus(Outbox.RETENTION);
    return new NoticeInbox(
        Stream.concat(unread.stream(), reply.notices().stream())
            .filter(notice -> knownKeys.add(getKey(notice)))
            .toList(),
        read.stream().filter(notice -> notice.systemTime().isAfter(horizon)).toList(),
        reply.systemTime(),
        reply.clinicianId());
  }

  NoticeInbox withRead(Notice notice) {
    return new NoticeInbox(
        unread.stream().filter(other -> !other.equals(notice)).toList(),
        Stream.concat(read.stream(), Stream.of(notice.withoutFacts())).toList(),
        receivedThrough,
        clinicianId);
  }

  private static String getKey(Notice notice) {
    return notice.sequence() + " " + notice.systemTime();
  }
}
