package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps apart the records of issuers that use the same numbers. The first namespace of a record id
 * keeps that id, so a record that was stored without one is still found. Another's is {@code
 * NAMESPACE^ID}.
 */
final class RecordNamespaces {
  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final Proposal proposal;

  /** By record or group id, the patients that earlier rows of the batch filed under it. */
  private final SetMultimap<String, String> batchPatientIds = HashMultimap.create();

  RecordNamespaces(Snapshot snapshot, RecordEntries entries, Proposal proposal) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
  }

  /** The entries of {@code facts} must be loaded, and those of the result will be. */
  List<Fact> qualifyRecordIds(List<Fact> facts) {
    var firstNamespaces = new HashMap<String, String>();
    var contestedIds = new ArrayList<String>();
    for (Fact fact : facts) {
      String namespace = fact.getFiling().getNamespace();
      if (!namespace.isEmpty()
          && !namespace.equals(
              firstNamespaces.computeIfAbsent(
                  getScopeId(fact),
                  id -> isUsed(id) ? entries.getEntry(id).getNamespace() : namespace))) {
        contestedIds.add(qualifyId(fact, getScopeId(fact)));
        contestedIds.add(qualifyId(fact, fact.getRecordId()));
        entries.getEntry(getScopeId(fact)).getGroupedRecordIdsList().stream()
            .limit(1)
            .forEach(contestedIds::add);
      }
    }
    entries.loadEntries(contestedIds);
    var result = new ArrayList<Fact>(facts.size());
    for (Fact fact : facts) {
      result.add(fact.getFiling().getNamespace().isEmpty() ? fact : qualifyRecordId(fact));
    }
    return result;
  }

  private Fact qualifyRecordId(Fact fact) {
    Fact filed = fact;
    if (!ownsPlainId(fact)) {
      if (fact.getFiling().getMatch() == Filing.Match.STRICT
          && !fact.getPrefix()
          && !isUsed(qualifyId(fact, getScopeId(fact)))) {
        proposeQuarantine(fact);
      }
      filed =
          fact.toBuilder()
              .setRecordId(qualifyId(fact, fact.getRecordId()))
              .setGroupPrefix(
                  fact.getGroupPrefix().isEmpty() ? "" : qualifyId(fact, fact.getGroupPrefix()))
              .build();
      String baseId = fact.getFiling().getInstance().getBaseId();
      if (!baseId.isEmpty()) {
        Fact.Builder builder = filed.toBuilder();
        builder.getFilingBuilder().getInstanceBuilder().setBaseId(qualifyId(fact, baseId));
        filed = builder.build();
      }
    }
    String scopeId = getScopeId(filed);
    RecordHolders entry = entries.getEntry(scopeId);
    if (entry.getNamespace().isEmpty() || (isExact(fact) && !entry.getNamespaceExact())) {
      entries.putEntry(
          scopeId,
          entry.toBuilder()
              .setNamespace(fact.getFiling().getNamespace())
              .setNamespaceExact(isExact(fact))
              .build());
    }
    if (fact.getFiling().getMatch() == Filing.Match.IMPLIED
        && !entry.getNamespace().isEmpty()
        && !entry.getNamespace().equals(fact.getFiling().getNamespace())
        && streamPatientIds(filed, entry).noneMatch(fact.getPatientId()::equals)) {
      PatientConflicts.markJoined(filed.getRecordId(), entries);
    }
    if (batchPatientIds.get(scopeId).size() < RecordLimits.MAX_PATIENT_COUNT) {
      batchPatientIds.put(scopeId, fact.getPatientId());
    }
    return filed;
  }

  /** The two namespaces may be two names of one issuer, so a steward decides. */
  private void proposeQuarantine(Fact fact) {
    String qualifiedId = qualifyId(fact, fact.getRecordId());
    entries.readRevisions(List.of(fact.getRecordId())).stream()
        .max(
            Comparator.comparingLong(Fact::getRevision)
                .thenComparing(stored -> stored.getStatus() == Fact.Status.ACTIVE))
        .filter(stored -> stored.getStatus() == Fact.Status.ACTIVE)
        .ifPresent(stored ->
            proposal
                .editCatalog()
                .getProgressBuilder()
                .setSourceId(fact.getSourceId())
                .addQuarantined(
                    QuarantineItem.newBuilder()
                        .setQuarantineId("namespace-" + Keys.computeDigest(qualifiedId))
                        .addPatientIds(stored.getPatientId())
                        .addTypes(stored.getType())
                        .addDisputedRecordIds(stored.getRecordId())
                        .setCause(
                            "'%s' changed its record '%s', which is known only from '%s'. If they are one issuer, send the change under that name, or withdraw the record"
                                .formatted(
                                    fact.getFiling().getNamespace(),
                                    fact.getRecordId(),
                                    entries.getEntry(getScopeId(fact)).getNamespace()))));
  }

  private boolean ownsPlainId(Fact fact) {
    String scopeId = getScopeId(fact);
    RecordHolders entry = entries.getEntry(scopeId);
    if (!isUsed(scopeId) || entry.getNamespace().equals(fact.getFiling().getNamespace())) {
      return true;
    }
    entries.loadEntries(List.of(qualifyId(fact, scopeId), qualifyId(fact, fact.getRecordId())));
    if ((isUsed(qualifyId(fact, scopeId)) && !isMisfiled(fact, entry))
        || (isExact(fact) && entry.getNamespaceExact())) {
      return false;
    }
    if (fact.getFiling().getMatch() == Filing.Match.STRICT) {
      return entry.getNamespace().isEmpty();
    }
    return fact.getFiling().getMatch() == Filing.Match.HINT
        || hasSameMember(fact, entry)
        || (entry.getNamespace().isEmpty() && correctsPatient(fact));
  }

  /**
   * Whether the qualified id has only retractions, while the patient has the record under the plain
   * id. They then arrived before the record moved to this patient.
   */
  private boolean isMisfiled(Fact fact, RecordHolders entry) {
    return fact.getGroupPrefix().isEmpty()
        && !fact.getPrefix()
        && streamPatientIds(fact, entry).anyMatch(fact.getPatientId()::equals)
        && batchPatientIds.get(qualifyId(fact, fact.getRecordId())).isEmpty()
        && entries.readRevisions(List.of(qualifyId(fact, fact.getRecordId()))).stream()
            .noneMatch(FactContents::isActive);
  }

  private boolean hasSameMember(Fact fact, RecordHolders entry) {
    return streamPatientIds(fact, entry)
        .anyMatch(patientId ->
            patientId.equals(fact.getPatientId())
                || (snapshot.hasSameHolder(fact.getSourceId(), patientId, fact.getPatientId())
                    && continuesRecord(fact)));
  }

  /**
   * Returns the patients that are filed under the id of {@code fact}, whose entry is {@code entry}.
   */
  private Stream<String> streamPatientIds(Fact fact, RecordHolders entry) {
    List<String> recordIds =
        Stream.concat(
                Stream.of(fact.getRecordId()), entry.getGroupedRecordIdsList().stream().limit(1))
            .toList();
    entries.loadEntries(recordIds);
    return Stream.concat(
        recordIds.stream()
            .flatMap(id -> entries.getEntry(id).getHoldersList().stream())
            .map(RecordHolders.Holder::getPatientId),
        Streams.concat(
            Stream.of(entry.getPrefixRetraction().getPatientId()),
            entry.getCancellationsList().stream().map(Fact::getPatientId),
            batchPatientIds.get(getScopeId(fact)).stream()));
  }

  /** A merge may be wrong, so it alone does not make two issuers' originals one record. */
  private boolean continuesRecord(Fact fact) {
    return fact.getStatus() != Fact.Status.ACTIVE
        || fact.getFiling().getInstance().getRoleValue() >= RecordInstance.Role.UPDATE_VALUE
        || entries.readRevisions(List.of(fact.getRecordId())).stream()
            .anyMatch(stored ->
                FactContents.hashEssentials(stored).equals(FactContents.hashEssentials(fact)));
  }

  /**
   * A correction, or the same number, time of day and value, names the right patient of a record.
   */
  private boolean correctsPatient(Fact fact) {
    return fact.getStatus() == Fact.Status.ACTIVE
        && (fact.getFiling().getInstance().getRole() == RecordInstance.Role.CORRECTION
            || (fact.getValidFromDate().isEmpty()
                && entries.readRevisions(List.of(fact.getRecordId())).stream()
                    .anyMatch(stored ->
                        stored.getValidFrom() == fact.getValidFrom()
                            && (!fact.getFiling().hasInstance()
                                || FactContents.hashEssentials(stored)
                                    .equals(FactContents.hashEssentials(fact))))));
  }

  private boolean isUsed(String id) {
    return !entries.getEntry(id).equals(RecordHolders.getDefaultInstance());
  }

  private static boolean isExact(Fact fact) {
    return fact.getFiling().getMatch() == Filing.Match.EXACT;
  }

  /** The records of a group share its namespace. */
  private static String getScopeId(Fact fact) {
    return fact.getGroupPrefix().isEmpty() ? fact.getRecordId() : fact.getGroupPrefix();
  }

  private static String qualifyId(Fact fact, String id) {
    return fact.getFiling().getNamespace() + '^' + id;
  }
}
