package com.cireda.ledger.service.access;

import static com.cireda.ledger.service.access.ProviderGrants.ID_PREFIX;

import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.service.paging.OrderedRows;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The console user of each of the provider's user names, and each device that it has ever had. */
final class NameCredentials {
  private NameCredentials() {}

  static ListMultimap<String, Credential> groupByName(Snapshot snapshot, Predicate<String> filter) {
    ListMultimap<String, Credential> credentialsByName =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (Credential credential :
        snapshot
            .catalog()
            .getCredentials()
            .listCredentials(
                "",
                candidate -> streamNames(snapshot, candidate).anyMatch(filter),
                "",
                snapshot.asOf(),
                Integer.MAX_VALUE)) {
      streamNames(snapshot, credential)
          .filter(filter)
          .forEach(username -> credentialsByName.put(username, credential));
    }
    return credentialsByName;
  }

  private static Stream<String> streamNames(Snapshot snapshot, Credential credential) {
    if (credential.getKind() == Credential.Kind.DEVICE) {
      return snapshot.getAssignments(credential.getId()).history().stream()
          .map(assignment -> assignment.credential().getClinicianId())
          .distinct();
    }
    return credential.getKind() == Credential.Kind.USER && credential.getId().startsWith(ID_PREFIX)
        ? Stream.of(credential.getId().substring(ID_PREFIX.length()))
        : Stream.empty();
  }

  /** Returns the subject of the last sign-in as {@code username}, from the audit trail. */
  static Optional<String> findLastSubject(
      Snapshot snapshot, String username, List<Credential> credentials) {
    return credentials.stream()
        .flatMap(credential -> findLastSignIn(snapshot, credential, username).stream())
        .max(Comparator.comparingLong(AuditRecord::getSystemTime))
        .map(AuditRecord::getDetail);
  }

  private static Optional<AuditRecord> findLastSignIn(
      Snapshot snapshot, Credential credential, String username) {
    String actor = Principal.of(credential).formatActor();
    Predicate<AuditRecord> isSignIn =
        audit ->
            audit.getActor().equals(actor)
                && audit.getOperation().equals(SignInService.PROVIDER_OPERATION)
                && (credential.getKind() == Credential.Kind.USER
                    || snapshot
                        .getAssignments(credential.getId())
                        .getClinicianId(audit.getSystemTime())
                        .equals(username));
    for (String cursor = ""; cursor != null; ) {
      Page<AuditRecord> page =
          OrderedRows.ofAudit(
                  Pager.ofTimeOrderedTable(snapshot, Table.AUDIT),
                  ListIndex.AUDIT_BY_ACTOR,
                  List.of(actor))
              .readPage(
                  new PageRequest(OptionalLong.empty(), cursor, 1),
                  new TimeRange(0, Long.MAX_VALUE, /* isNewestFirst= */ true),
                  rows ->
                      Messages.parseAll(AuditRecord.parser(), rows).stream()
                          .map(audit -> Stream.of(audit).filter(isSignIn).toList())
                          .toList());
      if (!page.items().isEmpty()) {
        return Optional.of(page.items().getFirst());
      }
      cursor = page.nextCursor();
    }
    return Optional.empty();
  }
}
