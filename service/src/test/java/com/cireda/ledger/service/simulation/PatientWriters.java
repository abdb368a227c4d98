package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The sources' patient statements, merges and links, each with its effect on the model. */
final class PatientWriters {
  private static final List<String> SOURCE_IDS = List.of("clinic", "lab");

  private final Random random;
  private final Client client;
  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final Map<Set<Identifier>, IdentityEvent> eventsByPair = new HashMap<>();

  PatientWriters(Random random, Client client, SimulatedCluster cluster, Coverage coverage) {
    this.random = random;
    this.client = client;
    this.cluster = cluster;
    this.coverage = coverage;
  }

  /** Reports the death of a linked or unlinked patient, or more often reverses one. */
  void sendStatement() {
    List<Identifier> deceased = List.copyOf(client.getModel().patients.deceasedIdentifiers);
    boolean isDeath = deceased.isEmpty() || random.nextInt(3) == 0;
    Identifier identifier =
        isDeath
            ? Writers.createIdentifier(
                pickSourceId(), "p" + random.nextInt(FactGenerator.PATIENT_COUNT))
            : deceased.get(random.nextInt(deceased.size()));
    var stated = Demographics.newBuilder();
    if (isDeath) {
      stated.setDeceasedAt(PatientModel.DEATH_TIME);
    }
    client.executeWrite(
        ledger ->
            ledger
                .getPatients()
                .registerPatients(
                    ROOT,
                    identifier.getSourceId(),
                    List.of(IdentityLedger.createUpdate(identifier.getPatientId(), stated.build())),
                    new PatientService.Options(false, false)),
        (model, time) -> applyStatement(model, identifier, isDeath, time));
  }

  /** Merges or links two linked patients, or repeats their earlier event. */
  void sendEvent() {
    String sourceId = pickSourceId();
    var linked = new ArrayList<Identifier>();
    client.getModel().members.values().forEach(member -> linked.addAll(member.identifiers));
    linked.removeIf(identifier -> !identifier.getSourceId().equals(sourceId));
    if (linked.size() < 2) {
      return;
    }
    Collections.shuffle(linked, random);
    sendEvent(linked.get(0), linked.get(1), random::nextBoolean);
  }

  /** {@code isMerge} is called only for a pair without an earlier event. */
  void sendEvent(Identifier first, Identifier second, BooleanSupplier isMerge) {
    String sourceId = first.getSourceId();
    Set<Identifier> pair = Set.copyOf(List.of(first, second));
    IdentityEvent event =
        eventsByPair.computeIfAbsent(
            pair,
            _ ->
                new IdentityEvent(
                    isMerge.getAsBoolean() ? IdentityEvent.Kind.MERGE : IdentityEvent.Kind.LINK,
                    first.getPatientId(),
                    second.getPatientId(),
                    cluster.getLastPosition().systemTime(),
                    ""));
    client.executeWrite(
        ledger -> ledger.getPatients().applyEvent(ROOT, sourceId, event, false),
        model ->
            !model.patients.joinedPairs.contains(pair)
                    && pair.stream().map(id -> model.findHolder(id).demographics).distinct().count()
                        > 1
                ? Set.of(Code.IDENTIFIER_TAKEN)
                : Set.of(),
        (model, time) -> applyEvent(model, sourceId, event, time));
  }

  private static void applyStatement(
      ReferenceModel model, Identifier identifier, boolean isDeath, long time) {
    MemberModel member = model.findHolder(identifier);
    Set<Identifier> linked = member == null ? Set.of() : member.identifiers;
    Set<Identifier> reporters = Sets.intersection(model.patients.deceasedIdentifiers, linked);
    Set<Identifier> earlierReporters = Set.copyOf(reporters);
    if (isDeath) {
      model.patients.deceasedIdentifiers.add(identifier);
    } else {
      model.patients.reverseDeath(identifier, linked);
      if (model.patients.isDeceased(linked)) {
        model.facts.disputes.disputeDeath(identifier);
      }
    }
    if (!earlierReporters.equals(reporters)) {
      member.evaluateMember(model.bundle, time);
    }
  }

  private void applyEvent(ReferenceModel model, String sourceId, IdentityEvent event, long time) {
    Identifier kept = Writers.createIdentifier(sourceId, event.patientId());
    Identifier other = Writers.createIdentifier(sourceId, event.otherPatientId());
    if (event.kind() == IdentityEvent.Kind.MERGE) {
      model.patients.mergedPairs.add(Set.of(kept, other));
    }
    if (model.patients.joinedPairs.add(Set.of(kept, other))
        && model.findHolder(kept) != model.findHolder(other)) {
      coverage.recordSituation("source's " + event.kind());
      model.changeIdentity(
          IdentityChange.newBuilder()
              .setChangeId(findChangeId(time))
              .setFromMemberId(model.findHolder(other).memberId)
              .setIntoMemberId(model.findHolder(kept).memberId)
              .build(),
          time);
    }
  }

  /** The id is opaque, and no reply has it. */
  private String findChangeId(long systemTime) {
    return cluster.getLog().listEntries().stream()
        .filter(entry -> entry.position().systemTime() == systemTime)
        .findAny()
        .orElseThrow()
        .catalogChange()
        .getIdentityChange()
        .getChangeId();
  }

  private String pickSourceId() {
    return SOURCE_IDS.get(random.nextInt(SOURCE_IDS.size()));
  }
}
