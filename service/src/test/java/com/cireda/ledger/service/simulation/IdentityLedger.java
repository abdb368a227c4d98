package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.PatientStatement.VitalStatus;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A simulated cluster whose members have their own id as patient id in two sources. */
final class IdentityLedger {
  static final long NOW =
      TimeUnit.SECONDS.toMicros(Instant.parse("2027-01-07T12:00:00Z").getEpochSecond());
  static final long HOUR = TimeUnit.HOURS.toMicros(1);
  static final Demographics MARY =
      Demographics.newBuilder()
          .setName("Mary Jones")
          .setBirthDate("1958-03-04")
          .setSex("female")
          .build();
  static final List<String> SOURCE_IDS = List.of("ehr", "lab");

  final Ledger ledger;
  final Map<String, Principal> sources = new HashMap<>();
  final SimulatedCluster cluster;
  private final Cluster gateway;
  private int changeCount;

  IdentityLedger(String... memberIds) {
    var random = new Random(0);
    cluster = new SimulatedCluster(random, new Scheduler(random), new Coverage(), NOW);
    gateway = cluster.connectGateway(_ -> {});
    ledger = new Ledger(gateway);
    for (String sourceId : SOURCE_IDS) {
      var source = Source.newBuilder().setSourceId(sourceId).setKind(Source.Kind.CLINIC).build();
      sources.put(sourceId, ledger.getAccess().putSource(ROOT, source).principal());
    }
    Stream.of(memberIds).forEach(memberId -> putMember(memberId, MARY));
  }

  static Demographics addDeath(Demographics demographics, int hoursAgo) {
    return demographics.toBuilder().setDeceasedAt(NOW - hoursAgo * HOUR).build();
  }

  static Demographics withBirthDate(String birthDate) {
    return MARY.toBuilder().setBirthDate(birthDate).build();
  }

  static List<Identifier> listIdentifiers(String patientId) {
    return SOURCE_IDS.stream()
        .map(id -> Identifier.newBuilder().setSourceId(id).setPatientId(patientId).build())
        .toList();
  }

  /** Returns an update that states a death, or else that the patient is alive. */
  static PatientStatement createUpdate(String patientId, Demographics stated, String... strongIds) {
    return new PatientStatement(
        List.of(new PatientStatement.Id(patientId, "")),
        PatientStatement.Purpose.UPDATE,
        stated,
        stated.hasDeceasedAt() ? VitalStatus.DECEASED : VitalStatus.ALIVE,
        OptionalLong.empty(),
        List.of(strongIds));
  }

  void putMember(String memberId, Demographics demographics) {
    applyPatch(
        Member.newBuilder()
            .setMemberId(memberId)
            .setDemographics(demographics)
            .addAllIdentifiers(listIdentifiers(memberId)),
        false);
  }

  void editMember(String memberId, Demographics demographics) {
    applyPatch(Member.newBuilder().setMemberId(memberId).setDemographics(demographics), false);
  }

  void removeDeath(String memberId) {
    applyPatch(Member.newBuilder().setMemberId(memberId), true);
  }

  private void applyPatch(Member.Builder member, boolean alive) {
    ledger
        .getSetup()
        .applyEnrolments(ROOT, List.of(new MemberPatch(member.build(), true, alive, false)));
  }

  PatientOutcome.Status sendUpdate(String sourceId, String patientId, Demographics stated) {
    return sendStatement(null, sourceId, createUpdate(patientId, stated))
        .value()
        .getFirst()
        .status();
  }

  PatientService.Committed<List<PatientOutcome>> sendStatement(
      String requestId, String sourceId, PatientStatement statement) {
    return ledger
        .getRequestServices(requestId)
        .patients()
        .registerPatients(
            sources.get(sourceId),
            sourceId,
            List.of(statement),
            new PatientService.Options(false, false));
  }

  static Fact.Builder createResult(String patientId, String recordId) {
    return Fact.newBuilder()
        .setSourceId("lab")
        .setPatientId(patientId)
        .setRecordId(recordId)
        .setType(Fact.Type.LAB)
        .setValidFrom(NOW);
  }

  static List<Fact> listEffective(Snapshot snapshot, String memberId) {
    return snapshot.readChart(
        memberId,
        chart ->
            Timeline.of(chart, snapshot.asOf(), snapshot.getEnvironment().engineVersion())
                .listEffective(Timeline::isObservation));
  }

  void sendRows(Fact... rows) {
    String sourceId = rows[0].getSourceId();
    ledger
        .getIngestion()
        .ingestBatch(
            sources.get(sourceId),
            sourceId,
            _ ->
                new IngestionService.Batch(
                    sourceId, List.of(rows), OptionalLong.empty(), List.of(), List.of()));
  }

  void mergeMember(String fromId, String intoId) {
    commitChange(IdentityChange.newBuilder(), fromId, intoId);
  }

  /** Returns the change id. */
  String splitMember(String fromId, List<Identifier> identifiers, String intoId) {
    return commitChange(
        IdentityChange.newBuilder()
            .setKind(IdentityChange.Kind.SPLIT)
            .addAllIdentifiers(identifiers),
        fromId,
        intoId);
  }

  String restoreMember(String memberId) {
    return splitMember(readHolder(memberId), listIdentifiers(memberId), memberId);
  }

  /** Runs {@code beforeSubmit} before each attempt of the split. */
  void restoreMember(String memberId, Runnable beforeSubmit) {
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId(readHolder(memberId))
            .setIntoMemberId(memberId)
            .addAllIdentifiers(listIdentifiers(memberId));
    new Ledger(cluster.connectGateway(_ -> {}, beforeSubmit))
        .getIdentity()
        .commitChange(ROOT, split.build());
  }

  String commitChange(IdentityChange.Builder change, String fromId, String intoId) {
    change.setChangeId("change" + changeCount++).setFromMemberId(fromId).setIntoMemberId(intoId);
    ledger.getIdentity().commitChange(ROOT, change.build());
    return change.getChangeId();
  }

  static List<QuarantineItem> listOpenItems(Snapshot snapshot, String sourceId) {
    var items = new ArrayList<QuarantineItem>();
    String lastId = "";
    while (items.addAll(
        snapshot.catalog().getQuarantine().listOpen(sourceId, lastId, snapshot.asOf(), 1000))) {
      lastId = items.getLast().getQuarantineId();
    }
    return items;
  }

  Snapshot readSnapshot() {
    return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
  }

  Demographics readDemographics(String memberId) {
    return readSnapshot().getMember(memberId).getDemographics();
  }

  String readHolder(String patientId) {
    return readSnapshot().getHolder("ehr", patientId);
  }
}
